#include "pool/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "base/rare.h"
#include "base/version.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// A host that answers pings, but not a read or a write, has a stuck disk.
constexpr Duration kHostLimit = 60s;

// Less than any core merges. It says how many slots a rate cap leaves work for.
constexpr std::uint64_t kSlotBytesPerSecond = 100 * kMiB;

// One input, which is on the host unless it came with the offer.
class HostFile final : public table::Source {
 public:
  HostFile(rpc::Channel& channel, std::uint32_t number, Offer::File file)
      : channel_(channel), number_(number), file_(std::move(file)) {}

  [[nodiscard]] std::uint64_t size_bytes() const override {
    return file_.bytes ? file_.bytes->size() : file_.size_bytes;
  }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    if (std::optional<Bytes> bytes = ReadCached(offset, size)) co_return *std::move(bytes);
    if (size <= kMaxReadBytes) co_return co_await ReadPart(offset, size);
    std::string joined;
    for (std::size_t at = 0; at < size; at += kMaxReadBytes) {
      NEAP_CO_LET(const Bytes part,
                  co_await ReadPart(offset + at, std::min(size - at, kMaxReadBytes)));
      joined += part.view();
    }
    co_return Bytes(std::move(joined));
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    if (!file_.bytes) return std::nullopt;
    return file_.bytes->Share(file_.bytes->view().substr(offset, size));
  }
  void ReportDamage() override { channel_.Send(InputDamaged{number_}); }

 private:
  Task<Result<Bytes>> ReadPart(std::uint64_t offset, std::size_t size) {
    return channel_.Call(ReadInput{number_, offset, size}, kHostLimit);
  }

  rpc::Channel& channel_;
  std::uint32_t number_;
  Offer::File file_;
};

table::Skimmer SkimmerOf(rpc::Channel& channel, std::uint32_t input) {
  return
      [&channel, input](std::uint64_t offset, std::size_t size, std::vector<table::Extent> parts) {
        return channel.Call(SkimInput{{input, offset, size}, std::move(parts)}, kHostLimit);
      };
}

std::vector<std::vector<table::Input>> InputsOf(rpc::Channel& channel, const Offer& offer,
                                                bool skims) {
  std::vector<std::vector<table::Input>> slices;
  std::uint32_t number = 0;
  for (const auto& files : offer.slices) {
    auto& inputs = slices.emplace_back();
    for (const Offer::File& file : files) {
      inputs.push_back({std::make_shared<HostFile>(channel, number, file), file.checksum});
      if (skims && !file.bytes) inputs.back().skimmer = SkimmerOf(channel, number);
      ++number;
    }
  }
  return slices;
}

}  // namespace

// From its offer until its reply, or until its channel closes and so cancels it.
class Worker::Job final : public table::Outlet {
 public:
  enum class State : std::uint8_t { kQueued, kRefused, kRunning, kFinished };

  Job(Worker& worker, rpc::Channel& channel, schedule::Share share, bool takes_patches)
      : worker_(worker),
        channel_(channel),
        ticket_(++worker.last_ticket_),
        merge_(share == schedule::Share::kMerge),
        takes_patches_(takes_patches),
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

  // Nothing waits for the last writes: the slot is free while the host syncs them.
  Task<Result<>> Write(table::Piece piece) override {
    if (writes_.size() == kWritesAhead) {
      NEAP_CO_TRY(co_await writes_.front());
      writes_.pop_front();
    }
    worker_.stats_.output_bytes += piece.size_bytes;
    if (auto* patch = std::get_if<table::Patch>(&piece.content)) {
      writes_.push_back(channel_.Call(
          WritePatch{std::move(*patch), piece.end, std::move(piece.holes)}, kHostLimit));
    } else {
      const WriteOutput write{{std::get<Bytes>(piece.content), piece.end}};
      writes_.push_back(channel_.Call(write, kHostLimit));
    }
    co_return {};
  }

  [[nodiscard]] bool takes_patches() const override { return takes_patches_; }

 private:
  // The reply matters only to the watchdog, as bytes that arrive.
  void SendPing() { std::ignore = channel_.Call(Ping{}, kPulse); }

  Worker& worker_;
  rpc::Channel& channel_;
  schedule::Ticket ticket_;
  bool merge_;
  bool takes_patches_;
  std::uint64_t input_bytes_ = 0;
  State state_ = State::kQueued;
  Signal decided_;
  std::deque<Task<Result<rpc::Done>>> writes_;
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
  Job job(*this, channel, offer.claim.share, takes_patches);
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
  const Result<> done =
      co_await table::Compact(runtime_, offer.plan, InputsOf(channel, offer, takes_patches), job);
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
