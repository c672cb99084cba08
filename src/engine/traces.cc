#include "engine/traces.h"

#include <utility>

#include "base/checksum.h"
#include "engine/writes.h"

namespace neap::engine {
namespace {

constexpr char kTraceMark = 't';
constexpr Duration kTraceLife = 2 * kLongestTracedLife;

table::Expiry Floor(Instant time) { return std::chrono::floor<std::chrono::milliseconds>(time); }

std::uint32_t Hash(FamilyIndex family, std::string_view key) {
  return static_cast<std::uint32_t>(Checksum(key, family));
}

std::string KeyOfHash(std::uint32_t hash) {
  return {kTraceMark, static_cast<char>(hash >> 24), static_cast<char>(hash >> 16),
          static_cast<char>(hash >> 8), static_cast<char>(hash)};
}

}  // namespace

void Traces::NoteExpiring(FamilyIndex family, const table::Entry& entry, Instant now) {
  if (!entry.GoneAt(Floor(now)) && entry.GoneAt(Floor(now + kLongestTracedLife))) {
    hashes_.insert(Hash(family, entry.key));
  }
}

void Traces::AppendTo(std::string& writes, FamilyIndex hidden, Instant now) {
  for (const std::uint32_t hash : std::exchange(hashes_, {})) {
    AppendWrite(writes, hidden, table::Entry{KeyOfHash(hash), {}, Floor(now + kTraceLife)});
  }
}

std::string Traces::KeyOf(FamilyIndex family, std::string_view key) {
  return KeyOfHash(Hash(family, key));
}

bool Traces::LeftSince(table::Expiry expiry, Instant since, Instant now) {
  // A wait that began before the clock was set back is older than any trace, whatever its date.
  return since > now || expiry >= Floor(since + kTraceLife);
}

}  // namespace neap::engine
