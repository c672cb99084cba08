#include "pool/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "base/version.h"
#include "pool/execution.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// Less than any core merges. It says how many slots a rate cap leaves work for.
constexpr std::uint64_t kSlotBytesPerSecond = 100 * kMiB;

}  // namespace

// From its offer until its reply, or until its channel closes and so cancels it.
class Worker::Job final : public Meter {
 public:
  enum class State : std::uint8_t { kQueued, kRefused, kRunning, kFinished };

  Job(Worker& worker, rpc::Channel& channel, schedule::Share share)
      : worker_(worker),
        channel_(channel),
        ticket_(++worker.last_ticket_),
        merge_(share == schedule::Share::kMerge),
        watchdog_(worker.runtime_, channel, kSilentPulses, [this] { SendPing(); }) {
    worker_.jobs_.emplace(ticket_, this);
  }
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  ~Job() {
    WorkerStats& stats = worker_.stats_;
    if (state_ == State::kFinished) {
      ++(merge_ ? stats.merges_finished : stats.rewrites_finished);
    } else {
      ++(state_ == State::kRefused ? stats.jobs_refused : stats.jobs_failed);
    }
    worker_.jobs_.erase(ticket_);
    worker_.admission_.Remove(ticket_);
    worker_.StartJobs();
    worker_.job_ended_.NotifyAll();
  }

  [[nodiscard]] schedule::Ticket ticket() const { return ticket_; }
  [[nodiscard]] std::uint64_t input_bytes() const { return input_bytes_; }
  [[nodiscard]] State state() const { return state_; }
  void set_state(State state) {
    state_ = state;
    decided_.NotifyAll();
  }
  void Return() { channel_.Close({ErrorKind::kUnavailable, "the worker is stopping"}); }

  Task<> WaitInQueue() {
    if (state_ == State::kQueued) SendPing();
    while (state_ == State::kQueued) co_await decided_.Wait();
  }

  Task<> Pace(std::size_t input_bytes) override {
    co_await worker_.pacer_.Pay(input_bytes);
    WorkerStats& stats = worker_.stats_;
    (merge_ ? stats.merge_input_bytes : stats.rewrite_input_bytes) += input_bytes;
    input_bytes_ += input_bytes;
  }

  void OnComputed(Duration /*time*/) override {}
  void OnOutput(std::size_t bytes) override { worker_.stats_.output_bytes += bytes; }

 private:
  // The reply matters only to the watchdog, as bytes that arrive.
  void SendPing() { std::ignore = channel_.Call(Ping{input_bytes_}, kPulse); }

  Worker& worker_;
  rpc::Channel& channel_;
  schedule::Ticket ticket_;
  bool merge_;
  std::uint64_t input_bytes_ = 0;
  State state_ = State::kQueued;
  Signal decided_;
  Watchdog watchdog_;
};

Worker::Worker(io::Runtime& runtime, io::Network& network, Options options)
    : runtime_(runtime),
      network_(network),
      options_(std::move(options)),
      admission_(options_.limits),
      pacer_(runtime, options_.rate_bytes_per_s),
      server_(runtime, handlers_) {
  handlers_.On<Offer>([this](rpc::Channel& channel, Offer offer) {
    return Serve(channel, std::move(offer), false);
  });
  handlers_.On<PatchOffer>([this](rpc::Channel& channel, PatchOffer message) {
    return Serve(channel, std::move(message.offer), true);
  });
  handlers_.On<GetStats>(
      [this](rpc::Channel&, GetStats) -> Task<Result<WorkerStats>> { co_return stats(); });
  SetRate(options_.rate_bytes_per_s);
}

void Worker::SetRate(std::uint64_t bytes_per_s) {
  if (bytes_per_s != pacer_.rate()) speed_ = {};
  pacer_.SetRate(bytes_per_s);
  const std::size_t useful = schedule::kCappedSlots + bytes_per_s / kSlotBytesPerSecond;
  const std::size_t slots = options_.limits.slots;
  admission_.set_slots(bytes_per_s == 0 ? slots : std::min(slots, useful));
  StartJobs();
}

Task<Result<>> Worker::Run() {
  NEAP_CO_TRY(server_.Listen(network_, options_.address));
  for (Signal never;;) co_await never.Wait();
}

Task<Result<Offer::Reply>> Worker::Serve(rpc::Channel& channel, Offer offer, bool takes_patches) {
  Job job(*this, channel, offer.claim.share);
  const std::optional<schedule::Ticket> refused =
      stats_.draining ? job.ticket() : admission_.Offer(job.ticket(), offer.claim, runtime_.Now());
  if (refused) jobs_.at(*refused)->set_state(Job::State::kRefused);
  StartJobs();
  co_await job.WaitInQueue();
  if (job.state() == Job::State::kRefused) {
    co_return Offer::Reply{true, admission_.load(runtime_.Now())};
  }

  channel.Send(Started{});
  const Uptime began = runtime_.Now();
  const Result<> done = co_await Execute(runtime_, channel, offer, takes_patches, job);
  if (!done) {
    spdlog::warn("a job for database {:016x} failed: {}",
                 static_cast<std::uint64_t>(offer.claim.tenant), done.error().message);
    co_return Failure(done.error());
  }
  const Duration taken = runtime_.Now() - began;
  stats_.job_times.Add(taken);
  speed_.Add(job.input_bytes(), taken);
  job.set_state(Job::State::kFinished);
  co_return Offer::Reply{false, admission_.load(runtime_.Now())};
}

void Worker::StartJobs() {
  while (const std::optional<schedule::Ticket> ticket = admission_.Start()) {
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
  stats.rate_bytes_per_s = pacer_.rate();
  stats.load = admission_.load(runtime_.Now());
  stats.capacity_bytes_per_s = speed_.Capacity(stats.slots, stats.rate_bytes_per_s);
  stats.version = Version();
  stats.wall_time = runtime_.WallTime();
  return stats;
}

}  // namespace neap::pool
