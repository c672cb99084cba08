#include "pool/attempt.h"

#include <algorithm>
#include <utility>

#include "base/pages.h"
#include "base/rare.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// A window runs on to the end of a section, and should still fit a huge page.
constexpr std::size_t kLargestPieceBytes = kHugePageBytes - (320 * kKiB);
// The watchdog is what limits a job.
constexpr Duration kForever = std::chrono::years(1);

// Runs pile up behind a merge, until they slow their tenant's writes.
constexpr Duration kLongestMerge = 30s;

// The disk is stuck if the worker waits for it through this many pulses, and no piece is done.
constexpr int kStuckPulses = 60;

// The time that a job has spent waiting to start comes off the time that it may be paced for.
Duration TimeToBuild(const Job& job, Uptime now) {
  const files::Unhurried unhurried(job.claim.interval);
  Duration within = unhurried.build;
  if (job.claim.share == schedule::Share::kMerge) within = std::min(within, kLongestMerge);
  if (job.behind) within = std::clamp(*job.behind + unhurried.copy - now, Duration{}, within);
  return within;
}

files::Terms TermsOf(const Job& job, Uptime now) {
  return {files::Purpose::kJob, TimeToBuild(job, now), job.InputBytes(), job.InputBytes(),
          job.claim.tenant};
}

Task<Result<>> Enclose(table::Source& source, Offer::File& file) {
  file.bytes = source.ReadCached(0, file.size_bytes);
  if (!file.bytes) {
    NEAP_CO_LET(file.bytes, co_await source.Read(0, file.size_bytes, io::Lane::kBulk));
  }
  co_return {};
}

template <class T>
Task<Result<T>> Ready(Result<T> result) {
  co_return result;
}

template <class T>
Task<T> Timed(std::shared_ptr<Progress> progress, Task<T> answer) {
  const Stopwatch::Lap lap = progress->held.Start();
  co_return co_await answer;
}

}  // namespace

Task<Result<Offer>> MakeOffer(const Job& job, bool enclose) {
  const bool small = job.InputBytes() <= kSmallJobBytes;
  Offer offer{.claim = job.claim, .plan = job.plan, .reason = job.reason};
  for (const auto& inputs : job.slices) {
    auto& files = offer.slices.emplace_back();
    for (const Input& input : inputs) {
      files.push_back({input.source->size_bytes(), input.checksum});
      if (enclose && small) {
        NEAP_CO_TRY(co_await Enclose(*input.source, files.back()));
      }
    }
  }
  co_return offer;
}

Line::Line(io::Runtime& runtime, io::Network& network, Address address)
    : worker(std::move(address)),
      channel(std::make_shared<rpc::Channel>(runtime, network.Dial(worker, io::Audience::kMembers),
                                             &handlers)) {
  const auto tell = [this](rpc::Channel&, auto message) {
    if (attempt != nullptr) attempt->On(message);
  };
  const auto ask = [this]<class Message>(rpc::Channel&, Message message) {
    if (attempt != nullptr) return Timed(attempt->progress_, attempt->On(std::move(message)));
    return Ready<typename Message::Reply>(Fail(ErrorKind::kInvalid, "the job is over"));
  };
  handlers.On<Started>(tell);
  handlers.On<InputDamaged>(tell);
  handlers.On<ReadInput>(ask);
  handlers.On<SkimInput>(ask);
  handlers.On<WritePiece>(ask);
  handlers.On<Ping>(ask);
}

Attempt::Attempt(io::Runtime& runtime, files::FileStore& store, Line& line, const Job& job)
    : runtime_(runtime),
      line_(line),
      job_(job),
      progress_(std::make_shared<Progress>(runtime)),
      errand_(store.errands().Begin(TermsOf(job, runtime.Now()))),
      inputs_(runtime, job, errand_),
      output_(runtime, store, inputs_, job, errand_, line.worker) {
  line_.attempt = this;
}

Task<Result<Outcome>> Attempt::Run(Offer offer) {
  NEAP_CO_TRY(co_await errand_->Reserve());
  const Result<Offer::Reply> reply = co_await WhenEither(Call(std::move(offer)), AwaitStall());
  if (inputs_.error()) co_return Failure(*inputs_.error());
  if (!reply) {
    Rare<"pool: a worker failed a job">();
    NEAP_CO_TRY(output_.health());
    const bool wrong = reply.error().kind == ErrorKind::kInvalid;
    co_return Fail(wrong ? ErrorKind::kInvalid : ErrorKind::kUnavailable, "worker {}: {}",
                   line_.worker, reply.error().message);
  }
  NEAP_CO_LET(std::vector<Output> outputs, co_await output_.Finish());
  co_return Outcome{reply->refused, reply->load,      std::move(outputs),
                    nullptr,        reply->occupancy, reply->bytes_per_s};
}

void Attempt::On(Started /*message*/) {
  progress_->admitted = true;
  progress_->started = runtime_.Now();
  errand_->Restart();
  errand_->Hasten(TimeToBuild(job_, runtime_.Now()));
  progress_->changed.NotifyAll();
}

Task<Result<Pong>> Attempt::On(Ping ping) {
  progress_->admitted = true;
  progress_->taken_bytes = ping.taken_bytes;
  progress_->changed.NotifyAll();
  return Ready<Pong>(Pong{progress_->held.total()});
}

Task<Result<Bytes>> Attempt::On(ReadInput read) {
  return Own(inputs_.Serve({read.input, read.offset, read.size_bytes}));
}

Task<Result<Bytes>> Attempt::On(SkimInput skim) {
  return Own(inputs_.Skim(skim.input, std::move(skim.stride)));
}

Task<Result<table::SymbolSet>> Attempt::On(WritePiece write) {
  return output_.Write(std::move(write.piece));
}

Task<Result<Offer::Reply>> Attempt::Call(Offer offer) {
  const Watchdog watchdog(runtime_, *line_.channel, kOfferPulses, nullptr);
  offer.plan.format = runtime_.format();
  const auto pieces = [this](std::size_t count) {
    return std::clamp(count * errand_->piece_bytes(), table::Plan::kLeastPieceBytes,
                      kLargestPieceBytes);
  };
  // The host reads and writes in turns of its own, but its loop takes a message in one go.
  offer.plan.piece_bytes = pieces(16);
  offer.plan.message_bytes = pieces(2);
  co_return co_await line_.channel->Call(offer, kForever);
}

// It counts pulses rather than time, so that a pause of this process is not blamed on its disk.
Task<Result<Offer::Reply>> Attempt::AwaitStall() {
  for (int still = 0; still < kStuckPulses;) {
    const std::uint64_t turns = errand_->turns();
    co_await io::Sleep(runtime_, kPulse);
    still = progress_->held.running() && errand_->turns() == turns ? still + 1 : 0;
  }
  co_return Fail(ErrorKind::kUnavailable, "it has waited {} s for this host's disk",
                 kStuckPulses * kPulse / 1s);
}

Task<Result<Bytes>> Attempt::Own(Task<Result<Bytes>> read) {
  const Promise<Result<Bytes>> bytes;
  scope_.Spawn(Fulfil(std::move(read), bytes));
  return bytes.Get();
}

}  // namespace neap::pool
