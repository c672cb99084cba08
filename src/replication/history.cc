#include "replication/history.h"

#include <algorithm>
#include <boost/range/irange.hpp>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "engine/writes.h"

namespace neap::replication {
namespace {

// Whether the engine could take it in, as the entry after `last`.
Result<> CheckBody(const Entry& entry, LogIndex last, std::size_t families) {
  // Parts are checked when they are joined.
  if (entry.part != Part::kWhole) {
    if (entry.part <= Part::kLast && entry.has_writes()) return {};
    return Fail(ErrorKind::kInvalid, "it has a part that is not of any writes");
  }
  if (!entry.is_edit) return engine::CheckWrites(entry.body.view(), families);
  const Result<engine::Edit> edit = Decode<engine::Edit>(entry.body);
  if (!edit) return Fail(ErrorKind::kInvalid, "it has an edit that does not decode");
  return engine::CheckEdit(*edit, families, last);
}

// Whether the entries may follow one at `last`, logged at `time`.
Result<> CheckEntries(Position last, Instant time, const std::vector<Entry>& entries,
                      const catalog::Database& record) {
  for (const Entry& entry : entries) {
    if (entry.epoch < last.epoch || entry.time < std::exchange(time, entry.time)) {
      return Fail(ErrorKind::kInvalid, "its entries are out of order");
    }
    NEAP_TRY(CheckBody(entry, last.index, record.settings.all_families()));
    last = {entry.epoch, last.index + 1};
  }
  if (last.epoch > record.config.epoch) {
    return Fail(ErrorKind::kInvalid, "it runs past its primary's epoch");
  }
  return {};
}

}  // namespace

History::History(Snapshot snapshot)
    : manifest_(std::move(snapshot.manifest)),
      base_(snapshot.base),
      base_time_(snapshot.base_time),
      committed_(snapshot.committed) {
  for (Entry& entry : snapshot.entries) Append(std::move(entry));
  NEAP_CHECK(base() <= committed_ && committed_ <= last().index);
}

Position History::last() const {
  return entries_.empty() ? base_ : Position{entries_.back().epoch, base() + entries_.size()};
}

Instant History::time() const { return entries_.empty() ? base_time_ : entries_.back().time; }

const Entry& History::at(LogIndex index) const {
  NEAP_CHECK(base() < index);
  return entries_[index - base() - 1];
}

std::vector<Entry> History::After(LogIndex index, std::size_t limit_bytes, LogIndex through) const {
  through = std::min<LogIndex>(through, base() + entries_.size());
  std::vector<Entry> entries;
  if (index < through) entries.reserve(std::min<LogIndex>(through - index, Entries::kChunkEntries));
  for (std::size_t bytes = 0; index < through && bytes < limit_bytes;) {
    bytes += MemoryBytes(entries.emplace_back(at(++index)));
  }
  return entries;
}

std::optional<Instant> History::OldestWriteAfter(LogIndex index) const {
  while (++index <= base() + entries_.size()) {
    if (const Entry& entry = at(index); entry.has_writes()) return entry.time;
  }
  return std::nullopt;
}

Result<> History::CheckFit(LogIndex index, const std::vector<Entry>& entries,
                           const catalog::Database& record) const {
  if (index < committed_ || index > last().index) {
    return Fail(ErrorKind::kInvalid, "it follows entry {}, but {} are committed and {} logged",
                index, committed_, last().index);
  }
  return index == base() ? CheckEntries(base_, base_time_, entries, record)
                         : CheckEntries({at(index).epoch, index}, at(index).time, entries, record);
}

void History::Append(Entry entry) {
  NEAP_CHECK(entry.epoch >= last().epoch && entry.time >= time());
  entries_.Append(std::move(entry));
}

void History::TruncateAfter(LogIndex index) {
  NEAP_CHECK(index >= committed_);
  entries_.Truncate(index - base());
}

Entries::Dropped History::Commit(LogIndex index, const Applied& applied) {
  while (committed_ < index) {
    const Entry& entry = at(++committed_);
    if (!entry.is_edit) continue;
    const engine::Edit edit = EditOf(entry);
    const std::vector<FileId> dropped = engine::Apply(manifest_, edit);
    if (applied) applied(edit, dropped);
  }
  LogIndex covered = std::clamp(manifest_.flushed_index, base(), committed_);
  while (covered < committed_ && !at(covered + 1).has_writes()) ++covered;
  if (covered == base()) return {};
  const Entry& newest = at(covered);
  base_time_ = newest.time;
  return entries_.DropFront(covered - std::exchange(base_, {newest.epoch, covered}).index);
}

Snapshot History::ToSnapshot() const {
  return {manifest_, base_, base_time_, committed_, After(base())};
}

Outline History::ToOutline() const {
  Outline outline{{base_}, committed_};
  for (LogIndex end = base(); end < last().index;) {
    const std::uint64_t epoch = at(end + 1).epoch;
    const auto rest = boost::irange(end + 1, last().index + 1);
    end += std::partition_point(rest.begin(), rest.end(),
                                [&](LogIndex index) { return at(index).epoch == epoch; }) -
           rest.begin();
    if (outline.epoch_ends.back().epoch == epoch) outline.epoch_ends.pop_back();
    outline.epoch_ends.push_back({epoch, end});
  }
  return outline;
}

std::optional<LogIndex> History::Match(const Outline& other) const {
  // An epoch has one primary, so two logs agree on it for as far as both have it.
  std::optional<LogIndex> match;
  for (const Position& ours : ToOutline().epoch_ends) {
    const auto theirs = std::ranges::find(other.epoch_ends, ours.epoch, &Position::epoch);
    if (theirs != other.epoch_ends.end()) match = std::min(ours.index, theirs->index);
  }
  if (match && *match >= base() && *match >= other.committed) return match;
  return std::nullopt;
}

Result<> CheckSnapshot(const Snapshot& snapshot, const catalog::Database& record) {
  const LogIndex base = snapshot.base.index;
  if (base > kMaxIndex || snapshot.committed < base ||
      snapshot.committed > base + snapshot.entries.size()) {
    return Fail(ErrorKind::kInvalid, "it commits entry {}, which it lacks", snapshot.committed);
  }
  NEAP_TRY(
      engine::CheckManifest(snapshot.manifest, record.settings.all_families(), snapshot.committed));
  return CheckEntries(snapshot.base, snapshot.base_time, snapshot.entries, record);
}

engine::Edit EditOf(const Entry& entry) {
  Result<engine::Edit> edit = Decode<engine::Edit>(entry.body);
  NEAP_CHECK(entry.is_edit && edit.has_value());
  return std::move(*edit);
}

}  // namespace neap::replication
