// Log::Open: replays checkpoints and segments, and finds out what is missing from them.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <span>

#include "base/rare.h"
#include "files/common.h"
#include "log/bar.h"
#include "log/log.h"

namespace neap::log {
namespace {

constexpr std::size_t kReadsAtOnce = 32;
// Most checkpoints are this small, and are read several at a time.
constexpr std::uint64_t kSmallBytes = 16 * kKiB;
constexpr std::size_t kSmallPerRead = 32;

// Bounds what is read from disk, so that arithmetic on it cannot overflow.
constexpr Duration kLongest = std::chrono::years(100);

}  // namespace

class Log::Recovery final : BatchVisitor {
 public:
  explicit Recovery(Log& log) : log_(log), context_(log.context_) {}

  Task<Result<>> Run() {
    NEAP_CO_TRY(co_await ReadCheckpoints());
    NEAP_CO_LET(FoundSegments found, co_await ReadSegments(context_.runtime, context_.disk,
                                                           !context_.databases.empty(), *this));
    if (found.next_lsn <= checkpointed_) {
      Rare<"log: checkpoint past the end">();
      spdlog::error("the log is damaged: it ends before record {}", checkpointed_);
      found.lost = true;
      found.next_lsn = checkpointed_ + 1;
      found.last_batch.reset();  // Only the end of the log is written anew.
    }
    if (found.next_lsn > kMaxLsnAtOpen) {
      co_return Fail(ErrorKind::kDamaged, "the log ends at an impossible record, {}",
                     found.next_lsn);
    }
    if (found.has_stray_bytes && !found.lost) Rare<"log: torn tail">();
    context_.has_stray_bytes = found.has_stray_bytes;
    const bool lost_any = found.lost;
    NEAP_CO_TRY(co_await context_.segments.Start(
        std::move(found),
        [this](const Record& record, const Placed& placed) { Place(placed, record); }));
    if (context_.has_stray_bytes) log_.rounds_.Want();
    log_.rounds_.OnGrowth();
    if (!lost_any && broken_.empty()) co_return {};
    ReportLosses(lost_any);
    log_.rounds_.Want(Duration::zero());
    co_return co_await log_.rounds_.RunOne();
  }

 private:
  Task<Result<>> ReadCheckpoints() {
    NEAP_CO_LET(const std::vector<io::FolderEntry> entries,
                co_await files::OpenFolder(context_.disk, kCheckpointFolder));
    std::vector<io::FolderEntry> small;
    std::vector<io::FolderEntry> singly;
    for (const io::FolderEntry& entry : entries) {
      if (!files::ParseName<1>(entry.name)) continue;
      if (OwnerOf(entry) == kBar) {
        barred_ = true;
      } else {
        (entry.size_bytes <= kSmallBytes ? small : singly).push_back(entry);
      }
    }
    const std::size_t reads = (small.size() + kSmallPerRead - 1) / kSmallPerRead;
    NEAP_CO_TRY(co_await ForEach(reads, kReadsAtOnce, [&](std::size_t i) {
      const std::span rest = std::span(small).subspan(i * kSmallPerRead);
      return ReadTogether(rest.first(std::min(rest.size(), kSmallPerRead)), singly);
    }));
    co_return co_await ForEach(singly.size(), kReadsAtOnce,
                               [&](std::size_t i) { return ReadCheckpoint(singly[i]); });
  }

  static DbId OwnerOf(const io::FolderEntry& entry) {
    return DbId{files::ParseName<1>(entry.name)->front()};
  }

  // Any that gives trouble is left to ReadCheckpoint, which tells damage from a passing error.
  Task<Result<>> ReadTogether(std::span<const io::FolderEntry> entries,
                              std::vector<io::FolderEntry>& left) {
    std::vector<std::string> paths;
    for (const io::FolderEntry& entry : entries) paths.push_back(CheckpointPath(OwnerOf(entry)));
    std::vector<Result<std::string>> contents = co_await context_.disk.ReadFiles(std::move(paths));
    for (std::size_t i = 0; i < entries.size(); ++i) {
      const Result<Checkpoint> checkpoint = std::move(contents[i]).and_then([&](std::string bytes) {
        return ParseCheckpoint(Bytes(std::move(bytes)), OwnerOf(entries[i]));
      });
      if (checkpoint) {
        NEAP_CO_TRY(Replay(*checkpoint));
      } else {
        left.push_back(entries[i]);
      }
    }
    co_return {};
  }

  Task<Result<>> ReadCheckpoint(const io::FolderEntry& entry) {
    const DbId db = OwnerOf(entry);
    const std::string path = CheckpointPath(db);
    const Result<Checkpoint> checkpoint =
        (co_await files::ReadWhole(context_.runtime, context_.disk, path, entry.size_bytes))
            .and_then([db](const Bytes& bytes) { return ParseCheckpoint(bytes, db); });
    if (checkpoint) {
      NEAP_CO_TRY(Replay(*checkpoint));
    } else if (checkpoint.error().kind == ErrorKind::kDamaged) {
      Rare<"log: damaged checkpoint">();
      spdlog::error("{} is damaged: {}", path, checkpoint.error().message);
      context_.Track(db).checkpointed = 0;
      damaged_.insert(db);
      broken_.insert(db);
    } else {
      co_return Fail(checkpoint.error().kind, "cannot read {}: {}", path,
                     checkpoint.error().message);
    }
    co_return {};
  }

  Result<> Replay(const Checkpoint& checkpoint) {
    ++context_.read_at_open;
    Database& database = context_.Track(checkpoint.db);
    database.checkpointed = database.last = checkpoint.last;
    database.erased = checkpoint.erased;
    database.OnSummarized(checkpoint.data_from);
    checkpointed_ = std::max(checkpointed_, checkpoint.last);
    if (!checkpoint.erased) return context_.owner.Replay(checkpoint.db, checkpoint.summary);
    Rare<"log: erasure resumed">();
    log_.scouring_.Want(checkpoint.db);
    return {};
  }

  Task<Result<>> OnRead(const FoundSegments& found) override {
    NEAP_CO_TRY(co_await AwaitReplay());
    NEAP_CO_TRY(co_await log_.set_aside_.Open());
    if (found.lost || found.next_lsn <= checkpointed_ || !broken_.empty())
      co_return co_await log_.set_aside_.AddAll();
    // An operator or a crash has left only the bar.
    if (barred_ && !log_.set_aside_.any()) co_return co_await log_.set_aside_.Remove();
    co_return {};
  }

  Task<Result<>> AwaitReplay() override { return context_.owner.AwaitReplay(); }
  void OnSegmentRead() override { ++context_.read_at_open; }

  Result<> Replay(const Batch& batch, std::uint64_t segment) override {
    ++context_.read_at_open;
    const Instant now = context_.runtime.WallTime();
    const Duration age = now - std::clamp(batch.written, now - kLongest, now);
    if (batch.keep_at_most <= kLongest) {
      log_.rounds_.KeepAtMost(context_.runtime.Now() - age,
                              std::max(batch.keep_at_most, Duration::zero()));
    }
    for (std::size_t i = 0; i < batch.records.size(); ++i) {
      NEAP_TRY(Replay(PlaceOf(batch, i, segment), batch.records[i]));
    }
    return {};
  }

  void OnSuperseded(const Batch& batch, std::uint64_t segment) override {
    ++context_.read_at_open;
    for (std::size_t i = 0; i < batch.records.size(); ++i) {
      Place(PlaceOf(batch, i, segment), batch.records[i]);
    }
  }

  [[nodiscard]] bool Lacks(const Batch& batch) const override {
    Lsn lsn = batch.first_lsn - 1;
    return std::ranges::any_of(batch.records, [&](const Record& record) {
      ++lsn;
      if (record.intact || record.wiped_before || damaged_.contains(record.db)) return false;
      const Database* const database = context_.Find(record.db);
      return database == nullptr || database->checkpointed < lsn;
    });
  }

  static Placed PlaceOf(const Batch& batch, std::size_t i, std::uint64_t segment) {
    return {batch.first_lsn + i, segment,
            batch.extents.empty() ? std::nullopt : std::optional(batch.extents[i])};
  }

  // Even one that reads as zeros counts until a note says that they are durable.
  void Place(const Placed& placed, const Record& record) {
    if (!record.wiped_before) context_.Track(record.db).Place(placed, record.data_from);
  }

  Result<> Replay(const Placed& placed, const Record& record) {
    Place(placed, record);
    if (record.wiped_before) return OnWiped(record.db, *record.wiped_before);
    Database& database = context_.Track(record.db);
    if (placed.lsn <= database.last) return {};  // Its checkpoint stands for this one.
    const std::optional<Bytes> bytes = record.intact ? Unpack(record) : std::nullopt;
    if (!bytes || record.previous != database.previous()) broken_.insert(record.db);
    database.last = placed.lsn;
    database.erased = false;
    database.Touch();
    if (!bytes || broken_.contains(record.db)) return {};
    return context_.owner.Replay(record.db, *bytes);
  }

  Result<> OnWiped(DbId db, std::uint64_t before) {
    Database* const database = context_.Find(db);
    if (database == nullptr) return {};
    database->ForgetBefore(before);
    // It was erased, so what looked like damage was not.
    if (!database->checkpointed && database->stretches().empty()) {
      Rare<"log: wiped records skipped">();
      context_.databases.erase(db);
      broken_.erase(db);
    }
    return {};
  }

  void ReportLosses(bool lost_any) {
    for (const DbId db : broken_) {
      Rare<"log: a database lost records">();
      spdlog::error("{} and the log lack some of its records", CheckpointPath(db));
      context_.Track(db).Touch();
      context_.owner.OnLost(db);
    }
    if (!lost_any) return;
    for (auto& [id, database] : context_.databases) database.Touch();
    context_.owner.OnLost(std::nullopt);
  }

  Log& log_;
  Context& context_;
  Lsn checkpointed_ = 0;    // The latest record that any checkpoint stands for.
  std::set<DbId> damaged_;  // Their checkpoints are.
  std::set<DbId> broken_;   // No more of their records can be replayed.
  bool barred_ = false;
};

Task<Result<>> Log::Open() {
  Recovery recovery(*this);
  NEAP_CO_TRY(co_await recovery.Run());
  for (const auto& [id, database] : context_.databases) context_.owner.OnOldestData(id);
  scope_.Spawn(Announce());
  scope_.Spawn(rounds_.Run());
  scope_.Spawn(scouring_.Run());
  co_return {};
}

}  // namespace neap::log
