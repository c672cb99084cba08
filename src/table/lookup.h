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

// A key, hashed once for all the runs that are asked. It points to the key.
struct Probe {
  explicit Probe(std::string_view wanted, Meter& charged = Meter::Unlimited())
      : key(wanted), hash(HashKey(wanted)), meter(&charged) {}

  std::string_view key;
  std::uint64_t hash;
  Meter* meter;  // For the blocks that have to be read.
};

// How far a glance goes for a block that is not in the cache. See Run::Glance.
enum class GlanceDepth : std::uint8_t { kCache, kPageCache };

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
