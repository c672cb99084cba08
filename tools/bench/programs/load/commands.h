// commands.h: requests of every family of commands, each with the one answer that is right for it.
//
// A key belongs to one connection, and what it holds follows from how many items were written to it
// and removed from it. So the answer is known when the request is made, from 12 bytes for each key.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "redis/client.h"

namespace neap::load {

inline constexpr std::size_t kLeastItemBytes = 8;

// Keys of one type. Only commands that commands.cc lists together may share them.
struct Dataset {
  std::string name;
  std::uint64_t keys = 0;  // In the whole fleet. Each connection has at least one.
  // Of a value or member. Sizes between these are even on a logarithmic scale.
  std::size_t least_bytes = 0;
  std::size_t most_bytes = 0;
  // Of a hash or sorted set: writes go round this many. With none, each write adds one.
  std::uint32_t members = 0;
  std::uint32_t trim_to = 0;  // A list, series or stream is trimmed once it is a quarter longer.
  std::uint32_t ttl_s = 0;    // Of strings. They must not be read after that.
  bool uniform = false;       // Every key is as likely as any other.
};

struct KeyState {
  std::uint32_t written = 0;
  std::uint32_t removed = 0;
  // Part of the key's name. After a failed write nobody knows what it holds, so it is replaced.
  std::uint32_t generation = 0;
};

struct Key {
  std::string name;
  std::uint64_t seed = 0;  // Of its values.
  KeyState& state;
};

// One command, and what it must be answered.
struct Exchange {
  enum class Match : std::uint8_t { kExactly, kPairsInAnyOrder, kPageOfKeys };

  [[nodiscard]] bool IsAnsweredBy(const redis::Reply& reply) const;

  std::vector<std::string> command;
  redis::Reply answer;
  Match match = Match::kExactly;
};

// What a request is made from, and the commands that it comes to.
struct Draft {
  const Dataset& dataset;
  std::uint32_t items;  // How many keys or members it is to touch, if it can take several.
  Random& random;
  std::function<Key()> pick;
  std::vector<Exchange> exchanges;
};

struct Command {
  std::string_view name;
  bool writes;
  void (*make)(Draft&);  // Also brings the keys' states up to date.
};

Result<const Command*> FindCommand(std::string_view name);

}  // namespace neap::load
