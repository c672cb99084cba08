#include "catalog/backups.h"

#include "base/checksum.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

std::string Prefix(std::uint64_t phase_seed) {
  return fmt::format("{}{:016x}/", layout::kBackups, phase_seed);
}

}  // namespace

Task<Result<>> NoteBackup(io::Consensus& consensus, Backup backup) {
  io::Consensus::Item found{
      fmt::format("{}{:016x}", Prefix(backup.phase_seed), Checksum(backup.place)), {}};
  while (true) {
    std::vector<io::Consensus::Item> writes{{found.key, layout::ToValue(backup)}};
    NEAP_CO_LET(auto swapped, co_await consensus.Swap(found, std::move(writes)));
    if (swapped.applied) co_return {};
    found.value = std::move(swapped.found);
  }
}

Task<Result<std::vector<Backup>>> ListBackups(io::Consensus& consensus,
                                              std::optional<std::uint64_t> phase_seed) {
  NEAP_CO_LET(const auto listing,
              co_await consensus.List(phase_seed ? Prefix(*phase_seed) : layout::kBackups));
  std::vector<Backup> backups;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(backups.emplace_back(), layout::FromValue<Backup>(key, value.value_or("")));
  }
  co_return backups;
}

}  // namespace neap::catalog
