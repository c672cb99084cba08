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
  explicit Sleepers(io::Runtime& runtime) : runtime_(runtime), sweep_(runtime) {}

  Task<> Await(const Vigil& vigil);
  // Call with each entry of writes as it is logged.
  void OnWrites(std::string_view writes);

  // See Transaction. One that has been giving way since then waits no longer than any precedence.
  [[nodiscard]] bool has_takers() const { return !takers_.empty() || !woken_.empty(); }
  [[nodiscard]] bool Awaited(FamilyIndex family, std::string_view key) const;
  Task<> GiveWay(FamilyIndex family, std::string_view key, Uptime since);
  void EndPrecedence(FamilyIndex family, std::string_view key);

 private:
  struct Sleeper;
  // By the key's hash, and then the longest waiting first.
  using Places = std::multimap<std::pair<std::uint64_t, Instant>, Sleeper*>;

  void Sweep();

  io::Runtime& runtime_;
  Places takers_;
  Places readers_;
  std::multimap<std::uint64_t, Uptime> woken_;  // When each taker that has precedence was woken.
  Signal precedence_ended_;
  io::Timer sweep_;
};

}  // namespace neap::engine
