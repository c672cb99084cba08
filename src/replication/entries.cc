#include "replication/entries.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/check.h"

namespace neap::replication {

std::size_t SumMemoryBytes(std::span<const Entry> entries) {
  return std::transform_reduce(entries.begin(), entries.end(), std::size_t{0}, std::plus(),
                               MemoryBytes);
}

std::size_t MemoryBytes(const Entry& entry) {
  constexpr std::size_t kOverheadBytes = 128;
  return entry.body.size() + entry.result.size() + kOverheadBytes;
}

Entries::Chunk Entries::Seal(std::vector<Entry> entries) {
  const std::size_t memory_bytes = SumMemoryBytes(entries);
  return {std::make_shared<const std::vector<Entry>>(std::move(entries)), memory_bytes};
}

const Entry& Entries::operator[](std::size_t index) const {
  NEAP_CHECK(index < size_);
  const std::size_t sealed = size_ - tail_.size();
  if (index >= sealed) return tail_[index - sealed];
  // From the end, since the first chunk may be short.
  const std::size_t behind = sealed - 1 - index;
  const std::vector<Entry>& chunk = *chunks_[chunks_.size() - 1 - (behind / kChunkEntries)].entries;
  return chunk[chunk.size() - 1 - (behind % kChunkEntries)];
}

std::size_t Entries::BytesFrom(std::size_t index) const {
  NEAP_CHECK(index <= size_);
  std::size_t count = size_ - index;
  std::size_t bytes = SumMemoryBytes(std::span(tail_).last(std::min(count, tail_.size())));
  count -= std::min(count, tail_.size());
  for (auto chunk = chunks_.rbegin(); count > 0; ++chunk) {
    const std::span<const Entry> entries = *chunk->entries;
    if (count < entries.size()) return bytes + SumMemoryBytes(entries.last(count));
    bytes += chunk->memory_bytes;
    count -= entries.size();
  }
  return bytes;
}

void Entries::Append(Entry entry) {
  if (tail_.size() == kChunkEntries) {
    chunks_.push_back(Seal(std::exchange(tail_, {})));
    tail_.reserve(kChunkEntries);
  }
  ++size_;
  memory_bytes_ += MemoryBytes(tail_.emplace_back(std::move(entry)));
}

void Entries::Truncate(std::size_t size) {
  for (; size_ > size; --size_) {
    if (tail_.empty()) {
      for (; size_ - size > chunks_.back().entries->size(); chunks_.pop_back()) {
        size_ -= chunks_.back().entries->size();
        memory_bytes_ -= chunks_.back().memory_bytes;
      }
      tail_ = *chunks_.back().entries;
      chunks_.pop_back();
    }
    memory_bytes_ -= MemoryBytes(tail_.back());
    tail_.pop_back();
  }
}

Entries::Dropped Entries::DropFront(std::size_t count) {
  NEAP_CHECK(count <= size_);
  size_ -= count;
  Dropped dropped;
  auto kept = chunks_.begin();
  for (; kept != chunks_.end() && kept->entries->size() <= count; ++kept) {
    count -= kept->entries->size();
    memory_bytes_ -= kept->memory_bytes;
    dropped.push_back(std::move(kept->entries));
  }
  chunks_.erase(chunks_.begin(), kept);
  if (count == 0) return dropped;

  const std::vector<Entry>& first = chunks_.empty() ? tail_ : *chunks_.front().entries;
  memory_bytes_ -= SumMemoryBytes(std::span(first).first(count));
  std::vector<Entry> rest(first.begin() + static_cast<std::ptrdiff_t>(count), first.end());
  if (chunks_.empty()) {
    tail_ = std::move(rest);
  } else {
    dropped.push_back(std::exchange(chunks_.front(), Seal(std::move(rest))).entries);
  }
  return dropped;
}

}  // namespace neap::replication
