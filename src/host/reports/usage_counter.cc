#include "host/reports/usage_counter.h"

#include "host/office.h"
#include "host/reports/figures.h"
#include "host/reports/traffic.h"
#include "host/reports/usage_recorder.h"

namespace neap::host {

void UsageCounter::NoteJob(DbId db, std::uint64_t input_bytes) {
  if (const replication::Replica* const replica = replicas_.Find(db))
    Add(replica->record(), {.pool_bytes = input_bytes});
}

void UsageCounter::Add(const catalog::Database& record, const tenancy::BilledUsage& usage) {
  Add(record.partition ? record.partition->first : record.id, TenantName(record.name), usage);
}

void UsageCounter::Add(DbId id, std::string_view name, const tenancy::BilledUsage& usage) {
  if (usage == tenancy::BilledUsage{}) return;
  fresh_.try_emplace(id, id, std::string(name)).first->second.usage.Add(usage);
}

Task<std::map<DbId, UsageRow>> UsageCounter::Take(Duration elapsed) {
  co_await VisitShares(
      replicas_.context().runtime, shares_,
      [&](const std::string& name, DbId id, auto& share) { Add(id, name, share.TakeUsage()); });
  co_await CountStorage(elapsed);
  co_return std::exchange(fresh_, {});
}

// It counts only a stretch at both of whose ends it served in one epoch. Nobody else led between.
Task<> UsageCounter::CountStorage(Duration elapsed) {
  std::map<DbId, std::uint64_t> led;
  co_await VisitReplicas(replicas_, [&](const replication::Replica& replica) {
    replication::Primary* const primary = replica.primary();
    if (primary == nullptr || !primary->serving()) return;
    const DbId id = replica.record().id;
    led.emplace(id, primary->epoch());
    // After a long pause it may have yet to hear that it was replaced.
    const auto before = led_.find(id);
    if (before == led_.end() || before->second != primary->epoch() ||
        elapsed > UsageRecorder::kPeriod + 2s)
      return;
    const std::uint64_t bytes = FileBytes(replica) -
                                ForeignBytes(replica.store().history().manifest()) +
                                primary->engine()->Report().unflushed_bytes;
    Add(replica.record(),
        {.stored_byte_hours = static_cast<double>(bytes) * ToSeconds(elapsed) / ToSeconds(1h)});
  });
  led_ = std::move(led);
}

}  // namespace neap::host
