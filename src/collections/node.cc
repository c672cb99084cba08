#include "collections/node.h"

#include <algorithm>

namespace neap::collections {

std::size_t Node::size_bytes() const {
  std::size_t bytes = 0;
  for (const Item& item : items) bytes += item.size_bytes();
  return bytes;
}

std::uint64_t Node::count() const {
  if (height == 0) return items.size();
  std::uint64_t count = 0;
  for (const Item& item : items) count += item.count;
  return count;
}

void Node::Put(Encoder& encoder) const {
  encoder.Put(height);
  encoder.Put(items.size());
  for (const Item& item : items) {
    encoder.Put(item.key);
    if (height == 0) {
      encoder.Put(item.value);
    } else {
      encoder.Put(item.page);
      encoder.Put(item.count);
    }
  }
}

void Node::Get(Decoder& decoder) {
  decoder.Get(height);
  const std::size_t size = std::min(decoder.Take<std::size_t>(), decoder.rest().size());
  items.reserve(size + 1);
  items.resize(size);
  for (Item& item : items) {
    decoder.Get(item.key);
    if (height == 0) {
      decoder.Get(item.value);
    } else {
      decoder.Get(item.page);
      decoder.Get(item.count);
    }
  }
}

}  // namespace neap::collections
