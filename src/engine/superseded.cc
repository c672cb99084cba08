#include "engine/superseded.h"

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "engine/writes.h"

namespace neap::engine {
namespace {

// What it takes to remember a write, and so the least that is worth dropping.
constexpr std::size_t kNoteBytes = 128;
constexpr std::size_t kVisitCost = 64;

struct Latest {
  const char* write;
  bool typed;
  bool makes_collection;
};

// Where they begin.
Task<absl::btree_set<const char*>> FindSuperseded(std::string_view rest, Meter& meter) {
  absl::btree_set<const char*> superseded;
  absl::flat_hash_map<std::pair<FamilyIndex, std::string_view>, Latest> latest;
  Meter::Loan loan(meter);
  while (!rest.empty()) {
    if (meter.MustRest()) co_await meter.Rest();
    if (!loan.Resize(latest.size() * kNoteBytes)) co_return {};
    const char* const start = rest.data();
    const Write write = TakeWrite(rest);
    const table::Entry& entry = write.entry;
    meter.Spend(kVisitCost + entry.key.size());
    if (write.deletes_range) {
      latest.clear();
      continue;
    }
    if (write.patches) {
      latest.erase(std::pair(write.family, entry.key));
      continue;
    }
    bool was_typed = false;
    if (const auto earlier = latest.extract(std::pair(write.family, entry.key))) {
      was_typed = earlier.mapped().typed;
      if (was_typed == entry.typed && !earlier.mapped().makes_collection)
        superseded.insert(earlier.mapped().write);
    }
    if (entry.value.size() >= kNoteBytes)
      latest[{write.family, entry.key}] = {start, entry.typed, entry.typed && !was_typed};
  }
  co_return superseded;
}

}  // namespace

Task<> DropSuperseded(std::string& writes, std::size_t from, std::span<std::size_t> patches,
                      Meter& meter) {
  std::string_view rest = std::string_view(writes).substr(from);
  const absl::btree_set<const char*> superseded = co_await FindSuperseded(rest, meter);
  if (superseded.empty()) co_return;
  std::size_t kept_bytes = from;
  auto patch = std::ranges::lower_bound(patches, from);
  while (!rest.empty()) {
    if (meter.MustRest()) co_await meter.Rest();
    const std::string_view write = TakeWrites(rest, 1);
    if (superseded.contains(write.data())) continue;
    if (patch != patches.end() && writes.data() + *patch == write.data()) *patch++ = kept_bytes;
    std::memmove(writes.data() + kept_bytes, write.data(), write.size());
    kept_bytes += write.size();
    meter.Spend(kVisitCost + write.size());
  }
  writes.resize(kept_bytes);
}

}  // namespace neap::engine
