#include "redis/merged_listing.h"

#include <queue>

#include "redis/reply_reader.h"

namespace neap::redis {
namespace {

constexpr std::size_t kKeyCost = 256;

// The first key that is left in one list.
struct Head {
  Head(std::string_view items, bool with_values) : rest(items), key(TakeBulk(rest)) {
    if (with_values) TakeBulk(rest);
    encoded = items.substr(0, items.size() - rest.size());
  }

  bool operator>(const Head& other) const { return key > other.key; }

  std::string_view rest;
  std::string_view key;
  std::string_view encoded;
};

}  // namespace

void MergedListing::Add(Bytes items, std::optional<std::string> next) {
  size_bytes_ += items.size();
  lists_.push_back(std::move(items));
  if (next && (!next_ || *next < *next_)) next_ = std::move(next);
}

Task<> MergedListing::Merge(const Breather& breathe) {
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  for (const Bytes& list : lists_) {
    if (!list.empty()) heads.emplace(list.view(), options_.with_values);
  }
  std::string merged;
  merged.reserve(size_bytes_);
  std::size_t cost = 0;
  for (keys_ = 0; !heads.empty() && keys_ < options_.limit; ++keys_) {
    const Head head = heads.top();
    if (next_ && head.key >= *next_) break;
    if (merged.size() >= options_.page_bytes) {
      next_ = head.key;
      break;
    }
    heads.pop();
    if (!head.rest.empty()) heads.emplace(head.rest, options_.with_values);
    if (head.encoded.size() >= kGradualBytes) {
      co_await AppendGradually(merged, head.encoded, breathe);
      continue;
    }
    merged.append(head.encoded);
    cost += kKeyCost + head.encoded.size();
    if (cost >= kGradualBytes) co_await breathe(std::exchange(cost, 0));
  }
  size_bytes_ = merged.size();
  lists_.assign(1, Bytes(std::move(merged)));
}

}  // namespace neap::redis
