#include "table/index.h"

#include <algorithm>
#include <array>

#include "table/keys.h"
#include "table/lines.h"

namespace neap::table {
namespace {

bool MayFollow(const Child& child, const Child* previous, const Child& line) {
  const std::uint64_t from = previous == nullptr ? kMagic.size() : previous->extent.end();
  return (previous == nullptr || Before(previous->last_key, child.first_key)) &&
         !Before(child.last_key, child.first_key) && child.extent.Inside(from, line.extent.offset);
}

}  // namespace

Result<std::shared_ptr<Index>> Index::Parse(const Child& line, const Bytes& stored) {
  NEAP_TRY(Verify(line.extent, stored.view()));
  std::optional<Lines> lines = ParseLines(stored.view());
  const Child* previous = nullptr;
  const auto follows = [&](const Child& child) {
    return MayFollow(child, std::exchange(previous, &child), line);
  };
  if (!lines || !std::ranges::all_of(lines->children, follows) ||
      lines->children.front().first_key != line.first_key ||
      lines->children.back().last_key != line.last_key) {
    return Damaged("a malformed index page", line.extent.offset);
  }
  auto index = std::make_shared<Index>();
  index->stored_ = stored;
  index->children_ = std::move(lines->children);
  index->keys_ = std::move(lines->keys);
  return index;
}

Result<std::shared_ptr<const Index>> Index::Decode(const Child& line, const Bytes& stored) {
  return Parse(line, stored);
}

Result<std::shared_ptr<const Index>> Index::DecodeRoot(const Child& line, const Bytes& stored) {
  NEAP_LET(std::shared_ptr<Index> index, Parse(line, stored));
  std::vector<Child>& children = index->children_;
  children.shrink_to_fit();
  index->prefix_bytes_ = CommonPrefix(line.first_key, line.last_key);
  index->heads_.reserve(children.size());
  for (const Child& child : children) index->heads_.push_back(index->Head(child.last_key));
  index->slots_ = std::vector<Cache::Slot>(children.size());
  return index;
}

const Child& Index::From(std::string_view key) const {
  const auto [low, high] = std::ranges::equal_range(heads_, Head(key));
  return *std::partition_point(children_.begin() + (low - heads_.begin()),
                               children_.begin() + (high - heads_.begin()),
                               [key](const Child& child) { return Before(child.last_key, key); });
}

std::uint64_t Index::Head(std::string_view key) const {
  std::array<char, 8> head{};
  key.copy(head.data(), head.size(), prefix_bytes_);
  return boost::endian::endian_reverse(LoadWord(head.data()));
}

std::size_t Index::memory_bytes() const {
  return sizeof(Index) + stored_.size() + keys_.size() + (children_.capacity() * sizeof(Child)) +
         (slots_.size() * (sizeof(Cache::Slot) + sizeof(std::uint64_t)));
}

}  // namespace neap::table
