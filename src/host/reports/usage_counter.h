// host/reports/usage_counter.h: counts what each tenant uses of one shard, for the UsageRecorder.
#pragma once

#include <map>

#include "host/reports/usage_api.h"
#include "replication/replicas.h"
#include "tenancy/shares.h"

namespace neap::host {

class UsageCounter {
 public:
  UsageCounter(replication::Replicas& replicas, tenancy::Shares& shares)
      : replicas_(replicas), shares_(shares) {}

  void NoteJob(DbId db, std::uint64_t input_bytes);
  // All since the last call, which was `elapsed` ago.
  Task<std::map<DbId, UsageRow>> Take(Duration elapsed);

 private:
  Task<> CountStorage(Duration elapsed);
  void Add(DbId id, std::string_view name, const tenancy::BilledUsage& usage);
  void Add(const catalog::Database& record, const tenancy::BilledUsage& usage);

  replication::Replicas& replicas_;
  tenancy::Shares& shares_;
  std::map<DbId, UsageRow> fresh_;
  std::map<DbId, std::uint64_t> led_;  // The epoch in which each was led, when last counted.
};

}  // namespace neap::host
