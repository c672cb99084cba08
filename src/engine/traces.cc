#include "engine/traces.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/checksum.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

constexpr Duration kTraceLife = 2 * kLongestTracedLife;

table::Expiry Floor(Instant time) { return std::chrono::floor<std::chrono::milliseconds>(time); }

// Under 2 s, under 4 s, and so on.
int ClassOf(Duration life) {
  const auto pairs_of_s = std::clamp<Duration>(life, 0s, kLongestTracedLife) / 2s;
  return static_cast<int>(std::bit_width(static_cast<unsigned>(pairs_of_s)));
}

std::string KeyOf(FamilyIndex family, std::string_view key, int life_class) {
  const std::uint64_t hash = Checksum(key, family);
  return {kTraceMark,
          static_cast<char>(hash >> 24),
          static_cast<char>(hash >> 16),
          static_cast<char>(hash >> 8),
          static_cast<char>(hash),
          static_cast<char>(life_class)};
}

}  // namespace

void Traces::NoteExpiring(FamilyIndex family, const table::Entry& entry, Instant now) {
  if (!entry.GoneAt(Floor(now)) && entry.GoneAt(Floor(now + kLongestTracedLife))) {
    keys_.insert(KeyOf(family, entry.key, ClassOf(*entry.expiry - now)));
  }
}

void Traces::AppendTo(std::string& writes, FamilyIndex hidden, Instant now) {
  for (const std::string& key : std::exchange(keys_, {})) {
    AppendWrite(writes, hidden, table::Entry{key, {}, Floor(now + kTraceLife)});
  }
}

Task<Result<bool>> Traces::MayHaveExpired(Transaction& transaction, FamilyIndex family,
                                          std::string_view key, Instant after) {
  // A time from before the clock was set back is older than any trace, whatever its date.
  const Duration passed = transaction.PeekTime() - after;
  const bool set_back = passed < 0s;
  for (int life_class = ClassOf(set_back ? kLongestTracedLife : passed); life_class >= 0;
       --life_class) {
    const std::string name = KeyOf(family, key, life_class);
    NEAP_CO_LET(const auto trace, co_await transaction.Get(transaction.hidden_family(), name));
    if (trace && (set_back || trace->expiry >= Floor(after + kTraceLife))) co_return true;
  }
  co_return false;
}

}  // namespace neap::engine
