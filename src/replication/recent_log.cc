#include "replication/recent_log.h"

#include <algorithm>

#include "base/check.h"

namespace neap::replication {
namespace {

constexpr std::size_t kMostEpochs = 16;

// Zero if it has none up to there.
LogIndex LastWriteIn(const History& history, LogIndex through) {
  for (; through > history.base(); --through) {
    if (history.at(through).has_writes()) return through;
  }
  return 0;
}

}  // namespace

void RecentLog::OnReplaced() {
  while (!kept_.empty()) LetOldestGo();
  lost_through_ = flushed_before_kept_ = history_.manifest().flushed_index;
  epoch_ends_.clear();
  for (const Position& end : history_.ToOutline().epoch_ends) {
    OnCommitted({end.epoch, std::min(end.index, history_.committed())});
    if (end.index >= history_.committed()) break;
  }
}

void RecentLog::BeginEpoch() {
  if (epoch_ends_.size() == kMostEpochs) epoch_ends_.erase(epoch_ends_.begin());
  epoch_ends_.emplace_back();
}

void RecentLog::OnFlush(LogIndex through, std::optional<Uptime> now) {
  const LogIndex last_write = LastWriteIn(history_, std::min(through, history_.last().index));
  if (last_write == 0) return;
  if (now) {
    const Instant oldest = history_.OldestWriteAfter(history_.base()).value_or(Instant{});
    Entries entries = history_.entries();
    entries.Truncate(last_write - history_.base());
    return kept_.push_back(
        {std::move(entries), history_.base(), last_write, through, oldest, *now});
  }
  while (!kept_.empty()) LetOldestGo();
  lost_through_ = last_write;
}

bool RecentLog::Has(Position position) const {
  const auto covers = [position](const Position& end) {
    return end.epoch == position.epoch && end.index >= position.index;
  };
  return std::ranges::any_of(epoch_ends_, covers) ||
         std::ranges::any_of(history_.ToOutline().epoch_ends, covers);
}

LogIndex RecentLog::LastWrite() const {
  return std::max({LastWriteIn(history_, history_.last().index), lost_through_,
                   kept_.empty() ? 0 : kept_.back().last_write});
}

LogIndex RecentLog::FlushedBy(LogIndex index) const {
  LogIndex greatest = 0;
  const auto consider = [&](LogIndex flushed) {
    if (flushed <= index) greatest = std::max(greatest, flushed);
  };
  consider(flushed_before_kept_);
  for (const Kept& kept : kept_) consider(kept.flushed);
  consider(history_.manifest().flushed_index);
  return greatest;
}

LogIndex RecentLog::Read(LogIndex after, LogIndex through, std::size_t limit_bytes,
                         std::vector<LoggedWrite>& writes) const {
  NEAP_CHECK(Reaches(after) && after <= through && through <= history_.last().index);
  std::size_t bytes = 0;
  const auto take = [&](const Entries& entries, LogIndex base, LogIndex last) {
    for (LogIndex index = std::max(after, base) + 1; index <= std::min(last, through); ++index) {
      const Entry& entry = entries[index - base - 1];
      if (!entry.has_writes()) continue;
      if (bytes >= limit_bytes) return false;
      bytes += MemoryBytes(entry);
      writes.push_back({after = index, entry});
      writes.back().entry.result = {};  // It has what the entry removed, and no restore needs it.
    }
    return true;
  };
  for (const Kept& kept : kept_) {
    if (!take(kept.entries, kept.base, kept.last_write)) return after;
  }
  return take(history_.entries(), history_.base(), through) ? through : after;
}

std::size_t RecentLog::memory_bytes() const {
  std::size_t bytes = 0;
  for (const Kept& kept : kept_) bytes += kept.entries.memory_bytes();
  return bytes;
}

std::size_t RecentLog::BytesAfter(LogIndex index) const {
  const auto after = [index](const Entries& entries, LogIndex base) {
    return entries.BytesFrom(std::clamp<LogIndex>(index, base, base + entries.size()) - base);
  };
  std::size_t bytes = after(history_.entries(), history_.base());
  for (const Kept& kept : kept_) bytes += after(kept.entries, kept.base);
  return bytes;
}

void RecentLog::LetGoThrough(LogIndex index) {
  while (!kept_.empty() && kept_.front().last_write <= index) LetOldestGo();
  if (kept_.empty() || index <= kept_.front().base) return;
  Kept& oldest = kept_.front();
  reclaimer_.Free(oldest.entries.DropFront(index - oldest.base));
  oldest.base = index;
  lost_through_ = std::max(lost_through_, index);
}

void RecentLog::LetOldestGo() {
  Kept& oldest = kept_.front();
  lost_through_ = std::max(lost_through_, oldest.last_write);
  flushed_before_kept_ = oldest.flushed;
  reclaimer_.Free(oldest.entries.DropFront(oldest.entries.size()));
  kept_.erase(kept_.begin());
}

}  // namespace neap::replication
