// Reading the log back while it runs. All that it stands for is in memory too, so whatever is
// wrong on disk is mended from there, before a restart would need it.
#include <spdlog/spdlog.h>

#include <map>

#include "base/rare.h"
#include "log/log.h"

namespace neap::log {
namespace {

// 128 MiB a second.
constexpr std::size_t kPieceBytes = 256 * kKiB;
constexpr Duration kPausePerPiece = 2ms;

// Returns what `parse` makes of the file, which it is given on another thread.
template <class Parse>
auto ReadBack(Context& context, std::string path, Parse parse)
    -> Task<std::invoke_result_t<Parse, Bytes>> {
  io::Runtime& runtime = context.runtime;
  const Semaphore::Permit permit = co_await context.files.Acquire();
  NEAP_CO_LET(const std::shared_ptr<io::File> file, co_await context.disk.Open(path));
  std::vector<Bytes> pieces;
  for (;; co_await io::Sleep(runtime, kPausePerPiece)) {
    NEAP_CO_LET(Bytes piece,
                co_await file->Read(pieces.size() * kPieceBytes, kPieceBytes, io::Lane::kDevice));
    if (pieces.emplace_back(std::move(piece)).size() < kPieceBytes) break;
  }
  auto parsed = co_await io::Offload(runtime, [pieces = std::move(pieces), parse]() mutable {
    std::string whole;
    whole.reserve(pieces.size() * kPieceBytes);
    for (const Bytes& piece : std::exchange(pieces, {})) whole += piece.view();
    return parse(Bytes(std::move(whole)));
  });
  if (parsed) co_return parsed;
  co_return Fail(ErrorKind::kDamaged, "{} is damaged: {}", path, parsed.error().message);
}

struct Readable {
  Lsn next = 0;                 // The first record that it lacks.
  std::map<DbId, Lsn> spoiled;  // Each database's last record whose bytes are not intact.
};

Result<Readable> FindReadable(Lsn from, Bytes segment) {
  NEAP_LET(const SegmentContents contents, ParseSegment(std::move(segment)));
  Readable readable{from};
  for (const Batch& batch : contents.batches) {
    Lsn lsn = batch.first_lsn;
    for (const Record& record : batch.records) {
      if (!record.intact && !record.wiped_before) readable.spoiled[record.db] = lsn;
      ++lsn;
    }
    if (batch.first_lsn <= readable.next) readable.next = std::max(readable.next, lsn);
  }
  return readable;
}

Failure Damaged(Lsn lsn) {
  return Fail(ErrorKind::kDamaged, "record {} of the log is damaged", lsn);
}

// One that a checkpoint stands for may have been wiped, and is not needed.
bool Needs(const Database* database, std::uint64_t segment, Lsn lsn) {
  return database != nullptr && database->checkpointed < lsn &&
         std::ranges::count(database->stretches(), segment, &Database::Stretch::segment) > 0;
}

}  // namespace

Task<Result<>> Log::VerifyCheckpoint(DbId db) {
  const auto expected = [&]() -> std::optional<Lsn> {
    const auto found = context_.databases.find(db);
    return found == context_.databases.end() ? std::nullopt : found->second.checkpointed;
  };
  const std::optional<Lsn> last = expected();
  if (!last) co_return {};
  const auto check = [db, last](const Bytes& file) -> Result<> {
    NEAP_LET(const Checkpoint checkpoint, ParseCheckpoint(file, db));
    if (checkpoint.last < *last) return Fail(ErrorKind::kDamaged, "it has gone back in time");
    return {};
  };
  Result<> verified = co_await ReadBack(context_, CheckpointPath(db), check);
  if (!expected()) co_return {};  // It was erased meanwhile.
  co_return co_await MendAfter(std::move(verified));
}

Task<Result<>> Log::VerifySegments() {
  const Semaphore::Permit permit = co_await verifying_.Acquire();
  co_return co_await MendAfter(co_await ReadBackSegments());
}

Task<Result<>> Log::ReadBackSegments() {
  NEAP_CO_LET(const bool intact, co_await Intact());
  if (!intact) co_return Fail(ErrorKind::kDamaged, "some of the log's files are missing");
  const Span& span = context_.segments.span();
  const Lsn end = durable() + 1;
  const std::uint64_t last_segment = span.last_segment;
  Lsn next = span.first_lsn;
  for (std::uint64_t number = span.first_segment; number <= last_segment; ++number) {
    const Result<Readable> readable =
        co_await ReadBack(context_, SegmentPath(number), std::bind_front(FindReadable, next));
    next = std::max(next, span.first_lsn);
    if (number < span.first_segment) continue;  // It was freed meanwhile.
    NEAP_CO_TRY(readable);
    next = std::max(next, readable->next);
    // A torn write is no damage, and is on its way out.
    if (context_.has_stray_bytes) continue;
    for (const auto& [db, lsn] : readable->spoiled) {
      if (lsn < end && Needs(context_.Find(db), number, lsn)) co_return Damaged(lsn);
    }
  }
  if (next < end) co_return Damaged(next);
  co_return {};
}

Task<Result<>> Log::MendAfter(Result<> verified) {
  if (verified) co_return {};
  spdlog::error("{}; writing the log anew", verified.error().message);
  std::ignore = co_await Mend();  // The round goes on by itself, and freeing() tells how.
  co_return verified;
}

Task<Result<bool>> Log::Intact() {
  if (const Result<> freed = freeing(); !freed && freed.error().kind == ErrorKind::kNotFound)
    co_return false;
  co_return co_await context_.segments.Intact();
}

Task<Result<>> Log::Mend() {
  Rare<"log: mended from memory">();
  NEAP_CO_TRY(co_await context_.disk.CreateFolder(kLogFolder));
  NEAP_CO_TRY(co_await context_.disk.CreateFolder(kCheckpointFolder));
  rounds_.DistrustEverything();
  scouring_.OnMended();
  co_return co_await rounds_.Await();
}

}  // namespace neap::log
