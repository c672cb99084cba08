#include "collections/stream.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "collections/stored_members.h"

namespace neap::collections {
namespace {

constexpr char kGroupMark = 'a';
// All that belongs to a group comes after this and its name.
constexpr char kInGroupMark = 'b';
constexpr char kConsumerMark = 'c';
constexpr char kOwnedMark = 'o';
constexpr char kPendingMark = 'p';

constexpr std::size_t kIdBytes = 2 * sizeof(std::uint64_t);

// One that is too long can't have been stored, and no more can the start of it that this keeps.
std::string_view Bounded(std::string_view name) {
  return name.substr(0, Stream::kMaxNameBytes + 1);
}

std::string GroupPrefix(std::string_view group) { return kInGroupMark + Encode(Bounded(group)); }

std::string After(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  ++prefix.back();
  return prefix;
}

}  // namespace

std::optional<StreamId> StreamId::Next() const {
  if (*this == Greatest()) return std::nullopt;
  return StreamId{milliseconds + (sequence == UINT64_MAX ? 1 : 0), sequence + 1};
}

std::optional<StreamId> StreamId::Previous() const {
  if (*this == StreamId{}) return std::nullopt;
  return StreamId{milliseconds - (sequence == 0 ? 1 : 0), sequence - 1};
}

Stream::Shelf Stream::Shelf::Entries() { return Shelf({kEntryMark}); }

Stream::Shelf Stream::Shelf::Groups() { return Shelf({kGroupMark}); }

Stream::Shelf Stream::Shelf::Consumers(std::string_view group) {
  return Shelf(GroupPrefix(group) + kConsumerMark);
}

Stream::Shelf Stream::Shelf::Pendings(std::string_view group,
                                      std::optional<std::string_view> consumer) {
  return Shelf(GroupPrefix(group) +
               (consumer ? kOwnedMark + Encode(Bounded(*consumer)) : std::string{kPendingMark}));
}

std::string Stream::Shelf::KeyOf(StreamId id) const {
  std::string key = prefix_ + std::string(kIdBytes, '\0');
  auto* const digits = reinterpret_cast<unsigned char*>(&key[prefix_.size()]);
  boost::endian::store_big_u64(digits, id.milliseconds);
  boost::endian::store_big_u64(digits + sizeof id.milliseconds, id.sequence);
  return key;
}

std::string Stream::Shelf::KeyOf(std::string_view name) const {
  return prefix_ + std::string(Bounded(name));
}

StreamId Stream::Shelf::IdOf(const Item& item) const {
  const std::string_view name = NameOf(item);
  if (name.size() != kIdBytes) return {};
  const auto* const digits = reinterpret_cast<const unsigned char*>(name.data());
  return {boost::endian::load_big_u64(digits),
          boost::endian::load_big_u64(digits + sizeof(std::uint64_t))};
}

std::string_view Stream::Shelf::NameOf(const Item& item) const {
  return item.key.substr(std::min(prefix_.size(), item.key.size()));
}

Task<Result<bool>> Stream::Put(std::string key, std::string encoded) {
  NEAP_CO_LET(const Position position, co_await Find(key));
  NEAP_CO_TRY(co_await (position.value ? Replace(position.rank, encoded)
                                       : Insert(position.rank, {key, encoded})));
  co_return position.value.has_value();
}

Task<Result<bool>> Stream::Remove(std::string key) {
  NEAP_CO_LET(const Position position, co_await Find(key));
  NEAP_CO_TRY(
      co_await (position.value ? Tree::Erase({position.rank, position.rank + 1}) : CheckMended()));
  co_return position.value.has_value();
}

Task<Result<>> Stream::Erase(Ranks ranks) {
  NEAP_CO_TRY(co_await CheckMended());
  co_return co_await Tree::Erase(ranks);
}

Task<Result<Ranks>> Stream::Between(std::string start, std::string end) {
  NEAP_CO_LET(const Position first, co_await Find(start));
  NEAP_CO_LET(const Position beyond, co_await Find(end));
  co_return Ranks{first.rank, std::max(first.rank, beyond.rank)};
}

Task<Result<Ranks>> Stream::RanksOf(Shelf shelf) {
  return Between(shelf.prefix_, After(shelf.prefix_));
}

Task<Result<Ranks>> Stream::RanksOf(Shelf shelf, Ids ids) {
  return Between(shelf.KeyOf(ids.first), shelf.KeyOf(ids.last) + '\0');
}

Task<Result<Stream::Summary>> Stream::GetSummary() {
  NEAP_CO_LET(const auto summary, co_await Get<Summary>(std::string(kSummaryKey)));
  co_return summary.value_or(Summary{});
}

Task<Result<bool>> Stream::PutSummary(const Summary& summary) {
  return Put(std::string(kSummaryKey), Encode(summary));
}

Task<Result<>> Stream::Assign(std::string_view group, StreamId id, Pending pending) {
  const std::string key = Shelf::Pendings(group).KeyOf(id);
  NEAP_CO_LET(const auto old, co_await Get<Pending>(key));
  if (old && old->consumer != pending.consumer) {
    NEAP_CO_TRY(co_await Remove(Shelf::Pendings(group, old->consumer).KeyOf(id)));
  }
  NEAP_CO_TRY(co_await Put(key, Encode(pending)));
  NEAP_CO_TRY(co_await Put(Shelf::Pendings(group, pending.consumer).KeyOf(id), Encode(pending)));
  co_return {};
}

Task<Result<bool>> Stream::Acknowledge(std::string_view group, StreamId id) {
  const std::string key = Shelf::Pendings(group).KeyOf(id);
  NEAP_CO_LET(const auto old, co_await Get<Pending>(key));
  if (old) NEAP_CO_TRY(co_await Remove(Shelf::Pendings(group, old->consumer).KeyOf(id)));
  co_return co_await Remove(key);
}

Task<Result<bool>> Stream::RemoveGroup(std::string_view group) {
  NEAP_CO_LET(const Ranks own, co_await RanksOf(Shelf(GroupPrefix(group))));
  NEAP_CO_TRY(co_await Erase(own));
  co_return co_await Remove(Shelf::Groups().KeyOf(group));
}

Task<Result<std::uint64_t>> Stream::RemoveConsumer(std::string_view group,
                                                   std::string_view consumer) {
  NEAP_CO_TRY(co_await CheckMended());
  const Shelf shelf = Shelf::Pendings(group, consumer);
  NEAP_CO_LET(const Ranks owned, co_await RanksOf(shelf));
  for (std::uint64_t left = owned.size(); left > 0; --left) {
    NEAP_CO_LET(const Item item, co_await At(owned.first));
    NEAP_CO_TRY(co_await Acknowledge(group, shelf.IdOf(item)));
  }
  NEAP_CO_TRY(co_await Remove(Shelf::Consumers(group).KeyOf(consumer)));
  co_return owned.size();
}

Task<Result<bool>> Stream::Mend() {
  NEAP_CO_LET(const Mended mended, co_await Tree::Mend());
  // Until then the summary may be on a leaf that has yet to be put back.
  if (mended.whole && size() > 0) NEAP_CO_TRY(co_await MendSummary(mended.gaps));
  co_return mended.whole;
}

// If it was lost, no id that the stream still knows of may be given out again.
Task<Result<>> Stream::MendSummary(std::span<const std::string_view> gaps) {
  NEAP_CO_LET(const auto stored, co_await Get<Summary>(std::string(kSummaryKey)));
  Summary summary = stored.value_or(Summary{});
  const Shelf shelf = Shelf::Entries();
  NEAP_CO_LET(const Ranks entries, co_await RanksOf(shelf));
  if (entries.size() > 0) {
    NEAP_CO_LET(const Item last, co_await At(entries.end - 1));
    summary.last = std::max(summary.last, shelf.IdOf(last));
  }
  summary.added = std::max(summary.added, entries.size());
  for (const std::string_view gap : gaps) {
    NEAP_CO_LET(const Position position, co_await Find(gap));
    if (position.value || !gap.starts_with(kEntryMark)) continue;
    summary.greatest_deleted = std::max(summary.greatest_deleted, shelf.IdOf({gap}));
    summary.last = std::max(summary.last, summary.greatest_deleted);
  }
  if (!stored) {
    NEAP_CO_LET(const Ranks groups, co_await RanksOf(Shelf::Groups()));
    NEAP_CO_TRY(co_await ForEach(groups, Direction::kUp, [&](const Item& item) {
      const auto group = Parse<Group>(item.value);
      // A group may be set to any id, but one with no count has read nothing there.
      if (group.read) summary.last = std::max(summary.last, group.last);
      summary.added = std::max(summary.added, group.read.value_or(0));
      return true;
    }));
  }
  if (!stored || Encode(summary) != Encode(*stored)) NEAP_CO_TRY(co_await PutSummary(summary));
  co_return {};
}

Task<Result<bool>> Stream::MendGroups(std::string& next_key) {
  constexpr int kRecordsAtOnce = 256;
  const std::string start{kInGroupMark};
  for (int left = kRecordsAtOnce; left > 0; --left) {
    NEAP_CO_LET(const Ranks rest, co_await Between(std::max(next_key, start), After(start)));
    if (rest.size() == 0) co_return true;
    NEAP_CO_LET(const Item item, co_await At(rest.first));
    next_key = std::string(item.key) + '\0';
    NEAP_CO_TRY(co_await MendInGroup(item));
  }
  co_return false;
}

Task<Result<>> Stream::MendInGroup(Item item) {
  const auto group = Parse<std::string_view>(item.key.substr(1));
  NEAP_CO_LET(const auto known, co_await Get<Group>(Shelf::Groups().KeyOf(group)));
  if (!known) {
    NEAP_CO_TRY(co_await Remove(std::string(item.key)));
    co_return {};
  }
  if (item.key.starts_with(Shelf::Consumers(group).prefix_)) co_return {};

  const auto pending = Parse<Pending>(item.value);
  const StreamId id = Shelf("").IdOf({item.key.substr(item.key.size() - kIdBytes)});
  NEAP_CO_LET(const auto shared, co_await Get<Pending>(Shelf::Pendings(group).KeyOf(id)));
  // Another consumer has been given it since.
  if (shared && shared->consumer != pending.consumer) {
    NEAP_CO_TRY(co_await Remove(std::string(item.key)));
    co_return {};
  }
  NEAP_CO_LET(const auto own,
              co_await Get<Pending>(Shelf::Pendings(group, pending.consumer).KeyOf(id)));
  if (!shared || !own) NEAP_CO_TRY(co_await Assign(group, id, pending));
  const std::string key = Shelf::Consumers(group).KeyOf(pending.consumer);
  NEAP_CO_LET(const auto consumer, co_await Get<Consumer>(key));
  if (!consumer) NEAP_CO_TRY(co_await Put(key, Encode(Consumer{pending.delivered})));
  co_return {};
}

}  // namespace neap::collections
