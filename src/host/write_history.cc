#include "host/write_history.h"

#include <algorithm>

namespace neap::host {

void WriteHistory::Add(const Write& write, const redis::UsedKeys& keys) {
  Entry& entry = entries_.emplace_back(Entry{.write = write});
  entry.any = keys.written.any || keys.read.any;
  if (!entry.any) {
    for (const std::uint64_t key : keys.written.hashes) keys_.push_back(key);
    for (const std::uint64_t key : keys.read.hashes) keys_.push_back(key);
    entry.keys = static_cast<std::uint32_t>(keys.written.hashes.size() + keys.read.hashes.size());
  }
  while ((entries_.size() * sizeof(Entry)) + (keys_.size() * sizeof(std::uint64_t)) > kMostBytes) {
    forgotten_ = entries_.front().write.ordered;
    for (std::uint32_t i = 0; i < entries_.front().keys; ++i) keys_.pop_front();
    entries_.pop_front();
  }
}

Uptime WriteHistory::OpenAt(DbId db, std::uint64_t client) const {
  if (client == 0) return Uptime::min();
  const auto last = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.write.client == client && entry.write.db == db;
  });
  return last == entries_.rend() ? Uptime::min() : last->write.open_at;
}

bool WriteHistory::WrittenSince(Uptime since, DbId db, std::uint64_t client,
                                std::uint64_t least_number,
                                const redis::UsedKeys::Set& keys) const {
  if (keys.hashes.empty() && !keys.any) return false;
  if (since <= forgotten_) return true;
  auto sorted = keys.hashes;
  std::ranges::sort(sorted);
  const auto shared = [&](std::uint64_t key) {
    return keys.any || std::ranges::binary_search(sorted, key);
  };
  std::ptrdiff_t end = std::ssize(keys_);
  for (auto entry = entries_.rbegin(); entry != entries_.rend(); end -= entry++->keys) {
    const Write& write = entry->write;
    if (write.ordered < since) break;
    if (write.db != db || write.number < least_number) continue;
    if (client != 0 && write.client == client) continue;
    if (entry->any || std::any_of(keys_.begin() + end - entry->keys, keys_.begin() + end, shared))
      return true;
  }
  return false;
}

}  // namespace neap::host
