// collections/stream.h: a stream, with its groups and what they have yet to acknowledge.
//
// All of it is one tree, whose keys begin with what they are. So each count is a difference of
// ranks.
#pragma once

#include <compare>
#include <span>
#include <vector>

#include "collections/tree.h"

namespace neap::collections {

struct StreamId {
  [[nodiscard]] static StreamId Greatest() { return {UINT64_MAX, UINT64_MAX}; }
  // Absent at the ends.
  [[nodiscard]] std::optional<StreamId> Next() const;
  [[nodiscard]] std::optional<StreamId> Previous() const;

  std::uint64_t milliseconds = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const StreamId&) const = default;
};

// Both ends are included.
struct Ids {
  StreamId first;
  StreamId last = StreamId::Greatest();
};

class Stream : private Tree {
 public:
  using Words = std::vector<std::string_view>;

  struct Summary {
    StreamId last;
    StreamId greatest_deleted;
    std::uint64_t added = 0;
  };
  struct Group {
    StreamId last;
    std::optional<std::uint64_t> read;
  };
  struct Consumer {
    engine::Expiry seen;
  };
  struct Pending {
    std::string_view consumer;
    engine::Expiry delivered;
    std::uint64_t deliveries = 0;
  };

  // A stretch of the tree, whose keys all end with an id or all with a name.
  class Shelf {
   public:
    [[nodiscard]] static Shelf Entries();                          // Of Words.
    [[nodiscard]] static Shelf Groups();                           // Of Group.
    [[nodiscard]] static Shelf Consumers(std::string_view group);  // Of Consumer.
    // Of Pending. Each is on its group's shelf and on its consumer's.
    [[nodiscard]] static Shelf Pendings(std::string_view group,
                                        std::optional<std::string_view> consumer = {});

    [[nodiscard]] std::string KeyOf(StreamId id) const;
    [[nodiscard]] std::string KeyOf(std::string_view name) const;
    [[nodiscard]] StreamId IdOf(const Item& item) const;
    [[nodiscard]] std::string_view NameOf(const Item& item) const;

   private:
    friend class Stream;
    explicit Shelf(std::string prefix) : prefix_(std::move(prefix)) {}

    std::string prefix_;
  };

  // Of a group or a consumer.
  static constexpr std::size_t kMaxNameBytes = kKiB;
  // The summary changes with each new entry, and so mostly shares its page.
  static constexpr std::string_view kSummaryKey = "s";

  using Tree::At;
  using Tree::CheckMended;
  using Tree::existed;
  using Tree::ForEach;
  using Tree::large;
  using Tree::Load;
  using Tree::Save;
  using Tree::Tree;

  // Views in it last as long as the item's.
  template <class Record>
  [[nodiscard]] static Record Parse(std::string_view value) {
    const Bytes bytes(nullptr, value);
    return Decoder(bytes).Take<Record>();
  }

  // Views in it last as long as the stream.
  template <class Record>
  Task<Result<std::optional<Record>>> Get(std::string key) {
    NEAP_CO_LET(const Position position, co_await Find(key));
    co_return position.value ? std::optional(Parse<Record>(*position.value)) : std::nullopt;
  }
  // These two return whether the key was there.
  Task<Result<bool>> Put(std::string key, std::string encoded);
  Task<Result<bool>> Remove(std::string key);

  Task<Result<>> Erase(Ranks ranks);

  Task<Result<Ranks>> RanksOf(Shelf shelf);
  Task<Result<Ranks>> RanksOf(Shelf shelf, Ids ids);

  // Putting it makes the stream exist.
  Task<Result<Summary>> GetSummary();
  Task<Result<bool>> PutSummary(const Summary& summary);

  // It takes the entry from any other consumer of the group.
  Task<Result<>> Assign(std::string_view group, StreamId id, Pending pending);
  Task<Result<bool>> Acknowledge(std::string_view group, StreamId id);
  Task<Result<bool>> RemoveGroup(std::string_view group);
  // Returns how many entries it had pending.
  Task<Result<std::uint64_t>> RemoveConsumer(std::string_view group, std::string_view consumer);

  // These are for a large one, after a salvage, on the same terms as SortedSet's.
  //
  // Forgets lost pages. Their entries count as deleted.
  Task<Result<bool>> Mend();
  // Makes the records of groups, consumers and pending entries agree again.
  Task<Result<bool>> MendGroups(std::string& next_key);

 private:
  Task<Result<Ranks>> Between(std::string start, std::string end);
  Task<Result<>> MendSummary(std::span<const std::string_view> gaps);
  Task<Result<>> MendInGroup(Item item);
};

}  // namespace neap::collections
