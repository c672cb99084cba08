// collections/keys.h: what can be done to a key of any type, and the errors that all types share.
//
// In this folder a kInvalid error is a reply for the client. The command's writes must then be
// undone.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "engine/members.h"
#include "engine/transaction.h"

namespace neap::collections {

// Stored: add types at the end.
enum class Type : std::uint8_t { kString, kHash, kSet, kList, kSortedSet, kStream };

// Of a hash's field, or a member of a set or a sorted set. Each is part of a key.
inline constexpr std::size_t kMaxMemberBytes = engine::kMaxKeyBytes - kKiB;
// Of a hash's value, a list's element, or a stream's entry.
inline constexpr std::size_t kMaxElementBytes = engine::kMaxValueBytes - kMiB;
// That one command may write.
inline constexpr std::size_t kMaxWrittenBytes = 64 * kMiB;

struct Name {
  FamilyIndex family = 0;
  std::string_view key;

  bool operator==(const Name&) const = default;
};

[[nodiscard]] Failure WrongType();
// A command meets this when a write overtakes it, and is then run again. Or else during a salvage.
[[nodiscard]] Failure Incomplete();
[[nodiscard]] Failure WritesTooMuch();
[[nodiscard]] Failure KeyTooLong();
[[nodiscard]] Result<> CheckKey(std::string_view key);

[[nodiscard]] Type TypeOf(const engine::Value& value);
// As TYPE gives it.
[[nodiscard]] std::string_view NameOf(Type type);
// Absent unless it is a large collection.
[[nodiscard]] std::optional<engine::CollectionId> IdOf(const engine::Value& value);

// Takes an id that no collection has, for the one at `name`.
Task<Result<engine::CollectionId>> ClaimId(engine::Transaction& transaction, Name name);

// In these `value` is what the key holds. All but Copy take constant time.
void Remove(engine::Transaction& transaction, Name name, const engine::Value& value);
void Move(engine::Transaction& transaction, Name from, const engine::Value& value, Name to);
Task<Result<>> Copy(engine::Transaction& transaction, const engine::Value& value, Name to);

}  // namespace neap::collections
