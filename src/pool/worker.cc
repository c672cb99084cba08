#include "pool/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <utility>

#include "base/rare.h"
#include "base/version.h"
#include "pool/execution.h"
#include "pool/stopwatch.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

constexpr Duration kSpeedMemory = 1min;

// A small job that has not ended by then is most likely waiting for its host's disk.
constexpr Duration kSmallJobTime = 10ms;

// Less than any core merges. It says how many slots a rate cap leaves work for.
constexpr std::uint64_t kSlotBytesPerSecond = 100 * kMiB;

// A later version may give one that is unknown here.
Reason ReasonFor(const Offer& offer) {
  if (offer.reason && offer.reason->purpose <= Purpose::kDeadSpace) return *offer.reason;
  return {offer.claim.share == schedule::Share::kMerge ? Purpose::kMerge : Purpose::kPeriodic};
}

}  // namespace

// From its offer until its reply, or until its channel closes and so cancels it.
class Worker::Job final : public Meter {
 public:
  enum class State : std::uint8_t { kQueued, kRefused, kRunning, kFinished };

  Job(Worker& worker, rpc::Channel& channel, const Offer& offer)
      : worker_(worker),
        channel_(channel),
        ticket_(++worker.last_ticket_),
        merge_(offer.claim.share == schedule::Share::kMerge),
        tab_(worker.ledger_, offer.claim.tenant, ReasonFor(offer), offer.claim.interval),
        capped_(worker.runtime_),
        watchdog_(worker.runtime_, channel, kSilentPulses, [this] { SendPing(); }) {
    worker_.jobs_.emplace(ticket_, this);
  }
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() {
    WorkerStats& stats = worker_.stats_;
    if (state_ == State::kFinished) ++(merge_ ? stats.merges_finished : stats.rewrites_finished);
    if (state_ == State::kFinished) tab_.Keep();
    if (state_ == State::kRunning) ++stats.jobs_failed;
    if (state_ == State::kRunning || state_ == State::kFinished) {
      worker_.speed_.Add(input_bytes_, Effort());
      worker_.measured_ = worker_.runtime_.Now();
    }
    worker_.jobs_.erase(ticket_);
    worker_.admission_.Remove(ticket_);
    worker_.StartJobs();
    worker_.job_ended_.NotifyAll();
  }

  [[nodiscard]] schedule::Ticket ticket() const { return ticket_; }
  [[nodiscard]] State state() const { return state_; }
  void set_state(State state) {
    state_ = state;
    if (state == State::kRunning) began_ = weighed_ = worker_.runtime_.Now();
    decided_.NotifyAll();
  }
  void Return() { channel_.Close({ErrorKind::kUnavailable, "the worker is stopping"}); }

  Task<> WaitInQueue() {
    if (state_ == State::kQueued) SendPing();
    while (state_ == State::kQueued) co_await decided_.Wait();
  }

  // It would be over before its first pulse showed that it leaves its slot idle.
  void WeighSoon() { scope_.Spawn(WeighAfter(kSmallJobTime)); }

  Task<> Pace(std::size_t input_bytes) override {
    const Stopwatch::Lap lap = capped_.Start();
    WorkerStats& stats = worker_.stats_;
    while (input_bytes > 0) {
      const std::size_t paid = co_await worker_.pacer_.Pay(input_bytes);
      (merge_ ? stats.merge_input_bytes : stats.rewrite_input_bytes) += paid;
      input_bytes_ += paid;
      input_bytes -= paid;
      tab_.Reach(input_bytes_);
    }
  }

  void OnComputed(Duration time) override { computed_ += time; }
  void OnOutput(std::size_t bytes) override { worker_.stats_.output_bytes += bytes; }

 private:
  void SendPing() { scope_.Spawn(Weigh(channel_.Call(Ping{input_bytes_}, kPulse), kPulse / 2)); }

  Task<> WeighAfter(Duration span) {
    co_await io::Sleep(worker_.runtime_, span);
    co_await Weigh(channel_.Call(Ping{input_bytes_}, kPulse), span);
  }

  Task<> Weigh(Task<Result<Pong>> call, Duration least_span) {
    const Result<Pong> pong = co_await call;
    const Uptime now = worker_.runtime_.Now();
    if (!pong || state_ != State::kRunning || now - weighed_ < least_span) co_return;
    held_ = pong->held;
    const Duration effort = Effort() - weighed_effort_;
    worker_.admission_.SetEffort(ticket_, ToSeconds(effort) / ToSeconds(now - weighed_));
    weighed_effort_ += effort;
    weighed_ = now;
    worker_.StartJobs();
  }

  // The time that it has cost this worker: all but what it spent only waiting for its host. The
  // host's own count of that covers the network too, but overlaps with computing.
  [[nodiscard]] Duration Effort() const {
    const Duration open = worker_.runtime_.Now() - began_;
    const bool told = held_ || weighed_ == began_;
    const Duration not_held = told ? open - held_.value_or(0s) : 0s;
    return std::min(open, std::max(computed_ + capped_.total(), not_held));
  }

  Worker& worker_;
  rpc::Channel& channel_;
  schedule::Ticket ticket_;
  bool merge_;
  Ledger::Tab tab_;
  std::uint64_t input_bytes_ = 0;
  State state_ = State::kQueued;
  Signal decided_;

  Uptime began_;
  Duration computed_{};
  Stopwatch capped_;
  std::optional<Duration> held_;  // By the host, as of its last word.
  Uptime weighed_;
  Duration weighed_effort_{};

  Watchdog watchdog_;
  Scope scope_;
};

Worker::Worker(io::Runtime& runtime, io::Network& network, Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      admission_(options_.limits),
      pacer_(runtime, options_.rate_bytes_per_s),
      server_(runtime, handlers_) {
  handlers_.On<Offer>(
      [this](rpc::Channel& channel, Offer offer) { return Serve(channel, std::move(offer)); });
  handlers_.On<GetStats>(
      [this](rpc::Channel&, GetStats) -> Task<Result<WorkerStats>> { co_return stats(); });
  Cap(options_.rate_bytes_per_s);
}

void Worker::SetRate(std::uint64_t bytes_per_s) {
  rate_given_ = true;
  Cap(bytes_per_s);
}

void Worker::Cap(std::uint64_t bytes_per_s) {
  if (bytes_per_s != pacer_.rate()) speed_ = {};
  pacer_.SetRate(bytes_per_s);
  schedule::Admission::Limits limits = options_.limits;
  const std::size_t useful = schedule::Admission::kCapped.slots + bytes_per_s / kSlotBytesPerSecond;
  limits.capped = bytes_per_s > 0 && useful <= limits.slots;
  if (limits.capped) limits.slots = useful;
  admission_.set_limits(limits);
  StartJobs();
}

Task<Result<>> Worker::Run() {
  NEAP_CO_TRY(server_.Listen(network_, options_.address));
  for (Signal never;;) co_await never.Wait();
}

Task<Result<Offer::Reply>> Worker::Serve(rpc::Channel& channel, Offer offer) {
  if (!rate_given_ && offer.cap && *offer.cap != pacer_.rate()) Cap(*offer.cap);
  Job job(*this, channel, offer);
  std::uint64_t bytes = 0;
  for (const auto& files : offer.slices) {
    for (const Offer::File& file : files) bytes += file.size_bytes;
  }
  const double occupancy = admission_.Occupancy(offer.claim, bytes);
  const double speed = KnownSpeed().value_or(std::numeric_limits<double>::max());
  const bool too_slow = speed < offer.least_bytes_per_s;
  const bool shares = offer.may_share && occupancy < 1 &&
                      speed / (1 + admission_.slots_in_use()) >= offer.least_bytes_per_s;
  schedule::Claim claim = offer.claim;
  claim.may_wait |= shares;
  const std::optional<schedule::Ticket> refused =
      stats_.draining || too_slow ? job.ticket()
                                  : admission_.Offer(job.ticket(), claim, bytes, runtime_.Now());
  if (refused) jobs_.at(*refused)->set_state(Job::State::kRefused);
  StartJobs();
  co_await job.WaitInQueue();
  if (job.state() == Job::State::kRefused) {
    if (offer.claim.may_wait) ++stats_.jobs_refused;
    co_return Offer::Reply{
        true, admission_.load(runtime_.Now()),
        stats_.draining ? std::numeric_limits<double>::infinity() : occupancy + (too_slow ? 2 : 0),
        KnownSpeed()};
  }

  channel.Send(Started{});
  if (bytes <= kSmallJobBytes && pacer_.rate() == 0) job.WeighSoon();
  const Uptime began = runtime_.Now();
  const Result<> done = co_await Execute(runtime_, channel, offer, job, memory_);
  if (!done) {
    spdlog::warn("a job for database {:016x} failed: {}",
                 static_cast<std::uint64_t>(offer.claim.tenant), done.error().message);
    co_return Failure(done.error());
  }
  stats_.job_times.Add(runtime_.Now() - began);
  job.set_state(Job::State::kFinished);
  schedule::Load load = admission_.load(runtime_.Now());
  if (const std::optional<schedule::Drift> drift = offer.claim.drift) {
    load.advice = adviser_.Advise({*drift, bytes, offer.claim.interval, offer.claim.due_in},
                                  admission_.pressure(), runtime_.Now());
  }
  co_return Offer::Reply{false, load, 0, KnownSpeed()};
}

// One that was found slow gets few jobs, so after a while it is given the benefit of the doubt.
std::optional<double> Worker::KnownSpeed() const {
  const bool stale = runtime_.Now() - measured_ > kSpeedMemory;
  return (stale ? Speed() : speed_).Capacity(1, pacer_.rate());
}

void Worker::StartJobs() {
  while (const std::optional<schedule::Ticket> ticket = admission_.Start(runtime_.Now())) {
    jobs_.at(*ticket)->set_state(Job::State::kRunning);
  }
}

Task<> Worker::Drain(Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  stats_.draining = true;
  for (const auto& [ticket, job] : jobs_) {
    if (job->state() != Job::State::kQueued) continue;
    admission_.Remove(ticket);
    job->set_state(Job::State::kRefused);
  }
  while (!jobs_.empty() && runtime_.Now() < deadline) {
    co_await io::WaitAtMost(runtime_, deadline - runtime_.Now(), job_ended_);
  }
  for (const auto& [ticket, job] : jobs_) {
    Rare<"pool: a draining worker returned a job">();
    job->Return();
  }
  // The last replies leave at the end of this turn of the loop.
  co_await io::Yield(runtime_);
}

WorkerStats Worker::stats() const {
  WorkerStats stats = stats_;
  stats.slots = admission_.slots();
  stats.running = admission_.running();
  stats.queued = admission_.queued();
  stats.slots_in_use = admission_.slots_in_use();
  stats.rate_bytes_per_s = pacer_.rate();
  stats.load = admission_.load(runtime_.Now());
  stats.capacity_bytes_per_s = speed_.Capacity(stats.slots, stats.rate_bytes_per_s);
  stats.job_bytes_per_s = speed_.Capacity(1, stats.rate_bytes_per_s);
  stats.spending = ledger_.Report();
  if (options_.credentials) stats.credentials = options_.credentials();
  stats.version = Version();
  stats.wall_time = runtime_.WallTime();
  return stats;
}

}  // namespace neap::pool
