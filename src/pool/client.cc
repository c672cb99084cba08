#include "pool/client.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "pool/attempt.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// Lines are kept for bursts of jobs. One that has been idle longer saves next to nothing, and if it
// has died without a word it holds up its job for kOfferPulses.
constexpr Duration kIdleLimit = 2s;
constexpr std::size_t kJobsOfEachKind = 32;
constexpr std::size_t kMaxIdleLines = 2 * kJobsOfEachKind;
// A TLS handshake costs more than a small job does. Were each ask to make one, the retries of a
// catch-up could take all of the CPU that it needs.
constexpr Duration kHandshakeEvery = 1s;
constexpr int kHandshakeBurst = 8;
constexpr std::size_t kUnearnedDials = 2;  // At once, for jobs that have no line at all.
// After a refusal, the next offers may well be refused too, so they go without their input.
constexpr Duration kCrowdedFor = 1s;

}  // namespace

Client::Client(io::Runtime& runtime, io::Network& network, files::FileStore& store, Workers workers)
    : runtime_(runtime),
      network_(network),
      store_(store),
      workers_(std::move(workers)),
      merges_(kJobsOfEachKind),
      rewrites_(kJobsOfEachKind),
      sweep_(runtime) {}

Client::~Client() = default;

Task<Result<Outcome>> Client::Run(Job job) {
  Result<Outcome> best = Fail(ErrorKind::kUnavailable, "the pool has no workers");
  const Semaphore::Permit turn =
      co_await (job.claim.share == schedule::Share::kMerge ? merges_ : rewrites_).Acquire();
  NEAP_CO_LET(Offer offer, co_await MakeOffer(job, runtime_.Now() >= crowded_until_));
  const std::vector<Address> workers = PickWorkers();
  Address worker;
  for (const Address& picked : workers) {
    offer.claim.may_wait = &picked == &workers.back();
    Result<std::unique_ptr<Line>> taken = co_await TakeLine(picked, worker);
    if (!taken) {
      if (!best) best = Failure(std::move(taken.error()));
      continue;
    }
    std::unique_ptr<Line> line = std::move(*taken);
    worker = line->worker;
    auto attempt = std::make_unique<Attempt>(runtime_, store_, *line, job);
    Result<Outcome> outcome = co_await attempt->Run(offer);
    const bool started = attempt->progress().started.has_value();
    attempt.reset();
    if (outcome) {
      KeepLine(std::move(line));
    } else {
      idle_lines_.erase(worker);  // They may all have died without a word.
    }
    if (started) co_return outcome;
    crowded_until_ = runtime_.Now() + kCrowdedFor;
    // A refusal says more about the pool than a worker that is gone.
    if (!best || (outcome && outcome->load.busy < best->load.busy)) best = std::move(outcome);
  }
  co_return best;
}

std::vector<Address> Client::PickWorkers() {
  const std::vector<Address>& all = workers_();
  if (all.size() < 2) return all;
  const std::size_t first = runtime_.random().Below(all.size());
  const std::size_t second = (first + 1 + runtime_.random().Below(all.size() - 1)) % all.size();
  return {all[first], all[second]};
}

// A host with few jobs always gets the worker that it picked. One with many has too few handshakes
// for that, and makes do with the workers that it is connected to.
Task<Result<std::unique_ptr<Line>>> Client::TakeLine(Address wanted, Address avoided) {
  const Uptime deadline = runtime_.Now() + kOfferPulses * kPulse;
  std::shared_ptr<Result<>> dial;
  for (Uptime now = runtime_.Now(); now < deadline; now = runtime_.Now()) {
    if (std::unique_ptr<Line> line = TakeIdle(wanted)) co_return line;
    if (dial && !*dial) {
      co_return Fail(ErrorKind::kUnavailable, "worker {}: {}", wanted, dial->error().message);
    }
    if (!dials_.contains(wanted)) {
      const std::optional<Address> other = AnyIdle(avoided);
      if (SpendHandshake() || (!other && dials_.size() < kUnearnedDials)) {
        scope_.Spawn(Dial(wanted, dials_[wanted] = std::make_shared<Result<>>()));
      } else if (other) {
        Rare<"pool: a job took a line to another worker">();
        co_return TakeIdle(*other);
      }
    }
    if (dials_.contains(wanted)) dial = dials_[wanted];
    co_await io::WaitAtMost(runtime_, std::min(deadline - now, kHandshakeEvery), lines_changed_);
  }
  co_return Fail(ErrorKind::kUnavailable, "worker {}: no connection in time", wanted);
}

std::unique_ptr<Line> Client::TakeIdle(const Address& address) {
  std::erase_if(idle_lines_, [](const auto& idle) { return idle.second->channel->closed(); });
  auto idle = idle_lines_.extract(address);
  return idle ? std::move(idle.mapped()) : nullptr;
}

std::optional<Address> Client::AnyIdle(const Address& avoided) {
  std::vector<const Address*> others;
  for (const auto& [address, line] : idle_lines_) {
    if (address != avoided) others.push_back(&address);
  }
  if (others.empty()) return std::nullopt;
  return *others[runtime_.random().Below(others.size())];
}

bool Client::SpendHandshake() {
  const Uptime now = runtime_.Now();
  handshakes_earned_ = std::max(handshakes_earned_, now);
  if (handshakes_earned_ - now >= kHandshakeBurst * kHandshakeEvery) return false;
  handshakes_earned_ += kHandshakeEvery;
  return true;
}

Task<> Client::Dial(Address address, std::shared_ptr<Result<>> outcome) {
  auto line = std::make_unique<Line>(runtime_, network_, address);
  *outcome = co_await line->channel->Greeted(rpc::kDialPatience);
  dials_.erase(address);
  if (*outcome) KeepLine(std::move(line));
  lines_changed_.NotifyAll();
}

void Client::KeepLine(std::unique_ptr<Line> line) {
  if (idle_lines_.size() == kMaxIdleLines) return;
  line->idle_since = runtime_.Now();
  const Address worker = line->worker;
  idle_lines_.emplace(worker, std::move(line));
  lines_changed_.NotifyAll();
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { DropIdleLines(); });
}

void Client::DropIdleLines() {
  std::erase_if(idle_lines_, [this](const auto& idle) {
    return runtime_.Now() - idle.second->idle_since >= kIdleLimit;
  });
  if (!idle_lines_.empty()) sweep_.Set(kIdleLimit, [this] { DropIdleLines(); });
}

}  // namespace neap::pool
