// table/lookup.h: the question and the answer when a run is asked for one key.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/meter.h"
#include "table/entry.h"
#include "table/filter.h"

namespace neap::table {

class Fetches;

// What a lookup is to leave in the cache.
enum class Warmth : std::uint8_t { kIndex, kRow, kBlock };

// Where one reader's last miss was, among keys that tend to be read together.
struct Trail {
  std::size_t prefix_bytes = 0;  // What the keys of such a group have in common.
  std::uint64_t group = 0;
  std::uint64_t offset = 0;
  std::size_t window_bytes = 0;
};

// A key, hashed once for all the runs that are asked. It points to the key.
struct Probe {
  explicit Probe(std::string_view wanted, Meter& charged = Meter::Unlimited())
      : key(wanted), hash(HashKey(wanted)), meter(&charged) {}

  std::string_view key;
  std::uint64_t hash;
  Meter* meter;  // For the blocks that have to be read.
  Trail* trail = nullptr;
  // Set if nobody needs the value. No large one is then read, and only the answer's kind counts.
  std::optional<Warmth> warming;
};

// How far a glance goes for a block that is not in the cache. See Run::Glance.
struct GlanceDepth {
  // With these it looks there and in the page cache, and else asks for the block to be fetched.
  Fetches* fetches = nullptr;
};

// What one run says about a key.
struct Found {
  enum class Kind : std::uint8_t {
    kNothing,  // Ask the next older run.
    kDeleted,  // By a tombstone or a range tombstone.
    kValue,    // Perhaps expired.
  };

  Kind kind = Kind::kNothing;
  Bytes value;  // It may keep a whole block in memory.
  std::optional<Expiry> expiry;
  bool typed = false;
  ExpiryOwner expiry_owner = ExpiryOwner::kUnsaid;
};

}  // namespace neap::table
