// engine/members.h: what the engine knows of collections. See docs/formats/collections.md.
//
// A collection's key has a typed value, its *head*. A large one keeps its members in the database's
// hidden family, all under one id, and its head names that id. The id's first entry names the key
// in turn. Members are alive only while the two name each other, so a write that replaces or
// deletes the key need not know what it held. Orphans finds the rest.
//
// Whoever changes a collection's members must write its head too, in the same transaction.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "table/range_set.h"

namespace neap::engine {

enum class CollectionId : std::uint64_t {};

// It follows the prefix in the key of a page.
inline constexpr char kPageMark = 'p';

// The keys of all collections' members. The rest of the hidden family is like any other.
[[nodiscard]] table::KeyRange AllMembers();

// The key of an id's first entry. All of its other keys begin with this.
[[nodiscard]] std::string PrefixOf(CollectionId id);
[[nodiscard]] table::KeyRange MembersOf(CollectionId id);
// Absent if that key of the hidden family is no collection's.
[[nodiscard]] std::optional<CollectionId> IdOfMember(std::string_view key);

// How much of this key all the pages of its collection share. Zero if it is no page's.
[[nodiscard]] std::size_t PagesPrefixBytes(std::string_view key);

// The value of an id's first entry.
struct Owner {
  FamilyIndex family = 0;
  std::string_view key;
};

// How every typed value begins.
struct Head {
  std::uint8_t type = 0;
  std::optional<CollectionId> id;
};

}  // namespace neap::engine
