#include "engine/members.h"

#include <boost/endian/conversion.hpp>

namespace neap::engine {
namespace {

constexpr char kMemberMark = 'm';
constexpr std::size_t kPrefixBytes = 1 + sizeof(CollectionId);

}  // namespace

table::KeyRange AllMembers() {
  return {std::string(1, kMemberMark), std::string(1, kMemberMark + 1)};
}

std::string PrefixOf(CollectionId id) {
  std::string prefix(kPrefixBytes, kMemberMark);
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(&prefix[1]),
                               static_cast<std::uint64_t>(id));
  return prefix;
}

table::KeyRange MembersOf(CollectionId id) {
  const std::uint64_t next = static_cast<std::uint64_t>(id) + 1;
  return {PrefixOf(id), next == 0 ? AllMembers().end : PrefixOf(CollectionId{next})};
}

std::optional<CollectionId> IdOfMember(std::string_view key) {
  if (key.size() < kPrefixBytes || key.front() != kMemberMark) return std::nullopt;
  return CollectionId{boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(&key[1]))};
}

std::size_t PagesPrefixBytes(std::string_view key) {
  return IdOfMember(key) && key.substr(kPrefixBytes).starts_with(kPageMark) ? kPrefixBytes + 1 : 0;
}

}  // namespace neap::engine
