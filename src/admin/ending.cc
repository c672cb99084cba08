#include "admin/ending.h"

#include "admin/clocks.h"
#include "control/partition_keeper.h"

namespace neap::admin {

Task<Ending> Ending::Prepare(Cluster& cluster, InArchive archive) {
  Ending ending(cluster.runtime());
  if (!cluster.directory().settings().archive) co_return ending;
  ending.erases_archive_ = archive == InArchive::kErased;
  if (const Result<Instant> now = co_await CommonTime(cluster)) ending.archived_until_ = *now;
  ending.prepared_ = cluster.runtime().Now();
  co_return ending;
}

void Ending::Apply(catalog::Database& record) const {
  catalog::Archiving& archiving = record.archiving;
  if (archived_until_ && !archiving.state.off_since) {
    archiving.state.off_since = archived_until_;
    if (runtime_->format() >= Format::kV7)
      archiving.kept_from = *archived_until_ + (runtime_->Now() - prepared_);
  }
  if (erases_archive_) archiving.erase_before = Instant::max();
  control::MarkDropped(record, runtime_->WallTime());
}

}  // namespace neap::admin
