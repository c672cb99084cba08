#include "rounds.h"

#include <algorithm>
#include <optional>

namespace neap::fleet {
namespace {

using Kind = redis::Reply::Kind;

constexpr Duration kAnswerLimit = 10s;
constexpr Duration kRetryPause = 200ms;
constexpr std::size_t kPipelineBytes = 256 * kKiB;
constexpr std::size_t kMostClients = 16;
constexpr std::uint64_t kFirstDoomedKey = 900'000'000'000;

std::uint64_t DoomedKey(const load::Shape& shape, const load::Stripe& stripe) {
  return kFirstDoomedKey + (stripe.tenant * shape.families) + stripe.family;
}

// Commands that have been sent, and what each must answer.
class Pipeline {
 public:
  Pipeline(redis::Client& client, std::size_t tenant) : client_(client), tenant_(tenant) {}

  void Do(std::initializer_list<std::string_view> command) {
    client_.Send(command);
    expected_.emplace_back();
  }
  void ExpectValue(const std::string& key, std::optional<std::string> value) {
    client_.Send({"GET", key});
    expected_.emplace_back(Read{key, std::move(value)});
  }

  // It reads every reply even after an error, so that the connection can be used again.
  Task<Result<>> Finish() {
    Result<> outcome;
    for (const std::optional<Read>& read : std::exchange(expected_, {})) {
      NEAP_CO_LET(const redis::Reply reply, co_await client_.Receive(kAnswerLimit));
      if (reply.kind == Kind::kError) {
        outcome = Fail(ErrorKind::kUnavailable, "{}", reply.text);
      } else if (read && read->value != (reply.kind == Kind::kNull ? std::nullopt
                                                                   : std::optional(reply.text))) {
        co_return Fail(ErrorKind::kDamaged, "WRONG ANSWER for {} of {}", read->key,
                       load::TenantName(tenant_));
      }
    }
    co_return outcome;
  }

 private:
  struct Read {
    std::string key;
    std::optional<std::string> value;
  };

  redis::Client& client_;
  std::size_t tenant_;
  std::vector<std::optional<Read>> expected_;
};

void SendOnce(Round round, const load::Shape& shape, const load::Stripe& stripe,
              Pipeline& pipeline) {
  const std::uint64_t doomed = DoomedKey(shape, stripe);
  if (round == Round::kFill) {
    pipeline.Do({"SET", load::KeyName(doomed), load::Value(shape, doomed, 1)});
  } else if (round == Round::kDelete) {
    pipeline.Do({"DEL", load::KeyName(doomed)});
    pipeline.Do({"SET", "receipt", std::to_string(doomed)});
  } else {
    pipeline.ExpectValue(load::KeyName(stripe.first_key), load::Value(shape, stripe.first_key, 1));
    pipeline.ExpectValue(load::KeyName(doomed), std::nullopt);
    pipeline.ExpectValue("receipt", std::to_string(doomed));
    if (round == Round::kProbe) pipeline.Do({"SET", "probe", "1"});
  }
}

}  // namespace

std::vector<load::Marker> DoomedMarkers(const load::Shape& shape) {
  std::vector<load::Marker> markers;
  for (const load::Stripe& stripe : load::Stripes(shape)) {
    markers.push_back(load::MarkerOf(load::Value(shape, DoomedKey(shape, stripe), 1)));
  }
  return markers;
}

Rounds::Rounds(io::Runtime& runtime, io::Network& network, load::Target target, load::Shape shape,
               std::vector<load::Stripe> stripes)
    : runtime_(runtime),
      network_(network),
      target_(std::move(target)),
      shape_(shape),
      stripes_(std::move(stripes)) {}

Task<Result<>> Rounds::Make(Round round, std::size_t at_once, Duration limit) {
  finished_.assign(stripes_.size(), 0);
  for (std::size_t first = 0; first < stripes_.size(); first += shape_.families) {
    waiting_.push_back(first);
  }
  std::vector<Task<Result<>>> workers;
  while (workers.size() < at_once) workers.push_back(Work(round, runtime_.Now() + limit));
  return AllSucceed(std::move(workers));
}

Task<Result<>> Rounds::Work(Round round, Uptime deadline) {
  for (Clients clients; !waiting_.empty();) {
    const std::size_t first = waiting_.front();
    waiting_.pop_front();
    const Result<> visited = co_await Visit(round, first, clients);
    if (visited) continue;
    if (visited.error().kind == ErrorKind::kDamaged || runtime_.Now() > deadline) {
      waiting_.clear();
      co_return Fail(visited.error().kind, "{}: {}", load::TenantName(stripes_[first].tenant),
                     visited.error().message);
    }
    ++retries_;
    waiting_.push_back(first);
    co_await io::Sleep(runtime_, kRetryPause);
  }
  co_return {};
}

Task<Result<>> Rounds::Visit(Round round, std::size_t first_stripe, Clients& clients) {
  const std::size_t tenant = stripes_[first_stripe].tenant;
  if (clients.size() > kMostClients) clients.clear();
  const Address& any = target_.addresses[runtime_.random().Below(target_.addresses.size())];
  NEAP_CO_LET(redis::Client * client, co_await LogIn(any, tenant, clients));
  NEAP_CO_LET(const Address primary, co_await load::FindPrimary(*client, tenant));
  NEAP_CO_LET(client, co_await LogIn(primary, tenant, clients));

  Pipeline pipeline(*client, tenant);
  const std::uint64_t step = std::max<std::size_t>(kPipelineBytes / shape_.value_bytes, 1);
  for (std::size_t at = first_stripe; at < first_stripe + shape_.families; ++at) {
    const load::Stripe& stripe = stripes_[at];
    pipeline.Do({"SELECT", std::to_string(stripe.family)});
    SendOnce(round, shape_, stripe, pipeline);
    while ((round == Round::kFill || round == Round::kVerify) && finished_[at] < stripe.keys) {
      const std::uint64_t end = std::min(finished_[at] + step, stripe.keys);
      for (auto key = stripe.first_key + finished_[at]; key < stripe.first_key + end; ++key) {
        std::string value = load::Value(shape_, key, 1);
        if (round == Round::kFill) {
          pipeline.Do({"SET", load::KeyName(key), value});
        } else {
          pipeline.ExpectValue(load::KeyName(key), std::move(value));
        }
      }
      NEAP_CO_TRY(co_await pipeline.Finish());
      finished_[at] = end;
    }
  }
  co_return co_await pipeline.Finish();
}

Task<Result<redis::Client*>> Rounds::LogIn(const Address& address, std::size_t tenant,
                                           Clients& clients) {
  std::unique_ptr<redis::Client>& client = clients[address];
  if (!client || client->closed()) {
    client = std::make_unique<redis::Client>(runtime_, network_, address);
  }
  NEAP_CO_TRY(co_await client->LogIn(load::TenantName(tenant), target_.password, kAnswerLimit));
  co_return client.get();
}

}  // namespace neap::fleet
