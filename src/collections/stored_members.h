// collections/stored_members.h: the members that one stored entry holds, for readers of files. See
// docs/formats/collections.md.
//
// Each member of a collection is in exactly one of its entries, and has the same name whether the
// collection is small or large.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "collections/keys.h"

namespace neap::collections {

// These follow an id in the hidden family.
inline constexpr char kIndexMark = 'i';
using engine::kPageMark;
// Of a page's number and of a hash. JavaScript clients keep a cursor in a double.
inline constexpr std::size_t kNumberBytes = 6;
inline constexpr std::size_t kScoreBytes = sizeof(double);
// It begins the key of a stream's entry.
inline constexpr char kEntryMark = 'e';

// The name is a field, a member, a list's element or the id of a stream's entry. The size includes
// it.
using MemberVisitor = absl::FunctionRef<void(std::string_view name, std::size_t size_bytes)>;

// Both give kDamaged for an entry that is no such thing.
[[nodiscard]] Result<> VisitMembersInHead(std::string_view value, MemberVisitor visit);
// `key` is what follows the collection's prefix in the hidden family.
[[nodiscard]] Result<> VisitMembersUnderId(Type type, std::string_view key, std::string_view value,
                                           MemberVisitor visit);

}  // namespace neap::collections
