// catalog/backups.h: where backups have been made, so that a purge can name what it did not reach.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/records.h"
#include "io/consensus.h"

namespace neap::catalog {

struct Backup {
  static constexpr std::size_t kFieldsInV5 = 4;

  std::uint64_t phase_seed = 0;  // Which a restored database shares with the one in the backup.
  std::string database;
  std::string place;
  Instant begun{};         // The latest to that place.
  bool destroyed = false;  // On an operator's word.
};

// The place that stands for any other backups of a database that the catalog has no
// record of, and that has been restored here.
inline constexpr const char* kUnknownPlaces = "?";

Task<Result<>> NoteBackup(io::Consensus& consensus, Backup backup);
// With a seed, only those that have it.
Task<Result<std::vector<Backup>>> ListBackups(io::Consensus& consensus,
                                              std::optional<std::uint64_t> phase_seed);

}  // namespace neap::catalog
