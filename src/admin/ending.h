// admin/ending.h: what the one swap that drops a database stores. The cluster does the rest.
#pragma once

#include <optional>

#include "admin/cluster.h"

namespace neap::admin {

// Whether what is dropped or purged stays there for `--keep`.
enum class InArchive : std::uint8_t { kKept, kErased };

class Ending {
 public:
  // It reads the hosts' clocks. No moment after this one may need to be restored.
  static Task<Ending> Prepare(Cluster& cluster, InArchive archive = InArchive::kKept);

  // Just before the swap. It changes a record that is dropped already only to add what that lacks.
  void Apply(catalog::Database& record) const;

 private:
  explicit Ending(io::Runtime& runtime) : runtime_(&runtime) {}

  io::Runtime* runtime_;
  bool erases_archive_ = false;
  std::optional<Instant> archived_until_;  // Failing this, the controller dates it.
  Uptime prepared_;
};

}  // namespace neap::admin
