#include "archive/source.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace neap::archive {
namespace {

// The rest of a number tell it from other sources.
constexpr int kMomentBits = 52;

std::uint64_t MaskOf(DbId db) { return Checksum("archive" + Encode(db)); }

}  // namespace

std::uint64_t SourceNumber(DbId db, Instant moment) {
  return MaskOf(db) ^ static_cast<std::uint64_t>(moment.time_since_epoch().count());
}

std::optional<Instant> MomentIn(std::uint64_t source_number, DbId db) {
  const std::uint64_t moment = source_number ^ MaskOf(db);
  if (moment >> kMomentBits != 0) return std::nullopt;
  return Instant(Duration(static_cast<std::int64_t>(moment)));
}

}  // namespace neap::archive
