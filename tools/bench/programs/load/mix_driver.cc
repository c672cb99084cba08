#include "mix_driver.h"

#include <algorithm>
#include <cmath>

namespace neap::load {
namespace {

using redis::Reply;

constexpr Duration kAnswerLimit = 60s;
constexpr Duration kLongestTurn = 100us;
// Now and then Kvrocks's WAIT hangs. It is cut short, and given the benefit of the doubt.
constexpr std::string_view kWaitLimitMs = "200";
constexpr std::size_t kSweepBatchBytes = 32 * kKiB;
// A prime, so that multiplying by it scatters the hot keys.
constexpr std::uint64_t kScatter = 2'654'435'761;

void Note(std::uint64_t& count, std::string& first, const Exchange& exchange,
          std::string_view what) {
  if (count++ > 0) return;
  const std::vector<std::string>& command = exchange.command;
  first = fmt::format("{} {}: {}", command[0], command.size() > 1 ? command[1] : "", what);
}

// Values are not text, so they are left out.
std::string Outline(const Reply& reply) {
  if (reply.kind == Reply::Kind::kNull) return "null";
  if (reply.kind == Reply::Kind::kInteger) return std::to_string(reply.integer);
  if (reply.kind == Reply::Kind::kArray) return fmt::format("{} items", reply.items.size());
  return fmt::format("{} bytes", reply.text.size());
}

}  // namespace

MixDriver::MixDriver(io::Runtime& runtime, io::Network& network, Target target, const Shape& shape,
                     const std::vector<Stripe>& stripes)
    : context_{runtime, network, std::move(target), shape},
      random_(Random(shape.seed).Next() ^ stripes.at(0).first_key) {
  for (const Stripe& stripe : stripes) lines_.emplace_back().stripe = stripe;
}

Task<Result<>> MixDriver::ForEachLine(std::function<Task<Result<>>(Line&)> work) {
  std::vector<Task<Result<>>> tasks;
  tasks.reserve(lines_.size());
  for (Line& line : lines_) tasks.push_back(work(line));
  co_return co_await AllSucceed(std::move(tasks));
}

Task<Result<>> MixDriver::Connect(bool forwarded) {
  return ForEachLine([this, forwarded](Line& line) { return Open(line, forwarded); });
}

Task<Result<>> MixDriver::Open(Line& line, bool forwarded) {
  const Target& target = context_.target;
  const std::vector<Address>& addresses = target.addresses;
  const auto dial = [&](std::size_t host) -> Task<Result<>> {
    line.client = std::make_unique<redis::Client>(context_.runtime, context_.network,
                                                  addresses[host % addresses.size()]);
    if (!target.password.empty()) {
      co_return co_await line.client->LogIn(TenantName(line.stripe.tenant), target.password,
                                            kAnswerLimit);
    }
    NEAP_CO_TRY(co_await line.client->Call({"PING"}, kAnswerLimit));
    co_return {};
  };
  NEAP_CO_TRY(co_await dial(line.stripe.tenant));
  if (!target.sentinel) co_return {};
  NEAP_CO_LET(const Address primary, co_await FindPrimary(*line.client, line.stripe.tenant));
  const std::size_t host = std::ranges::find(addresses, primary) - addresses.begin();
  if (host == addresses.size()) {
    co_return Fail(ErrorKind::kInvalid, "the primary, {}, is not among the addresses", primary);
  }
  co_return co_await dial(forwarded ? host + 1 + random_.Below(addresses.size() - 1) : host);
}

std::vector<KeyState>& MixDriver::KeysOf(Line& line, const Dataset& dataset) {
  std::vector<KeyState>& keys = line.datasets[dataset.name];
  if (keys.empty()) keys.resize(std::max(std::llround(dataset.keys * line.stripe.share), 1LL));
  return keys;
}

void MixDriver::Send(Line& line, const Ingredient& ingredient, Uptime due,
                     const std::function<std::uint64_t(std::uint64_t)>& choose) {
  Request& request = line.waiting.emplace_back(Request{due, ingredient.command->writes});
  std::vector<KeyState>& keys = KeysOf(line, ingredient.dataset);
  const auto pick = [&] {
    const std::uint64_t index = choose(keys.size());
    KeyState& state = keys[index];
    request.generations.emplace_back(&state, state.generation);
    std::string name = fmt::format("{}:{:06}:{:07}:{}", ingredient.dataset.name,
                                   line.stripe.first_key, index, state.generation);
    const std::uint64_t seed = std::hash<std::string>()(name) + (context_.shape.seed << 32);
    return Key{std::move(name), seed, state};
  };
  Draft draft{ingredient.dataset, ingredient.items, random_, std::ref(pick)};
  ingredient.command->make(draft);
  request.exchanges = std::move(draft.exchanges);
  for (const Exchange& exchange : request.exchanges) {
    line.client->Send(
        std::vector<std::string_view>(exchange.command.begin(), exchange.command.end()));
  }
}

void MixDriver::SendRandom(Line& line, const Mix& mix, Uptime due) {
  const Ingredient* chosen = &mix.front();
  double weight_so_far = 0;
  for (const Ingredient& ingredient : mix) {
    weight_so_far += ingredient.weight;
    if (random_.Fraction() * weight_so_far < ingredient.weight) chosen = &ingredient;
  }
  Send(line, *chosen, due, [this, chosen](std::uint64_t keys) {
    if (chosen->dataset.uniform) return random_.Below(keys);
    // Close to Zipf's law: the n-th hottest key is drawn in proportion to 1 / n.
    return static_cast<std::uint64_t>(std::pow(keys + 1, random_.Fraction())) * kScatter % keys;
  });
}

// Waits for every answer, and then for the replicas if the target needs that.
Task<> MixDriver::FinishBatch(Line& line) {
  const Target& target = context_.target;
  const bool waits = target.wait > 0 && std::ranges::any_of(line.waiting, &Request::writes);
  if (waits) {
    const std::string replicas = std::to_string(target.wait);
    target.wait_synced ? line.client->Send({"WAITAOF", "1", replicas, kWaitLimitMs})
                       : line.client->Send({"WAIT", replicas, kWaitLimitMs});
  }
  while (!line.waiting.empty()) co_await Settle(line);
  if (!waits) co_return;
  const Result<Reply> reply = co_await line.client->Receive(kAnswerLimit);
  if (!reply || reply->kind == Reply::Kind::kError) {
    Note(context_.tally.failed, context_.tally.first_failed, {{"WAIT"}},
         reply ? reply->text : reply.error().message);
  }
}

// Under load Kvrocks sometimes answers WAIT twice.
bool MixDriver::IsSecondAnswerToWait(const Exchange& exchange, const Reply& reply) const {
  const Target& target = context_.target;
  return target.wait > 0 && !target.wait_synced && reply.kind == Reply::Kind::kInteger &&
         reply.integer <= target.wait && !exchange.IsAnsweredBy(reply);
}

// Tallies the oldest request as right, wrong or failed. True if it was right.
Task<bool> MixDriver::Settle(Line& line) {
  Tally& tally = context_.tally;
  const Request& request = line.waiting.front();
  bool failed = std::ranges::any_of(request.generations, [](const auto& key) {
    return key.first->generation != key.second;  // It was sent behind a write that then failed.
  });
  if (failed) ++tally.failed;
  bool wrong = false;
  for (const Exchange& exchange : request.exchanges) {
    Result<Reply> reply = co_await line.client->Receive(kAnswerLimit);
    while (reply && IsSecondAnswerToWait(exchange, *reply)) {
      reply = co_await line.client->Receive(kAnswerLimit);
    }
    if (failed || wrong) continue;
    if (!reply || reply->kind == Reply::Kind::kError) {
      const std::string& why = reply ? reply->text : reply.error().message;
      // Only a key that holds something else than it should can be of the wrong type.
      wrong = why.starts_with("WRONGTYPE");
      failed = !wrong;
      wrong ? Note(tally.wrong, tally.first_wrong, exchange, why)
            : Note(tally.failed, tally.first_failed, exchange, why);
    } else if (!exchange.IsAnsweredBy(*reply)) {
      wrong = true;
      Note(tally.wrong, tally.first_wrong, exchange,
           fmt::format("got {}, which is not the {} expected", Outline(*reply),
                       Outline(exchange.answer)));
    }
  }
  if (failed && request.writes) {
    for (const auto& [state, generation] : request.generations) {
      if (state->generation == generation) *state = {.generation = generation + 1};
    }
  }
  const bool right = !failed && !wrong;
  if (right) {
    (request.writes ? tally.writes : tally.reads)
        .Add(request.due, context_.runtime.Now() - request.due);
  }
  line.waiting.pop_front();
  co_return right;
}

Task<Result<>> MixDriver::Sweep(Mix mix) {
  co_return co_await ForEachLine([&](Line& line) -> Task<Result<>> {
    for (const Ingredient& ingredient : mix) {
      const std::uint64_t keys = KeysOf(line, ingredient.dataset).size();
      const std::size_t batch =
          1 + (kSweepBatchBytes / ingredient.dataset.most_bytes / ingredient.items);
      for (std::uint64_t next = 0; next < keys;) {
        while (next < keys && line.waiting.size() < batch) {
          const std::uint64_t before = next;
          Send(line, ingredient, context_.runtime.Now(),
               [&](std::uint64_t) { return next++ % keys; });
          next = std::max(next, before + 1);  // SCAN picks no key.
        }
        co_await FinishBatch(line);
      }
    }
    co_return {};
  });
}

Task<Result<>> MixDriver::RunClosed(Mix mix, Duration duration, std::size_t pipeline) {
  io::Runtime& runtime = context_.runtime;
  const Uptime end = runtime.Now() + duration;
  co_return co_await ForEachLine([&](Line& line) -> Task<Result<>> {
    for (Uptime now = runtime.Now(); now < end; now = runtime.Now()) {
      for (std::size_t i = 0; i < pipeline; ++i) SendRandom(line, mix, now);
      co_await FinishBatch(line);
      if (line.client->closed()) break;
    }
    co_return {};
  });
}

Task<Result<>> MixDriver::RunInTurns(Mix mix, Duration duration) {
  io::Runtime& runtime = context_.runtime;
  const Uptime end = runtime.Now() + duration;
  for (std::size_t turn = 0; runtime.Now() < end; ++turn) {
    Line& line = lines_[turn % lines_.size()];
    SendRandom(line, mix, runtime.Now());
    co_await FinishBatch(line);
    if (line.client->closed()) break;
  }
  co_return {};
}

Task<Result<>> MixDriver::RunOpen(Mix mix, Duration duration, double rate,
                                  std::shared_ptr<Misses> misses) {
  if (context_.target.wait > 0) {
    co_return Fail(ErrorKind::kInvalid, "a mix at a fixed rate can't use --wait");
  }
  io::Runtime& runtime = context_.runtime;
  std::vector<double> shares_through;
  double share = 0;
  Scope tenders;
  for (Line& line : lines_) {
    shares_through.push_back(share += line.stripe.share);
    tenders.Spawn(Tend(line, *misses));
  }

  const Uptime start = runtime.Now();
  Uptime yielded = start;
  const auto gap_s = [&] { return -std::log1p(-random_.Fraction()) / (rate * share); };
  for (double at_s = gap_s(); at_s < ToSeconds(duration) && misses->count <= misses->allowed;
       at_s += gap_s()) {
    const Uptime due = start + Scale(1s, at_s);
    // It also yields when it is behind, or nothing would be sent or received.
    if (const Uptime now = runtime.Now(); due > now || now - yielded > kLongestTurn) {
      co_await io::Sleep(runtime, std::max(due - now, Duration::zero()));
      yielded = runtime.Now();
    }
    Line& line = lines_[std::ranges::lower_bound(shares_through, random_.Fraction() * share) -
                        shares_through.begin()];
    SendRandom(line, mix, due);
    line.sent.NotifyAll();
  }
  for (const Line& line : lines_) {
    while (!line.waiting.empty()) co_await io::Sleep(runtime, 1ms);
  }
  gave_up_ = misses->count > misses->allowed;
  co_return {};
}

Task<> MixDriver::Tend(Line& line, Misses& misses) {
  for (;;) {
    while (line.waiting.empty()) co_await line.sent.Wait();
    const Uptime due = line.waiting.front().due;
    if (!co_await Settle(line) || context_.runtime.Now() - due >= misses.slow) ++misses.count;
  }
}

}  // namespace neap::load
