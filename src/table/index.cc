#include "table/index.h"

#include <algorithm>

#include "base/codec.h"
#include "table/keys.h"

namespace neap::table {
namespace {

bool MayFollow(const Child& child, const Child* previous, const Child& line) {
  const std::uint64_t from = previous == nullptr ? kMagic.size() : previous->extent.end();
  return (previous == nullptr || Before(previous->last_key, child.first_key)) &&
         !Before(child.last_key, child.first_key) && child.extent.Inside(from, line.extent.offset);
}

}  // namespace

Result<std::shared_ptr<const Index>> Index::Decode(const Child& line, const Bytes& stored) {
  NEAP_TRY(Verify(line.extent, stored.view()));
  auto index = std::make_shared<Index>();
  index->stored_ = stored;
  std::vector<Child>& children = index->children_;

  Decoder decoder(stored);
  bool sound = !stored.empty();
  while (sound && !decoder.rest().empty()) {
    const auto child = decoder.Take<Child>();
    sound = MayFollow(child, children.empty() ? nullptr : &children.back(), line);
    children.push_back(child);
  }
  if (!sound || decoder.failed() || children.front().first_key != line.first_key ||
      children.back().last_key != line.last_key) {
    return Damaged("a malformed index page", line.extent.offset);
  }
  index->slots_ = std::vector<Cache::Slot>(children.size());
  return index;
}

const Child* Index::From(std::string_view key) const {
  const auto found = std::ranges::partition_point(
      children_, [key](const Child& child) { return Before(child.last_key, key); });
  return found == children_.end() ? nullptr : &*found;
}

std::size_t Index::memory_bytes() const {
  return sizeof(Index) + stored_.size() + (children_.capacity() * sizeof(Child)) +
         (slots_.size() * sizeof(Cache::Slot));
}

}  // namespace neap::table
