// rdb/contents.h: what a snapshot of Redis or Valkey holds, a piece at a time, whatever its
// encoding.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace neap::rdb {

enum class Type : std::uint8_t { kString, kList, kSet, kSortedSet, kHash, kStream };

struct Key {
  std::uint64_t database = 0;  // As for SELECT.
  std::string name;
  Type type{};
  std::optional<std::int64_t> expires_ms;  // Times are Unix milliseconds.
};

// A string's one value, or an element, member or field.
struct Item {
  std::string_view bytes;
  std::string_view field_value;
  double score = 0;
  std::optional<std::int64_t> field_expires_ms;
};

struct StreamId {
  std::uint64_t milliseconds = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const StreamId&) const = default;
};

struct StreamSummary {
  StreamId last;
  StreamId greatest_deleted;
  std::uint64_t added = 0;
  std::uint64_t groups = 0;
};

struct Group {
  struct Consumer {
    std::string name;
    std::int64_t seen_ms = 0;
  };
  struct Pending {
    StreamId id;
    std::int64_t delivered_ms = 0;
    std::uint64_t deliveries = 0;
    std::optional<std::size_t> consumer;  // Absent after XNACK.
  };

  std::string name;
  StreamId last;
  std::optional<std::uint64_t> read;
  std::vector<Consumer> consumers;
  std::vector<Pending> pending;  // By id.
};

// After each key come its items. For a stream they are its entries, its summary, and its groups.
// Views last only for the call. An error ends the reading.
class Sink {
 public:
  virtual ~Sink() = default;

  virtual Result<> OnKey(const Key& key) = 0;
  virtual Result<> OnItem(const Item& item) = 0;
  // Names and values alternate.
  virtual Result<> OnEntry(StreamId id, std::span<const std::string> words) = 0;
  virtual Result<> OnSummary(const StreamSummary& summary) = 0;
  virtual Result<> OnGroup(const Group& group) = 0;
  // So many words of a value were read that give nothing, as those of a deleted entry.
  virtual Result<> OnPassedOver(std::size_t /*words*/) { return {}; }
  virtual Result<> OnKeyEnd() { return {}; }
  // Something that is no key's value and was passed over, such as "a library of functions".
  virtual Result<> OnOmitted(std::string_view what) = 0;
};

}  // namespace neap::rdb
