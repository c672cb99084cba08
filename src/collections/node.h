// collections/node.h: a run of a collection's items, as its head or one of its pages stores them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/codec.h"
#include "collections/scratch.h"
#include "engine/patch.h"

namespace neap::collections {

// It points into whatever produced it.
struct Item {
  // What it takes to store it, or a little more.
  [[nodiscard]] std::size_t size_bytes() const { return key.size() + value.size() + 6; }

  std::string_view key;
  std::string_view value;
  // Above the leaves an item stands for a page. It has the first key there, and no value.
  std::uint64_t page = 0;
  std::uint64_t count = 1;  // Of the leaves' items that it stands for.
};

struct Node {
  [[nodiscard]] std::size_t size_bytes() const;
  [[nodiscard]] std::uint64_t count() const;

  void Put(Encoder& encoder) const;
  // Takes all that is left.
  void Get(Decoder& decoder);
  // Turns `stored` into `prefix` and then this node. It reuses `scratch`.
  void Patch(engine::PatchBuilder& builder, std::string_view prefix, std::string& scratch) const;

  std::uint8_t height = 0;  // Zero in a leaf.
  ScratchVector<Item> items;
  bool changed = false;  // Since it was read.
  // The value of its head or page, if that is known. Items that are as they were point into it.
  std::string_view stored;
};

}  // namespace neap::collections
