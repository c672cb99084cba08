#include "engine/watchlist.h"

#include <utility>

#include "base/checksum.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

// More than one client may watch. It fills a table of 32,768, so the two take 1.6 MB at most.
constexpr std::size_t kKeysPerGeneration = 28'000;

}  // namespace

void Watchlist::Add(FamilyIndex family, std::string_view key, KeyHistory history) {
  const std::uint64_t hash = Hash(family, key);
  if (newer_.contains(hash)) return;
  if (const auto known = older_.extract(hash)) history = known.mapped();
  if (newer_.size() == kKeysPerGeneration) older_ = std::exchange(newer_, {});
  newer_.emplace(hash, history);
}

void Watchlist::OnWrites(std::string_view writes, LogIndex index) {
  if (newer_.empty()) return;
  while (!writes.empty()) {
    const Write write = TakeWrite(writes);
    if (write.deletes_range) continue;
    const std::uint64_t hash = Hash(write.family, write.entry.key);
    for (Keys* keys : {&newer_, &older_}) {
      if (const auto found = keys->find(hash); found != keys->end()) found->second.written = index;
    }
  }
}

std::optional<KeyHistory> Watchlist::Find(FamilyIndex family, std::string_view key) const {
  const std::uint64_t hash = Hash(family, key);
  for (const Keys* keys : {&newer_, &older_}) {
    if (const auto found = keys->find(hash); found != keys->end()) return found->second;
  }
  return std::nullopt;
}

std::uint64_t Watchlist::Hash(FamilyIndex family, std::string_view key) const {
  return Checksum(key, seed_ + family);
}

}  // namespace neap::engine
