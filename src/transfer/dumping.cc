#include "transfer/dumping.h"

#include <algorithm>

#include "collections/field_expiry.h"
#include "collections/sorted_set.h"
#include "collections/stream.h"
#include "collections/table.h"

namespace neap::transfer {
namespace {

using collections::Direction;
using collections::Item;
using collections::Ranks;
using collections::Stream;
using collections::Type;
using Shelf = Stream::Shelf;

rdb::StreamId IdFor(collections::StreamId id) { return {id.milliseconds, id.sequence}; }

std::optional<std::int64_t> UnixMs(std::optional<engine::Expiry> expiry) {
  return expiry ? std::optional(expiry->time_since_epoch().count()) : std::nullopt;
}

class Dumper {
 public:
  Dumper(rdb::Key key, rdb::Writer& writer, absl::FunctionRef<Result<>()> drain, Meter& meter)
      : key_(std::move(key)), writer_(writer), drain_(drain), meter_(meter) {}

  template <class Kind>
  Task<Result<>> Run(Kind collection, engine::Value value) {
    NEAP_CO_TRY(collection.Load(std::move(value)));
    NEAP_CO_TRY(co_await collection.CheckMended());
    co_return co_await Write(collection);
  }

 private:
  Result<> Begin(rdb::Type type, std::uint64_t count) {
    if (count == 0 && type != rdb::Type::kStream) return collections::Incomplete();
    key_.type = type;
    writer_.BeginKey(key_, count);
    return {};
  }

  bool Add(const rdb::Item& item) {
    writer_.Add(item);
    return GoOn(drain_());
  }

  bool GoOn(Result<> result) {
    if (!result) outcome_ = std::move(result);
    return outcome_.has_value();
  }

  Task<Result<>> WriteWithExpiries(collections::Table& hash) {
    std::uint64_t left = hash.size();
    NEAP_CO_TRY(writer_.BeginExpiringHash(key_, left));
    const auto add = [&](const Item& item, std::optional<engine::Expiry> expiry) {
      if (left-- == 0) return GoOn(collections::Incomplete());
      return Add({item.key, item.value, 0, UnixMs(expiry)});
    };
    NEAP_CO_TRY(co_await hash.ForEachWithExpiry(add));
    co_return outcome_&& left > 0 ? collections::Incomplete() : outcome_;
  }

  Task<Result<>> Write(collections::Table& table) {
    NEAP_CO_TRY(co_await table.Count());
    if (table.expiring_size() > 0) co_return co_await WriteWithExpiries(table);
    NEAP_CO_TRY(
        Begin(table.type() == Type::kHash ? rdb::Type::kHash : rdb::Type::kSet, table.size()));
    const auto add = [this](const Item& item) { return Add({item.key, item.value}); };
    NEAP_CO_TRY(co_await table.ForEach(engine::Contents::kKeysAndValues, add));
    co_return outcome_;
  }

  Task<Result<>> Write(collections::Tree& list) {
    NEAP_CO_TRY(Begin(rdb::Type::kList, list.size()));
    const auto add = [this](const Item& item) { return Add({item.value}); };
    NEAP_CO_TRY(co_await list.ForEach({0, list.size()}, Direction::kUp, add));
    co_return outcome_;
  }

  // Redis loads them soonest from the highest down.
  Task<Result<>> Write(collections::SortedSet& set) {
    NEAP_CO_TRY(Begin(rdb::Type::kSortedSet, set.size()));
    const auto add = [this](const collections::Scored& each) {
      return Add({each.member, {}, each.score});
    };
    NEAP_CO_TRY(co_await set.ForEach({0, set.size()}, Direction::kDown, add));
    co_return outcome_;
  }

  Task<Result<>> Write(Stream& stream) {
    const Shelf shelf = Shelf::Entries();
    NEAP_CO_LET(const Ranks entries, co_await stream.RanksOf(shelf));
    NEAP_CO_TRY(Begin(rdb::Type::kStream, entries.size()));
    std::vector<std::string> words;
    const auto add = [&](const Item& item) {
      const auto views = Stream::Parse<Stream::Words>(item.value);
      if (views.empty() || views.size() % 2 != 0) return GoOn(collections::Incomplete());
      words.assign(views.begin(), views.end());
      return GoOn(writer_.AddEntry(IdFor(shelf.IdOf(item)), words)) && GoOn(drain_());
    };
    NEAP_CO_TRY(co_await stream.ForEach(entries, Direction::kUp, add));
    NEAP_CO_TRY(outcome_);
    NEAP_CO_LET(const Stream::Summary summary, co_await stream.GetSummary());
    NEAP_CO_LET(const Ranks groups, co_await stream.RanksOf(Shelf::Groups()));
    writer_.AddSummary(
        {IdFor(summary.last), IdFor(summary.greatest_deleted), summary.added, groups.size()});
    for (std::uint64_t rank = groups.first; rank < groups.end; ++rank) {
      NEAP_CO_LET(const Item item, co_await stream.At(rank));
      const auto [last, read] = Stream::Parse<Stream::Group>(item.value);
      rdb::Group group{std::string(Shelf::Groups().NameOf(item)), IdFor(last), read};
      // Redis 7.0 lets a tenant set it higher, and Redis 8.12 refuses a whole file for that.
      if (read) group.read = std::min(*read, summary.added);
      NEAP_CO_TRY(co_await WriteGroup(stream, std::move(group)));
    }
    co_return drain_();
  }

  Task<Result<>> WriteGroup(Stream& stream, rdb::Group group) {
    constexpr std::size_t kBytesEach = 160;
    collections::Arena memory(meter_);
    const Shelf consumers = Shelf::Consumers(group.name);
    const auto add_consumer = [&](const Item& item) {
      const auto seen = Stream::Parse<Stream::Consumer>(item.value).seen;
      group.consumers.push_back(
          {std::string(consumers.NameOf(item)), seen.time_since_epoch().count()});
      return memory.Pay(kBytesEach + item.size_bytes()) || GoOn(Meter::Starved());
    };
    NEAP_CO_LET(Ranks ranks, co_await stream.RanksOf(consumers));
    NEAP_CO_TRY(co_await stream.ForEach(ranks, Direction::kUp, add_consumer));
    NEAP_CO_TRY(outcome_);

    const Shelf pendings = Shelf::Pendings(group.name);
    const auto add_pending = [&](const Item& item) {
      const auto [name, delivered, deliveries] = Stream::Parse<Stream::Pending>(item.value);
      const auto owner =
          std::ranges::lower_bound(group.consumers, name, std::less(), &rdb::Group::Consumer::name);
      if (owner == group.consumers.end() || owner->name != name)
        return GoOn(collections::Incomplete());
      group.pending.push_back({IdFor(pendings.IdOf(item)), delivered.time_since_epoch().count(),
                               deliveries, owner - group.consumers.begin()});
      return memory.Pay(kBytesEach) || GoOn(Meter::Starved());
    };
    NEAP_CO_LET(ranks, co_await stream.RanksOf(pendings));
    NEAP_CO_TRY(co_await stream.ForEach(ranks, Direction::kUp, add_pending));
    NEAP_CO_TRY(outcome_);
    writer_.AddGroup(group);
    co_return drain_();
  }

  rdb::Key key_;
  rdb::Writer& writer_;
  absl::FunctionRef<Result<>()> drain_;
  Meter& meter_;
  Result<> outcome_;  // Why a visitor stopped.
};

}  // namespace

Task<Result<>> Dump(engine::Transaction& transaction, collections::Name name, std::uint64_t number,
                    engine::Value value, rdb::Writer& writer, absl::FunctionRef<Result<>()> drain) {
  rdb::Key key{number, std::string(name.key), rdb::Type::kString};
  key.expires_ms = UnixMs(collections::WithKeysExpiry(value).expiry);
  const Type type = collections::TypeOf(value);
  if (type == Type::kString) {
    writer.BeginKey(key, 1);
    writer.Add({value.bytes.view()});
    co_return drain();
  }
  Dumper dumper(std::move(key), writer, drain, transaction.meter());
  switch (type) {
    case Type::kHash:
    case Type::kSet:
      co_return co_await dumper.Run(collections::Table(transaction, name, type), std::move(value));
    case Type::kList:
      co_return co_await dumper.Run(collections::Tree(transaction, name, type), std::move(value));
    case Type::kSortedSet:
      co_return co_await dumper.Run(collections::SortedSet(transaction, name, type),
                                    std::move(value));
    case Type::kStream:
      co_return co_await dumper.Run(Stream(transaction, name, type), std::move(value));
    default:
      co_return collections::WrongType();
  }
}

}  // namespace neap::transfer
