// table/range_set.h: the keys that range tombstones delete.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace neap::table {

struct KeyRange {
  std::string start;
  std::optional<std::string> end;  // Excluded. Absent means no end.

  [[nodiscard]] bool empty() const { return end && *end <= start; }
  [[nodiscard]] bool EndsAfter(std::string_view key) const { return !end || key < *end; }
  [[nodiscard]] bool Contains(std::string_view key) const { return start <= key && EndsAfter(key); }

  bool operator==(const KeyRange&) const = default;
};

class RangeSet {
 public:
  void Add(KeyRange range);
  void Add(const RangeSet& other);
  void Reserve(std::size_t ranges) { ranges_.reserve(ranges); }

  // The first range that ends after `key`, or null.
  [[nodiscard]] const KeyRange* From(std::string_view key) const;
  [[nodiscard]] bool Covers(std::string_view key) const { return !empty() && Covers(key, key); }
  // Whether it has every key from `first` to `last`, both included.
  [[nodiscard]] bool Covers(std::string_view first, std::string_view last) const;

  // In order. None is empty, and no two touch.
  [[nodiscard]] const std::vector<KeyRange>& ranges() const { return ranges_; }
  [[nodiscard]] bool empty() const { return ranges_.empty(); }

  [[nodiscard]] std::size_t memory_bytes() const { return memory_bytes_; }

  bool operator==(const RangeSet&) const = default;

 private:
  std::vector<KeyRange> ranges_;
  std::size_t memory_bytes_ = 0;
};

}  // namespace neap::table
