#include "archive/newest.h"

#include "archive/chain.h"

namespace neap::archive {
namespace {

constexpr std::string_view kPrefix = "newest-";

// It goes by the first word of the object's name.
std::string NoteOf(std::string_view object) {
  return fmt::format("{}{}", kPrefix, object.substr(0, object.find('-')));
}

// What the notes name, as if it were a listing.
Task<Result<Contents>> ReadNotes(const Vault& vault, DbId db, const Contents& listed) {
  std::vector<io::ObjectStore::Object> named;
  for (const std::string& note : listed.drop_notes) {
    if (!IsNoteOfNewest(note)) continue;
    const Result<Bytes> name = co_await vault.Get(db, note);
    if (!name && name.error().kind != ErrorKind::kDamaged) co_return Failure(name.error());
    if (name) named.push_back({std::string(name->view())});
  }
  co_return Parse(named);
}

// It may have been stored since the listing.
Result<> Missing(Result<> read, const std::string& object, const Routes& routes,
                 const std::string& url) {
  if (read || read.error().kind != ErrorKind::kDamaged) return read;
  return Fail(ErrorKind::kDamaged,
              "the newest object of '{}', {}, is missing from {}. What is left leads up to {}",
              routes.record.name, object, url, FormatMoment(routes.moment));
}

}  // namespace

bool IsNoteOfNewest(std::string_view name) {
  return name == NoteOf("snapshot") || name == NoteOf("log") || name == NoteOf("mark");
}

Task<Result<>> NoteNewest(const Vault& vault, DbId db, std::string object) {
  const auto name = [&]() -> Task<Result<Bytes>> { co_return Bytes(std::string(object)); };
  co_return co_await vault.Put(db, NoteOf(object), name);
}

Task<Result<>> CheckNewestIsThere(const Vault& vault, const Routes& routes,
                                  std::optional<Instant> at) {
  if (at && !routes.short_of_it) co_return {};
  const DbId db = routes.partitions.front().db;
  NEAP_CO_LET(const Contents listed, co_await vault.List(db));
  if (listed.snapshots.empty()) co_return {};
  NEAP_CO_LET(const Contents noted, co_await ReadNotes(vault, db, listed));
  const SnapshotName& base = listed.snapshots.back();
  const auto ignore = [](const auto&) {};

  for (const MarkName& mark : noted.marks) {
    // All marks of an earlier series may have been erased.
    if (mark.stamp.series < base.stamp.series || mark.moment <= routes.moment ||
        mark.moment > at.value_or(Instant::max()))
      continue;
    NEAP_CO_TRY(Missing((co_await vault.GetMark(db, mark)).map(ignore), ToString(mark), routes,
                        vault.UrlOf(db)));
  }
  // A mark names what it needs of each partition.
  if (routes.marked) co_return {};

  const std::vector<SegmentName> log = LogAfter(listed, base);
  const replication::Position end = log.empty() ? base.stamp.position : log.back().end;
  std::vector<std::string> later;
  for (const SnapshotName& one : noted.snapshots) {
    if (one.stamp.position > end) later.push_back(ToString(one));
  }
  for (const SegmentName& one : noted.segments) {
    if (one.end > end) later.push_back(ToString(one));
  }
  for (const std::string& name : later)
    NEAP_CO_TRY(Missing((co_await vault.Get(db, name)).map(ignore), name, routes, vault.UrlOf(db)));
  co_return {};
}

}  // namespace neap::archive
