#include "replication/parts.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::replication {
namespace {

// One part goes in each of these, without waiting for the last, so that distance slows it little.
constexpr Duration kPartTime = 1ms;
// But only so much is on its way. More would queue in a slow disk's log, ahead of the neighbours'
// writes, and for so long that the disk would pass for stalled.
constexpr std::size_t kPiecesOnTheirWay = 16;
constexpr std::size_t kLonePiecesOnTheirWay = 128;
// So the largest transaction takes half a second, on disks that keep up.
constexpr std::size_t kMostParts = 512;
// A loop whose turns are long makes up for this many.
constexpr int kMostPartsAtOnce = 8;
constexpr std::size_t kPiecesInLonePart = 16;

}  // namespace

std::size_t Cutter::PartBytes(std::size_t size_bytes) const {
  const std::size_t usual = crowded_ ? piece_bytes_ : kPiecesInLonePart * piece_bytes_;
  return size_bytes <= 2 * usual ? size_bytes : std::max(usual, size_bytes / kMostParts);
}

bool Cutter::HasNext(const History& history, LogIndex stored, LogIndex released) const {
  if (released == history.last().index) return false;
  if (history.at(released + 1).part == Part::kWhole) return true;
  std::size_t bytes = 0;
  for (LogIndex index = std::max(stored, history.committed()) + 1; index <= released; ++index) {
    if (history.at(index).part != Part::kWhole) bytes += history.at(index).body.size();
  }
  return bytes < (crowded_ ? kPiecesOnTheirWay : kLonePiecesOnTheirWay) * piece_bytes_;
}

LogIndex Cutter::Release(const History& history, LogIndex stored, LogIndex released, Uptime now) {
  if (!crowded_) next_part_ = now;
  // Time is made up only within one transaction.
  if (released <= history.base() || history.at(released).part != Part::kLeading) {
    next_part_ = std::max(next_part_, now);
  }
  next_part_ = std::max(next_part_, now - (kMostPartsAtOnce * kPartTime));
  for (; HasNext(history, stored, released); ++released) {
    if (history.at(released + 1).part == Part::kWhole) continue;
    if (next_part_ > now) break;
    next_part_ += kPartTime;
  }
  return released;
}

Duration Cutter::Pause(Uptime now) const {
  return crowded_ ? std::max(next_part_ - now, Duration::zero()) : Duration::zero();
}

std::optional<Bytes> Joiner::Add(const Entry& entry) {
  if (entry.part == Part::kWhole) {
    if (!parts_.empty()) Rare<"replication: a transaction's parts were left unfinished">();
    parts_.clear();
    if (!entry.has_writes()) return std::nullopt;
    return entry.body;
  }
  parts_.push_back(entry.body);
  if (entry.part == Part::kLeading) return std::nullopt;

  Rare<"replication: a transaction's parts were joined">();
  std::size_t size_bytes = 0;
  for (const Bytes& part : parts_) size_bytes += part.size();
  std::string writes;
  writes.reserve(size_bytes);
  for (const Bytes& part : parts_) writes += part.view();
  parts_.clear();
  return Bytes(std::move(writes));
}

}  // namespace neap::replication
