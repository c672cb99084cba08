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

  // One that `precedes` has precedence once it is woken.
  Task<> Await(const Vigil& vigil, bool precedes);
  // Call with each entry of writes as it is logged.
  void OnWrites(std::string_view writes);

  // See Transaction. One that has been giving way since then waits no longer than any precedence.
  [[nodiscard]] bool has_waiters() const {
    return !takers_.empty() || !readers_.empty() || !woken_.empty();
  }
  [[nodiscard]] bool Awaited(FamilyIndex family, std::string_view key) const;
  Task<> GiveWay(FamilyIndex family, std::string_view key, Uptime since);
  Task<> GiveWayEverywhere(Uptime since);
  void EndPrecedence(FamilyIndex family, std::string_view key, std::optional<Instant> since,
                     bool waits_on);
  [[nodiscard]] std::size_t UnseenPuts(FamilyIndex family, std::string_view key) const;

 private:
  struct Sleeper;
  // By the key's hash, and then the longest waiting first.
  using Place = std::pair<std::uint64_t, Instant>;
  using Places = std::multimap<Place, Sleeper*>;

  struct Precedence {
    Uptime woken;
    bool takes = false;
    // Since it last looked. With none it is only between two vigils, and nobody waits for it.
    std::size_t puts = 0;
  };

  void Expect(Place place, Precedence precedence);
  void WakeAhead(Places::iterator place, bool takes);
  [[nodiscard]] bool Precedes(std::uint64_t hash, Uptime since) const;
  Task<> GiveWay(std::uint64_t hash, Uptime since);
  void Sweep();

  io::Runtime& runtime_;
  Places takers_;
  Places readers_;
  Places listeners_;  // Readers that get no precedence.
  std::multimap<Place, Precedence> woken_;
  Signal precedence_ended_;
  io::Timer sweep_;
};

}  // namespace neap::engine
