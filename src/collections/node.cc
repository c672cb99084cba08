#include "collections/node.h"

#include <algorithm>

namespace neap::collections {
namespace {

std::size_t SizeOfNumber(std::uint64_t number) {
  std::size_t size = 1;
  for (; number >= 0x80; number >>= 7) ++size;
  return size;
}

// Steps over that number, if it is what comes next.
bool Skip(std::string_view stored, std::size_t& at, std::uint64_t number) {
  for (; number >= 0x80; number >>= 7, ++at) {
    if (at >= stored.size() || stored[at] != static_cast<char>(number | 0x80)) return false;
  }
  if (at >= stored.size()) return false;
  return stored[at++] == static_cast<char>(number);
}

// The same for those very bytes, and not a copy.
bool Skip(std::string_view stored, std::size_t& at, std::string_view text) {
  if (!Skip(stored, at, text.size()) || stored.data() + at != text.data()) return false;
  at += text.size();
  return true;
}

void PutItem(Encoder& encoder, const Item& item, std::uint8_t height) {
  encoder.Put(item.key);
  if (height == 0) {
    encoder.Put(item.value);
  } else {
    encoder.Put(item.page);
    encoder.Put(item.count);
  }
}

}  // namespace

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
  for (const Item& item : items) PutItem(encoder, item, height);
}

void Node::Patch(engine::PatchBuilder& builder, std::string_view prefix,
                 std::string& scratch) const {
  Encoder added(scratch.assign(prefix));
  added.Put(height);
  added.Put(items.size());
  // What comes before the items mostly keeps its size. If not, the next step makes up for that.
  std::size_t reached = std::min(scratch.size(), stored.size());
  builder.Replace(0, reached, scratch);
  scratch.clear();
  for (const Item& item : items) {
    // It wraps if the key lies elsewhere.
    const std::size_t start = reinterpret_cast<std::uintptr_t>(item.key.data()) -
                              reinterpret_cast<std::uintptr_t>(stored.data()) -
                              SizeOfNumber(item.key.size());
    std::size_t end = start;
    if (start < reached || !Skip(stored, end, item.key) ||
        !(height == 0 ? Skip(stored, end, item.value)
                      : Skip(stored, end, item.page) && Skip(stored, end, item.count))) {
      PutItem(added, item, height);
      continue;
    }
    if (start > reached || !scratch.empty()) {
      builder.Replace(reached, start - reached, scratch);
      scratch.clear();
    }
    reached = end;
  }
  builder.Replace(reached, stored.size() - reached, scratch);
}

// The copy of the decoder stays in registers.
[[gnu::flatten]] void Node::Get(Decoder& decoder) {
  Decoder copy = decoder;
  copy.Get(height);
  const std::size_t size = std::min(copy.Take<std::size_t>(), copy.rest().size());
  items.reserve(size + 1);
  items.resize(size);
  const bool leaf = height == 0;
  for (Item& item : items) {
    copy.Get(item.key);
    if (leaf) {
      copy.Get(item.value);
    } else {
      copy.Get(item.page);
      copy.Get(item.count);
    }
  }
  decoder.TakeBytes(copy.failed() ? SIZE_MAX : decoder.rest().size() - copy.rest().size());
}

}  // namespace neap::collections
