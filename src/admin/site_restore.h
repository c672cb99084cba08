// admin/site_restore.h: a lost cluster's databases, from its archive and the key alone.
#pragma once

#include "admin/archive_restore.h"

namespace neap::admin {

struct SiteRestore {
  catalog::ArchiveStore store;
  std::string key;
  std::optional<std::uint64_t> id;  // Needed if the key opens several clusters' archives there.
  std::vector<std::string> names;   // With none, all that were not dropped.
  // How purges are to name the archive, given its path or URL.
  std::function<std::string(const std::string&)> place_of = std::identity();
  bool accept_loss = false;  // One that is damaged gets its latest moment that is whole.
};

struct SiteRestored {
  struct Database {
    Result<Instant> moment;
    bool existed = false;  // An earlier run had restored it.
    std::string caution;
  };

  std::string place;  // As purges name it from now on.
  std::map<std::string, Database> databases;
  std::vector<std::string> dropped;  // And so left out.
  Result<> usage;                    // It comes back only with the whole site.
};

// Each gets its newest moment, and its last passwords and settings. It goes on past one that fails.
// It only reads the store, since the other cluster may yet return.
Task<Result<SiteRestored>> RestoreSite(Cluster& cluster, archive::OpenStore open_store,
                                       SiteRestore request);

}  // namespace neap::admin
