// redis/merged_listing.h: joins the sorted keys that several partitions have listed.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/gradual.h"

namespace neap::redis {

class MergedListing {
 public:
  struct Options {
    bool with_values = false;
    std::size_t limit = SIZE_MAX;  // On its keys.
    // A page ends once it has about this much, and next() says where.
    std::size_t page_bytes = SIZE_MAX;
  };

  explicit MergedListing(Options options) : options_(options) {}

  // `items` are bulk strings. With `next`, that partition has more, from this key on.
  void Add(Bytes items, std::optional<std::string> next = std::nullopt);
  // Makes one list of all that was added, and drops what lies past the limit or the page.
  Task<> Merge(const Breather& breathe);

  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }
  // These are for after Merge. The second counts values too.
  [[nodiscard]] std::string_view items() const { return lists_.front().view(); }
  [[nodiscard]] std::size_t size() const { return keys_ * (options_.with_values ? 2 : 1); }
  // It has every key before this one, and no other.
  [[nodiscard]] const std::optional<std::string>& next() const { return next_; }

 private:
  Options options_;
  std::vector<Bytes> lists_;
  std::size_t size_bytes_ = 0;
  std::size_t keys_ = 0;
  std::optional<std::string> next_;
};

}  // namespace neap::redis
