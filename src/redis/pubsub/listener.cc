#include "redis/pubsub/listener.h"

#include <algorithm>

#include "base/codec.h"
#include "base/rare.h"
#include "clock/reading.h"
#include "redis/blocking.h"

namespace neap::redis::pubsub {
namespace {

constexpr std::size_t kTopicsAtOnce = 512;
constexpr Duration kPause = 200ms;
// Each kind of registering goes on for this long before the next fetch.
constexpr Duration kStint = 100ms;
// A subscription that has waited this long shares the fate of whatever fails before it.
constexpr Duration kRequestPatience = 1s;

Result<Instant> TimeOf(const Delivery& delivery) {
  if (delivery.time) return *delivery.time;
  return Fail(ErrorKind::kUnknown, "the primary's answer is malformed");
}

}  // namespace

void Listener::Dismiss(Member& member) {
  roster_.Dismiss(member);
  wake_.NotifyAll();
}

Task<Result<>> Listener::Subscribe(std::shared_ptr<Member> member, std::vector<Topic> topics) {
  return Ask({std::move(member), std::move(topics), true, runtime_.Now()});
}

Task<Result<>> Listener::Unsubscribe(std::shared_ptr<Member> member, std::vector<Topic> topics) {
  return Ask({std::move(member), std::move(topics), false, runtime_.Now()});
}

Task<Result<>> Listener::Ask(Request request) {
  const Promise<Result<>> answer = request.member->answer = {};
  requests_.push_back(std::move(request));
  wake_.NotifyAll();
  return answer.Get();
}

Task<> Listener::Serve() {
  for (;; co_await Rest()) {
    if (through_ && !Vouches(kTrustedLife)) CutOffAll();
    co_await roster_.Sweep(changed_);
    if (!roster_.has_topics()) {
      through_.reset();
      renewal_.reset();
    }
    for (const Uptime end = runtime_.Now() + kStint; !requests_.empty() && runtime_.Now() < end;) {
      co_await Grant(TakeRequests());
    }
    co_await Restate();

    seen_.reset();
    const Result<> fetched = through_ ? co_await FetchSome() : Result<>();
    fetch_failed_ = !fetched;
    fetched ? ReleaseLeavers() : OnFailure(fetched.error());
    co_await roster_.Deliver();
    if (!roster_.has_members() && changed_.empty()) co_return;
  }
}

// ---- Registering

// A new pattern may be one too many, and must then be refused alone.
std::vector<Listener::Request> Listener::TakeRequests() {
  const auto novel = [this](const Topic& topic) { return topic.is_pattern && !roster_.Has(topic); };
  std::vector<Request> taken;
  for (std::size_t topics = 0; !requests_.empty() && topics < kTopicsAtOnce;) {
    Request& next = requests_.front();
    const bool alone = !next.member->gone && std::ranges::any_of(next.topics, novel);
    if (alone && !taken.empty()) break;
    topics += alone ? kTopicsAtOnce : next.topics.size();
    if (!next.member->gone) taken.push_back(std::move(next));
    requests_.pop_front();
  }
  return taken;
}

Task<> Listener::Grant(std::vector<Request> requests) {
  std::map<Topic, std::uint64_t> lasts;
  for (const Request& request : requests) {
    for (const Topic& topic : request.topics) {
      request.subscribes ? roster_.Add(*request.member, topic)
                         : roster_.Uncount(*request.member, topic);
      lasts.try_emplace(topic);
    }
  }
  const Uptime sent = runtime_.Now();
  Result<std::uint64_t> last;
  // The first fetch needs a time to compare with, from before anything that could expire.
  if (!through_ && !lasts.empty()) {
    const Result<Instant> time = co_await AskTime();
    if (time) sighting_ = {sent, *time, sent};
    if (!time) last = Failure(time.error());
  }
  for (auto next = lasts.begin(); last && next != lasts.end();) {
    auto first = next;
    std::vector<Topic> topics;
    for (; next != lasts.end() && topics.size() < kTopicsAtOnce; ++next)
      topics.push_back(next->first);
    last = co_await Register(topics);
    for (; last && first != next; ++first) first->second = *last;
    if (!last || through_) continue;
    through_ = *last;
    renewed_ = caught_up_ = sent;
  }

  for (Request& request : requests) {
    Member& member = *request.member;
    for (const Topic& topic : request.topics) {
      if (!last) {
        changed_.insert(topic);
        if (request.subscribes) roster_.Remove(member, topic);
      } else if (request.subscribes) {
        roster_.Open(member, topic, lasts.at(topic));
      } else {
        roster_.Close(member, topic, lasts.at(topic));
      }
    }
    if (request.subscribes) {
      member.Answer(last.map([](std::uint64_t /*number*/) {}));
    } else {
      request.last_message = last.value_or(UINT64_MAX);
      leavers_.push_back(std::move(request));
    }
  }
}

Task<Result<std::uint64_t>> Listener::Register(std::span<const Topic> topics) {
  Registration registration{id_};
  for (const Topic& topic : topics) registration.counts.push_back({topic, roster_.Count(topic)});
  const Result<Aside> answer =
      co_await RunAside(*tenant_, Access::kRestate, kRegisterStep, Encode(registration));
  if (answer) co_return Decode<std::uint64_t>(answer->reply);
  Rare<"redis: subscriptions could not be registered">();
  co_return Failure(answer.error());
}

Task<> Listener::Restate() {
  if (runtime_.Now() < restate_at_) co_return;
  if (through_ && !renewal_ && runtime_.Now() >= renewed_ + kRenewalPeriod) {
    renewal_ = {runtime_.Now()};
  }
  Result<> done;
  for (const Uptime end = runtime_.Now() + kStint;
       done && (renewal_ || !changed_.empty()) && runtime_.Now() < end;) {
    done = co_await (renewal_ ? Renew() : RestateChanged());
  }
  if (done) co_return;
  restate_at_ = runtime_.Now() + kPause;
  OnFailure(done.error());
}

Task<Result<>> Listener::RestateChanged() {
  std::vector<Topic> topics;
  while (!changed_.empty() && topics.size() < kTopicsAtOnce) {
    topics.push_back(std::move(changed_.extract(changed_.begin()).value()));
  }
  const Result<std::uint64_t> last = co_await Register(topics);
  if (last) co_return {};
  // What it could not take back will expire.
  changed_.insert(topics.begin(), topics.end());
  std::erase_if(changed_, [this](const Topic& topic) { return !roster_.Has(topic); });
  co_return Failure(last.error());
}

Task<Result<>> Listener::Renew() {
  Renewal renewal = renewal_.value_or(Renewal{});
  std::vector<Topic> topics = roster_.TopicsFrom(renewal.next, kTopicsAtOnce + 1);
  const bool more = topics.size() > kTopicsAtOnce;
  if (more) {
    renewal.next = std::move(topics.back());
    topics.pop_back();
  }
  NEAP_CO_TRY(co_await Register(topics));
  // One that came too late may have followed a lapse.
  if (!more && Vouches(kTrustedLife)) renewed_ = renewal.began;
  renewal_ = more ? std::optional(std::move(renewal)) : std::nullopt;
  co_return {};
}

// ---- Fetching

Task<Result<>> Listener::FetchSome() {
  const Uptime sent = runtime_.Now();
  auto fetched = std::make_shared<Fetched>();
  fetched->after = through_.value_or(0);
  const Fetch fetch{id_, fetched->after, true};
  NEAP_CO_LET(Aside answer, co_await RunAside(*tenant_, Access::kRead, kFetchStep, Encode(fetch)));
  fetched->reply = std::move(answer.reply);
  NEAP_CO_LET(fetched->delivery, Decode<Delivery>(fetched->reply));
  NEAP_CO_LET(const Instant time, TimeOf(fetched->delivery));
  CountUnseenTime(sent, time);
  if (!Vouches(fetched->delivery.unbroken ? kTrustedLife : kTrustedMessageLife)) {
    CutOffAll();
    co_return {};
  }
  through_ = fetched->delivery.through;
  if (fetched->delivery.lost) {
    CutOffAll();
    co_return {};
  }
  seen_ = std::move(answer.footer.blocked);
  if (seen_) caught_up_ = sent;
  co_await roster_.Distribute(std::move(fetched));
  co_return {};
}

Task<Result<Instant>> Listener::AskTime() {
  const Fetch nothing{id_, UINT64_MAX - 1, true};
  NEAP_CO_LET(const Aside answer,
              co_await RunAside(*tenant_, Access::kRead, kFetchStep, Encode(nothing)));
  NEAP_CO_LET(const auto delivery, Decode<Delivery>(answer.reply));
  co_return TimeOf(delivery);
}

// Registrations and messages expire by the database's time. That outruns this host's count if its
// clocks stood still, or the only clock leapt. A renewal since the last fetch may have come too
// late.
void Listener::CountUnseenTime(Uptime sent, Instant time) {
  const Duration unseen = time - sighting_.time - (runtime_.Now() - sighting_.sent);
  if (unseen > clock::kSlack) {
    renewed_ = sighting_.renewed - unseen;
    caught_up_ -= unseen;
    renewal_.reset();
  }
  sighting_ = {sent, time, renewed_};
}

// Each was uncounted before the last fetch was sent.
void Listener::ReleaseLeavers() {
  std::erase_if(leavers_, [this](const Request& leaver) {
    if (leaver.member->gone) return true;
    if (!seen_ && through_ < leaver.last_message) return false;
    for (const Topic& topic : leaver.topics) roster_.Remove(*leaver.member, topic);
    roster_.AnswerAfterBacklog(leaver.member);
    return true;
  });
}

bool Listener::Vouches(Duration for_messages) const {
  return runtime_.Now() < std::min(renewed_ + kTrustedLife, caught_up_ + for_messages);
}

void Listener::CutOffAll() {
  Rare<"redis: subscribers that may have missed messages are cut off">();
  roster_.CutOffAll();
}

void Listener::OnFailure(const Error& error) {
  if (error.kind == ErrorKind::kNotFound) CutOffAll();
  std::erase_if(requests_, [&](const Request& request) {
    if (!request.subscribes || runtime_.Now() - request.asked < kRequestPatience) return false;
    request.member->Answer(Failure(error));
    return true;
  });
}

// ---- Waiting

Task<> Listener::Rest() {
  const bool restates = renewal_ || !changed_.empty();
  const bool behind = through_ && !seen_ && !fetch_failed_;
  if (!requests_.empty() || roster_.has_work() || behind ||
      (restates && runtime_.Now() >= restate_at_)) {
    co_return co_await io::Yield(runtime_);
  }
  // One that is left from an earlier fetch serves as well: any message since then ends it.
  if (seen_ && watching_.empty()) watching_.Spawn(Watch(*seen_));
  co_await io::WaitAtMost(runtime_, restates || fetch_failed_ ? kPause : kRenewalPeriod, wake_);
}

Task<> Listener::Watch(Blocked seen) {
  if (std::exchange(watched_, seen.digests) == seen.digests)
    co_await io::Sleep(runtime_, kLeastWait);
  if (!co_await AwaitChange(*tenant_, seen)) co_await io::Sleep(runtime_, kPause);
  wake_.NotifyAll();
}

Listener& Listeners::Of(const std::shared_ptr<Tenant>& tenant,
                        const std::shared_ptr<tenancy::Account>& account) {
  const auto [found, fresh] = listeners_.try_emplace(tenant->id(), runtime_, tenant, account);
  if (fresh) scope_.Spawn(Keep(tenant->id()));
  return found->second;
}

Task<> Listeners::Keep(DbId db) {
  co_await listeners_.at(db).Serve();
  listeners_.erase(db);
}

}  // namespace neap::redis::pubsub
