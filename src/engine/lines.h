// engine/lines.h: which blocked clients stand in line at which keys, and whose turn it is.
//
// A write makes a key *ready*. It stays so until each client in its line has looked at it. Redis
// serves ready keys between two commands: in the order that they became ready, each to its longest
// waiting client first, until none is left. Here a client is served only when its host sends its
// command again, so this says who must wait for that, if the outcome is to be the same.
// It does no I/O: see engine/sleepers.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "engine/transaction.h"
#include "engine/writes.h"

namespace neap::engine {

enum class KeyHash : std::uint64_t {};

[[nodiscard]] KeyHash HashOf(FamilyIndex family, std::string_view key);
template <class Keys>
[[nodiscard]] std::vector<KeyHash> HashesOf(FamilyIndex family, const Keys& keys) {
  std::vector<KeyHash> hashes;
  hashes.reserve(keys.size());
  for (const auto& key : keys) hashes.push_back(HashOf(family, key));
  return hashes;
}
[[nodiscard]] FamilyIndex FamilyOf(KeyHash key);
// Whether a range delete covers that key of its family.
[[nodiscard]] bool Deletes(const Write& range, std::string_view key);

class LinesCopy;

class Lines {
 public:
  struct Client {
    static constexpr bool kAdvisory = true;
    static constexpr std::size_t kFieldsInV6 = 4;

    std::vector<KeyHash> keys;
    Role role = Role::kTaker;
    std::optional<KeyHash> destination;
    bool at_primary = false;       // It is connected to the primary's own host.
    std::optional<HashSlot> slot;  // Of its first key. In a partition, that is the slot of all.

    bool operator==(const Client&) const = default;
  };
  // What is known of a consumer, unless it has yet to come back from the last primary.
  struct Consumer {
    std::vector<std::string> streams;  // The names of its keys.
    KeyHash group{};
  };
  // A client's place at a key. A client is known by its Vigil::since.
  struct Place {
    KeyHash key{};
    Instant since = Instant::max();  // By default, behind them all.

    auto operator<=>(const Place&) const = default;
  };
  // When a ready key is served.
  struct Turn {
    [[nodiscard]] bool operator<(const Turn& other) const;
    bool operator==(const Turn&) const = default;

    // Of the command that made it ready, by itself or through clients that moved elements on.
    std::uint64_t entry = 0;
    Uptime logged;
    std::size_t write = 0;
    std::vector<Instant> movers;
  };

  // A taker that stands for the last primary's clients, if the next was not told of them. It joins
  // with no keys, and is then last in line wherever a collection is put.
  static constexpr Instant kAbsentees = Instant::max() - 1us;

  // Each key that becomes ready, or is so no more, is noted there. It may be null.
  void set_copy(LinesCopy* copy) { copy_ = copy; }
  // A key that was ready at the last primary. All that stand there have yet to look.
  void InheritReady(KeyHash key, const Turn& turn);

  // It has just looked at all of its keys.
  void Join(Instant since, const Client& client, const std::optional<Consumer>& consumer = {});
  void Leave(Instant since);
  // It has found nothing there, and goes on to another key.
  void OnLooked(Place place);
  // One of that group has found nothing there, and so would the others.
  void OnGroupLooked(KeyHash key, KeyHash group);

  // The next writes are of one log entry. `served` is the client whose try made it, if any did.
  void BeginEntry(std::optional<Instant> served, Uptime now);
  [[nodiscard]] bool WouldMakeReady(const Write& write, KeyHash key) const;
  void OnWrite(const Write& write, KeyHash key);
  // After the entry's last write to the key.
  void EndWrites(KeyHash key);

  [[nodiscard]] bool empty() const { return clients_.empty(); }
  [[nodiscard]] bool has_ready_keys() const { return !ready_.empty(); }
  [[nodiscard]] bool has_movers() const { return !moves_.empty(); }
  [[nodiscard]] const Client* Find(Instant since) const;
  // Whether some client waits for the key, or would move an element there.
  [[nodiscard]] bool Awaited(KeyHash key) const;
  [[nodiscard]] bool IsReady(KeyHash key) const { return ready_.contains(key); }
  // The least time, if it is not ready or was so at the last primary.
  [[nodiscard]] Uptime ReadySince(KeyHash key) const {
    return IsReady(key) ? ready_.at(key).turn.logged : Uptime::min();
  }
  // The streams with consumers that a range delete may remove.
  [[nodiscard]] std::vector<KeyHash> StreamsIn(const Write& range) const;
  // The longest waiting first.
  [[nodiscard]] std::vector<Instant> FirstInLine(KeyHash key, Role role, std::size_t most) const;
  // Those of a role that have yet to look at the key, the longest waiting first.
  [[nodiscard]] std::vector<Instant> YetToLook(KeyHash key, Role role, std::size_t most) const;
  // The same for the first so many consumers of each group, and all whose group is unknown.
  [[nodiscard]] std::vector<Instant> FirstOfEachGroup(KeyHash key, std::size_t most) const;
  // The indexes of the keys that a client has yet to look at, in the order that they are served.
  [[nodiscard]] std::vector<std::size_t> ReadyFor(Instant since,
                                                  std::span<const KeyHash> keys) const;

  // Each of these gives a place to wait at, unless nobody is ahead.
  // For a command that came at that time:
  [[nodiscard]] std::optional<Place> AheadAt(KeyHash key, const KeyUse& use, Uptime came) const;
  [[nodiscard]] std::optional<Place> AheadAnywhere(const KeyUse& use, Uptime came) const;
  // For a blocked client that is about to look at one of its keys:
  [[nodiscard]] std::optional<Place> AheadOf(Place place) const;

 private:
  // How far the line of one role has got.
  struct Progress {
    Instant next = Instant::min();  // The first client that has yet to look.
    std::set<Instant> looked;       // Later ones that have.
  };
  struct Ready {
    [[nodiscard]] bool HoldsUp(const KeyUse& use) const;

    Turn turn;
    std::uint64_t last_entry = 0;    // That put it.
    bool emptied = false;            // By its last write.
    std::map<Role, Progress> roles;  // Those in which someone has yet to look.
  };
  using Standing = std::tuple<KeyHash, Role, Instant>;

  [[nodiscard]] std::optional<Instant> FirstFrom(KeyHash key, Role role, Instant since) const;
  [[nodiscard]] bool HasYetToLook(KeyHash key, Role role, Instant since) const;
  [[nodiscard]] bool IsDestination(KeyHash key) const;
  void PlaceAbsentees(KeyHash key);
  void Advance(KeyHash key, Role role);
  // A ready key that `matters`: one of these, or one from which elements may be moved to them.
  [[nodiscard]] std::optional<Place> FindFeeding(
      std::vector<KeyHash> keys, absl::FunctionRef<bool(KeyHash, const Ready&)> matters) const;
  [[nodiscard]] std::optional<Place> FindReady(
      absl::FunctionRef<bool(KeyHash, const Ready&)> matters) const;

  std::map<Instant, Client> clients_;
  std::map<Instant, KeyHash> groups_;  // Of consumers.
  std::set<Standing> standing_;
  std::map<std::pair<KeyHash, KeyHash>, std::size_t> moves_;  // Clients, by destination and source.
  std::map<KeyHash, std::optional<std::string>> streams_;  // Those with consumers, and their names.
  std::map<KeyHash, Ready> ready_;
  std::uint64_t entries_ = 0;
  Turn next_turn_;
  LinesCopy* copy_ = nullptr;
};

}  // namespace neap::engine
