#include "engine/recent_writes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace neap::engine {
namespace {

constexpr Duration kLongestWatch = 8s;
constexpr std::size_t kMostHashes = 262'144;

}  // namespace

void RecentWrites::Add(const Keys& used, std::uint64_t request) {
  ++count_;
  if (!wants_keys()) return;
  const auto own = watches_.extract(request);
  if (watches_.empty()) return hashes_.clear();
  const std::uint64_t order = own ? own.mapped().order : watches_begun_;
  if (used.range) count_at_last_range_ = count_;
  for (const std::uint32_t hash : used.hashes) hashes_.push_back({hash, order});
  hashes_added_ += used.hashes.size();
  while (hashes_.size() > kMostHashes) hashes_.pop_front();
}

void RecentWrites::Watch(std::uint64_t request) {
  watches_.try_emplace(request, Watching{runtime_.Now(), count_, hashes_added_, watches_begun_++});
  if (!expiry_.pending()) Expire();
}

bool RecentWrites::MayHaveUsed(const Keys& keys, std::uint64_t request, std::uint64_t count) const {
  const auto found = watches_.find(request);
  if (found == watches_.end()) return count_ != count;
  const Watching& watch = found->second;
  const std::uint64_t added = hashes_added_ - watch.first_hash;
  if (count_at_last_range_ > watch.count || added > hashes_.size()) return true;
  const absl::flat_hash_set<std::uint32_t> own(keys.hashes.begin(), keys.hashes.end());
  return std::any_of(hashes_.end() - static_cast<std::ptrdiff_t>(added), hashes_.end(),
                     [&](const Use& use) {
                       return use.order > watch.order && (keys.range || own.contains(use.hash));
                     });
}

void RecentWrites::Expire() {
  std::erase_if(watches_, [this](const auto& each) {
    return runtime_.Now() - each.second.since >= kLongestWatch;
  });
  if (watches_.empty()) return hashes_.clear();
  expiry_.Set(kLongestWatch, [this] { Expire(); });
}

}  // namespace neap::engine
