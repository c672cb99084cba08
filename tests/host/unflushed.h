// A cluster that, as at Neap's defaults, flushes nothing for its age and little for its size.
#pragma once

#include <gtest/gtest.h>

#include "tests/host/cluster.h"

namespace neap::host {

inline void KeepWritesUnflushed(Cluster& cluster, std::uint64_t disk_bytes) {
  cluster.Change([](catalog::Database& record) {
    record.settings.interval = 168h;
    record.settings.slice_bytes = kGiB;
    record.pinned = true;
  });
  for (std::size_t host = 0; host < 3; ++host) {
    cluster.machine(host).Kill();
    cluster.machine(host).disk().conditions().capacity_bytes = disk_bytes;
    Options options = cluster.OptionsOf(host);
    options.memory_bytes = 256 * kMiB;
    cluster.Start(host, options);
  }
  ASSERT_TRUE(cluster.Settle());
}

// Like the cluster's first database, but on these hosts.
inline void CreateBeside(Cluster& cluster, DbId id, std::string name, std::vector<NodeName> hosts) {
  catalog::Catalog catalog(cluster.worker().runtime(), cluster.worker().consensus());
  const catalog::Database model = cluster.Record();
  catalog::Database record{.id = id,
                           .name = std::move(name),
                           .created = cluster.world().WallTime(),
                           .settings = model.settings,
                           .passwords = model.passwords,
                           .wanted = std::move(hosts)};
  record.pinned = true;
  ASSERT_TRUE(cluster.world().Run(catalog.Create(record)));
  cluster.world().RunFor(3s);
}

}  // namespace neap::host
