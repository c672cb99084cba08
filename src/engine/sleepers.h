// engine/sleepers.h: the clients that are waiting for a key to be put.
//
// From its first try until its answer, a client has a place at each of its keys: in line while a
// vigil lasts, and among the woken otherwise. A place is given up only by a try that has taken
// effect, or by the client's host as the wait ends in any other way. One whose host falls silent
// lapses.
#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "engine/transaction.h"
#include "engine/writes.h"
#include "io/runtime.h"

namespace neap::engine {

// For a commit and a round trip to a client's host. All of it passes only if that host has gone.
inline constexpr Duration kPrecedence = 500ms;

class Sleepers {
 public:
  // What a blocked client's try does to its places.
  struct Visit {
    Visit(FamilyIndex family, std::span<const std::string_view> keys, const TryOutcome& ending);

    std::vector<std::uint64_t> hashes;
    TryOutcome outcome;
  };

  explicit Sleepers(io::Runtime& runtime) : runtime_(runtime), sweep_(runtime) {}

  // Each is later than the last, so that it names one client.
  [[nodiscard]] Instant NewWait(Instant now) {
    if (last_wait_ > now + 1s) last_wait_ = {};  // The clock has been set back.
    return last_wait_ = std::max(now, last_wait_ + 1us);
  }
  // One that `precedes` has precedence once it is woken.
  Task<> Await(const Vigil& vigil, bool precedes);
  // Call with each entry of writes as it is logged.
  void OnWrites(const Bytes& logged);
  // Call once the try has taken effect, and after OnWrites.
  void OnVisit(const Visit& visit);

  // See Transaction. One that has been giving way since then waits no longer than kPrecedence.
  [[nodiscard]] bool has_waiters() const {
    return !takers_.empty() || !readers_.empty() || !woken_.empty();
  }
  [[nodiscard]] bool Awaited(FamilyIndex family, std::string_view key) const;
  [[nodiscard]] std::size_t UnseenPuts(FamilyIndex family, std::string_view key) const;
  // What was last put there, if it expires and some client has yet to see it.
  [[nodiscard]] std::optional<Value> Unseen(FamilyIndex family, std::string_view key) const;
  // These give the hash of a key at which a command must give way now: this key, or the first past
  // `after`.
  [[nodiscard]] std::optional<std::uint64_t> Ahead(FamilyIndex family, std::string_view key,
                                                   Removal removal, Uptime since) const;
  [[nodiscard]] std::optional<std::uint64_t> NextAhead(std::optional<std::uint64_t> after,
                                                       Removal removal, Uptime since) const;
  Task<> GiveWay(std::uint64_t hash, Removal removal, Uptime since);
  Task<> StandBy(FamilyIndex family, std::string_view key, Instant since);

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

  void ForgetUnseen(const Write& write, std::uint64_t hash);
  void Expect(Place place, Precedence precedence);
  void WakeAhead(Places::iterator place, bool takes);
  void WakeNextTaker(std::uint64_t hash);
  void GiveUp(Place place);
  void PassOn(Place place);
  [[nodiscard]] bool Precedes(std::uint64_t hash, Removal removal, Uptime since) const;
  void Sweep();

  io::Runtime& runtime_;
  Places takers_;
  Places readers_;
  Places listeners_;  // Readers that get no precedence.
  std::map<Place, Precedence> woken_;
  std::map<std::uint64_t, Bytes> unseen_;  // Encoded puts, by the key's hash.
  Instant last_wait_{};
  Signal precedence_ended_;
  io::Timer sweep_;
};

}  // namespace neap::engine
