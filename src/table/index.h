// table/index.h: a decoded index page.
#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "table/cache.h"
#include "table/format.h"

namespace neap::table {

class Index {
 public:
  // Checks `stored` against `line`, the line that points to it. The page keeps `stored`.
  static Result<std::shared_ptr<const Index>> Decode(const Child& line, const Bytes& stored);
  // The same for a root that will be searched. Only such a one has From and slot.
  static Result<std::shared_ptr<const Index>> DecodeRoot(const Child& line, const Bytes& stored);

  // At least one. They are in order, both by key and in the file, and lie before this page.
  [[nodiscard]] std::span<const Child> children() const { return children_; }
  // The first child that does not end before `key`, which is within the keys of the page's line.
  [[nodiscard]] const Child& From(std::string_view key) const;
  // The child after one of its own, or null.
  [[nodiscard]] const Child* After(const Child& child) const {
    return &child == &children_.back() ? nullptr : &child + 1;
  }

  // Where the cache keeps one of its own children.
  [[nodiscard]] Cache::Slot& slot(const Child& child) const {
    return slots_[&child - children_.data()];
  }
  [[nodiscard]] std::size_t memory_bytes() const;

 private:
  static Result<std::shared_ptr<Index>> Parse(const Child& line, const Bytes& stored);
  [[nodiscard]] std::uint64_t Head(std::string_view key) const;

  // A search is bound by memory, so it runs over eight bytes of each child's last key: those after
  // the prefix that the whole page shares.
  std::size_t prefix_bytes_ = 0;
  std::vector<std::uint64_t> heads_;
  std::vector<Child> children_;
  mutable std::vector<Cache::Slot> slots_;
  Bytes stored_;
  std::vector<char> keys_;  // Of a terse page.
};

}  // namespace neap::table
