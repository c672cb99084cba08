// admin/archive_proof.h: has a database read back from the archive, before anything relies on it.
#pragma once

#include "admin/partitions.h"
#include "archive/read_back.h"

namespace neap::admin {

// For a rewind, which reads the store itself.
class ProofOfPresent {
 public:
  ProofOfPresent(Cluster& cluster, const archive::Vault& vault, catalog::Database first);
  ProofOfPresent(const ProofOfPresent&) = delete;
  ProofOfPresent& operator=(const ProofOfPresent&) = delete;

  // One try at ArchivePresent, and at reading what earlier tries have not of that moment. If that
  // is damaged, the next try begins with having it mended. kInvalid once that has not helped.
  Task<Result<Instant>> Try();

 private:
  Cluster& cluster_;
  archive::Vault vault_;
  catalog::Database first_;
  archive::ReadBack read_back_;
  std::size_t objects_ = 0;
  int readings_ = 0;
  int damaged_readings_ = 0;
  bool needs_mending_ = false;
};

// Until then every moment has what is to be erased, so a database that ended would leave none.
[[nodiscard]] Result<> CheckNoErasureWaits(std::span<const catalog::Database> partitions);

// The hosts do the reading for these two, and upload again what the store has lost. They
// skip that if this fails.
[[nodiscard]] Result<> CheckHostsCanReadBack(Cluster& cluster, const catalog::Database& record);

// Records the drop of a database that is archived, or fails if that could not be undone. It leaves
// any other alone. DropPartitions does the rest.
Task<Result<>> DropOnceArchived(Cluster& cluster, Partitions partitions);
// What was wrong with the archive of that database, or could not be checked.
Task<Result<std::vector<std::string>>> VerifyArchived(Cluster& cluster, std::string name);

}  // namespace neap::admin
