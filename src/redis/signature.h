// redis/signature.h: what is known about a command before it runs, and tables to find it in.
#pragma once

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <span>
#include <string_view>

#include "redis/text.h"

namespace neap::redis {

// What a command does to the database. Each level may be refused while those before it still work.
// kRestate removes a part of a value, or stores it again with little or nothing added.
enum class Access : std::uint8_t { kNone, kRead, kShrink, kRestate, kGrow };

// Which arguments are keys. A command that finds others among its options checks them itself.
enum class Keys : std::uint8_t { kNone, kFirst, kFirstTwo, kAll, kPairs, kAllButLast };

// The same in COMMAND's terms. A negative `last` counts from the end.
struct KeyPositions {
  int first = 0;
  int last = 0;
  int step = 0;
};

struct Signature {
  [[nodiscard]] bool Accepts(Args args) const {
    return arity >= 0 ? std::ssize(args) == arity : std::ssize(args) >= -arity;
  }
  [[nodiscard]] KeyPositions key_positions() const;
  // The arity must be right.
  [[nodiscard]] bool KeysFit(Args args) const;

  std::string_view name;  // In lower case.
  int arity = 0;          // Counts the name. Negative: at least that many.
  Access access = Access::kNone;
  Keys keys = Keys::kNone;
};

// Finds a command by its name in any case. `Command` has a member `signature`.
template <class Command>
class CommandTable {
 public:
  CommandTable(std::initializer_list<std::span<const Command>> groups) {
    for (const auto& group : groups) {
      for (const Command& command : group) by_name_.emplace(command.signature.name, &command);
    }
  }

  [[nodiscard]] const Command* Find(std::string_view name) const {
    std::array<char, 24> lower{};
    if (name.size() > lower.size()) return nullptr;
    std::ranges::transform(name, lower.begin(),
                           [](char c) { return c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c; });
    const auto found = by_name_.find(std::string_view(lower.data(), name.size()));
    return found == by_name_.end() ? nullptr : found->second;
  }

  // In no particular order.
  [[nodiscard]] const auto& by_name() const { return by_name_; }

 private:
  boost::unordered_flat_map<std::string_view, const Command*> by_name_;
};

}  // namespace neap::redis
