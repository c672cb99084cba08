// engine/sleepers.h: the transactions that are waiting for a key to be put.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <utility>

#include "engine/transaction.h"
#include "io/runtime.h"

namespace neap::engine {

class Sleepers {
 public:
  explicit Sleepers(io::Runtime& runtime) : runtime_(runtime) {}

  Task<> Await(const Vigil& vigil);
  // Call with each entry of writes as it is logged.
  void OnWrites(std::string_view writes);

 private:
  struct Sleeper;
  // By the key's hash, and then the longest waiting first.
  using Places = std::multimap<std::pair<std::uint64_t, Instant>, Sleeper*>;

  io::Runtime& runtime_;
  Places takers_;
  Places readers_;
};

}  // namespace neap::engine
