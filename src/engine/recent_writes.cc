#include "engine/recent_writes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace neap::engine {
namespace {

constexpr Duration kLongestWatch = 8s;
constexpr std::size_t kMostHashes = 262'144;

}  // namespace

void RecentWrites::Add(const Keys& used) {
  ++count_;
  if (!wants_keys()) return;
  if (used.range) count_at_last_range_ = count_;
  hashes_.insert(hashes_.end(), used.hashes.begin(), used.hashes.end());
  hashes_added_ += used.hashes.size();
  while (hashes_.size() > kMostHashes) hashes_.pop_front();
}

void RecentWrites::Watch(std::uint64_t request) {
  watches_.try_emplace(request, Watching{runtime_.Now(), count_, hashes_added_});
  if (!expiry_.pending()) Expire();
}

void RecentWrites::Unwatch(std::uint64_t request) {
  if (watches_.erase(request) > 0 && watches_.empty()) hashes_.clear();
}

bool RecentWrites::MayHaveUsed(const Keys& keys, std::uint64_t request, std::uint64_t count) const {
  const auto found = watches_.find(request);
  if (found == watches_.end()) return count_ != count;
  const Watching& watch = found->second;
  const std::uint64_t added = hashes_added_ - watch.first_hash;
  if (count_at_last_range_ > watch.count || added > hashes_.size()) return true;
  const absl::flat_hash_set<std::uint32_t> own(keys.hashes.begin(), keys.hashes.end());
  return std::any_of(hashes_.end() - static_cast<std::ptrdiff_t>(added), hashes_.end(),
                     [&](std::uint32_t hash) { return keys.range || own.contains(hash); });
}

void RecentWrites::Expire() {
  std::erase_if(watches_, [this](const auto& each) {
    return runtime_.Now() - each.second.since >= kLongestWatch;
  });
  if (watches_.empty()) return hashes_.clear();
  expiry_.Set(kLongestWatch, [this] { Expire(); });
}

}  // namespace neap::engine
