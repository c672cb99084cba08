#include "transfer/records.h"

#include <algorithm>
#include <array>

#include "collections/stream.h"

namespace neap::transfer {
namespace {

using collections::Stream;
using Shelf = Stream::Shelf;

collections::StreamId IdFor(rdb::StreamId id) { return {id.milliseconds, id.sequence}; }

// Commands subtract it from the present, which must not overflow.
engine::Expiry TimeFor(std::int64_t milliseconds) {
  return engine::Expiry(std::chrono::milliseconds(std::max<std::int64_t>(milliseconds, 0)));
}

}  // namespace

collections::Type TypeFor(rdb::Type type) {
  using enum collections::Type;
  constexpr std::array kTypes{kString, kList, kSet, kSortedSet, kHash, kStream};
  return kTypes.at(static_cast<std::size_t>(type));
}

std::optional<engine::Expiry> ExpiryFor(std::optional<std::int64_t> unix_ms) {
  if (!unix_ms) return std::nullopt;
  return engine::Expiry(std::chrono::milliseconds(*unix_ms));
}

Result<> CheckSize(std::string_view what, std::size_t bytes, std::size_t most_bytes) {
  if (bytes <= most_bytes) return {};
  return Fail(ErrorKind::kInvalid, "{} has {} bytes, and the limit is {}", what, bytes, most_bytes);
}

Result<> CheckItem(rdb::Type type, const rdb::Item& item) {
  const std::size_t bytes = item.bytes.size();
  if (type == rdb::Type::kString) return CheckSize("a string", bytes, engine::kMaxValueBytes);
  if (type == rdb::Type::kList)
    return CheckSize("an element", bytes, collections::kMaxElementBytes);
  NEAP_TRY(CheckSize("a field or member", bytes, collections::kMaxMemberBytes));
  return CheckSize("the value of a field", item.field_value.size(), collections::kMaxElementBytes);
}

Result<> PutEntry(rdb::StreamId id, std::span<const std::string> words, PutRecord put) {
  const std::string value = Encode(Stream::Words(words.begin(), words.end()));
  NEAP_TRY(CheckSize("a stream entry", value.size(), collections::kMaxElementBytes));
  put(Shelf::Entries().KeyOf(IdFor(id)), value);
  return {};
}

Result<> PutSummary(const rdb::StreamSummary& summary, PutRecord put) {
  if (summary.added > INT64_MAX)
    return Fail(ErrorKind::kInvalid, "a stream counts too many entries");
  put(Stream::kSummaryKey,
      Encode(Stream::Summary{IdFor(summary.last), IdFor(summary.greatest_deleted), summary.added}));
  return {};
}

Result<> PutGroup(const rdb::Group& group, PutRecord put) {
  NEAP_TRY(CheckSize("the name of a group", group.name.size(), Stream::kMaxNameBytes));
  put(Shelf::Groups().KeyOf(group.name), Encode(Stream::Group{IdFor(group.last), group.read}));
  for (const auto& [name, seen_ms] : group.consumers) {
    NEAP_TRY(CheckSize("the name of a consumer", name.size(), Stream::kMaxNameBytes));
    put(Shelf::Consumers(group.name).KeyOf(name), Encode(Stream::Consumer{TimeFor(seen_ms)}));
  }
  for (const auto& [id, delivered_ms, deliveries, consumer] : group.pending) {
    if (!consumer) {
      return Fail(ErrorKind::kInvalid,
                  "a pending entry has no consumer, as after XNACK: claim it first");
    }
    const std::string& name = group.consumers[*consumer].name;
    const std::string value = Encode(Stream::Pending{name, TimeFor(delivered_ms), deliveries});
    put(Shelf::Pendings(group.name).KeyOf(IdFor(id)), value);
    put(Shelf::Pendings(group.name, name).KeyOf(IdFor(id)), value);
  }
  return {};
}

}  // namespace neap::transfer
