#include "archive/replay.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "engine/memtable.h"
#include "engine/writes.h"
#include "replication/parts.h"

namespace neap::archive {
namespace {

constexpr std::size_t kBytesAtOnce = 256 * kKiB;  // In one turn of the loop.

class Replayer final : engine::Journal {
 public:
  Replayer(engine::Shared& shared, DbId db, const engine::Settings& settings,
           replication::Image& image)
      : shared_(shared),
        families_(settings.all_families()),
        image_(image),
        last_(image.manifest.flushed_index),
        engine_(shared, db, settings, image.manifest, *this) {
    engine_.StartFlushing();
  }

  Task<Result<engine::Snapshot>> Run(Log log) {
    replication::Joiner joiner;
    std::uint64_t epoch = 0;
    bool importing = false;
    for (std::size_t number = 0; number < log.segments; ++number) {
      NEAP_CO_LET(Segment segment, co_await log.read(number));
      for (const auto& [index, entry] : segment.writes) {
        // Parts that an epoch left unfinished never took effect.
        if (std::exchange(epoch, entry.epoch) != entry.epoch) joiner = {};
        if (std::optional<Bytes> writes = joiner.Add(entry)) {
          if (entry.part != replication::Part::kWhole) co_await Breathe(writes->size());
          pending_bytes_ += writes->size();
          pending_.push_back({index, entry.time, *std::move(writes)});
        }
      }
      times_ = std::move(segment.times);
      keeps_expired_ =
          std::exchange(importing, segment.record.live_import.has_value()) || importing;
      // A patch may need any write since the original's last flush.
      if (pending_bytes_ >= shared_.memory.limits().flush_bytes / 2) {
        Rare<"archive: a long log was replayed in pieces">();
        NEAP_CO_TRY(co_await Flush(segment.flushed));
      }
    }
    NEAP_CO_TRY(co_await Flush(replication::kMaxIndex));
    co_return co_await engine_.TakeSnapshot();
  }

  [[nodiscard]] const replication::Image& times() const { return times_; }

 private:
  struct Transaction {
    LogIndex index = 0;  // In the original's log.
    Instant time{};
    Bytes writes;
  };

  Task<> Breathe(std::size_t bytes) {
    unrested_bytes_ += bytes + sizeof(Transaction);
    if (unrested_bytes_ < kBytesAtOnce) co_return;
    unrested_bytes_ = 0;
    co_await io::Yield(shared_.runtime);
  }

  Task<Result<>> Flush(LogIndex through) {
    const auto end = std::ranges::find_if(pending_, [&](auto& one) { return one.index > through; });
    if (end == pending_.begin()) co_return {};
    std::vector taken(std::move_iterator(pending_.begin()), std::move_iterator(end));
    pending_.erase(pending_.begin(), end);
    for (const Transaction& each : taken) pending_bytes_ -= each.writes.size();
    const std::size_t count = taken.size();
    const Instant newest = taken.back().time;
    const std::shared_ptr<engine::Memtable> memtable = engine_.NewMemtable();
    auto build = [memtable, all = std::move(taken), index = last_,
                  families = families_]() mutable -> Result<> {
      for (Transaction& each : all) {
        NEAP_TRY(engine::CheckWrites(each.writes.view(), families));
        memtable->Add(++index, each.time, std::move(each.writes));
      }
      if (memtable->misfits() == 0) return {};
      return Fail(ErrorKind::kDamaged, "the archived log changes a value that it lacks");
    };
    NEAP_CO_TRY(co_await io::Offload(shared_.runtime, std::move(build)));
    last_ += count;
    image_.time = std::max(image_.time, newest);
    engine_.Adopt(std::move(*memtable));
    co_return co_await engine_.Flush();
  }

  // For the engine.
  [[nodiscard]] Instant Now() override { return image_.time; }
  [[nodiscard]] Instant KeyTime(Instant time) const override {
    return time -
           std::max(times_.manifest.schedule.setback, image_.manifest.schedule.setback).offset;
  }
  [[nodiscard]] bool KeepsExpired() const override { return keeps_expired_; }
  [[nodiscard]] Instant logged_time() const override { return image_.time; }
  [[nodiscard]] engine::Mark last() const override { return {0, last_}; }
  [[nodiscard]] LogIndex committed() const override { return last_; }
  LogIndex Append(Bytes writes) override {
    NEAP_CHECK(writes.empty());
    return last_;
  }
  Task<> Ship(std::vector<FileInfo> /*files*/) override { co_return; }
  Task<Result<>> Commit(engine::Edit edit) override {
    engine::Apply(image_.manifest, edit);
    engine_.OnEdit(edit);
    co_return {};
  }

  engine::Shared& shared_;
  std::size_t families_;
  replication::Image& image_;
  replication::Image times_;  // Of the last segment.
  bool keeps_expired_ = false;
  LogIndex last_;
  std::vector<Transaction> pending_;
  std::size_t pending_bytes_ = 0;
  std::size_t unrested_bytes_ = 0;
  engine::Engine engine_;
};

}  // namespace

Task<Result<>> Replay(engine::Shared& shared, DbId db, engine::Settings settings, Log log,
                      replication::Image& image, std::vector<files::FileRef>& files) {
  if (log.segments == 0) co_return {};
  NEAP_CO_TRY(
      engine::CheckManifest(image.manifest, settings.all_families(), replication::kMaxIndex));
  engine::Snapshot replayed;
  replication::Image times;
  {
    Replayer replayer(shared, db, settings, image);
    NEAP_CO_LET(replayed, co_await replayer.Run(std::move(log)));
    times = replayer.times();
  }
  files = std::move(replayed.files);
  image.manifest = std::move(replayed.manifest);
  image.manifest.schedule.setback = times.manifest.schedule.setback;
  image.manifest.clock = times.manifest.clock;
  image.clock = times.clock;
  co_return {};
}

}  // namespace neap::archive
