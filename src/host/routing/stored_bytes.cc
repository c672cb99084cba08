#include "host/routing/stored_bytes.h"

#include "host/office.h"
#include "replication/primary.h"

namespace neap::host {

std::uint64_t OwnFileBytes(replication::Replica& replica) {
  const std::uint64_t files = FileBytes(replica);
  return files - std::min(files, ForeignBytes(replica.store().history().manifest()));
}

Result<std::uint64_t> StoredBytesHere(replication::Replicas& replicas, DbId id) {
  replication::Primary* const primary = replicas.PrimaryOf(id);
  if (primary == nullptr || !primary->serving())
    return Fail(ErrorKind::kUnavailable, "this host is not its primary");
  return OwnFileBytes(*replicas.Find(id)) + primary->engine()->memory_bytes();
}

Task<Result<std::uint64_t>> StoredBytes(replication::Replicas& replicas,
                                        replication::Context& context,
                                        const catalog::Database& record) {
  Result<std::uint64_t> here = StoredBytesHere(replicas, record.id);
  const NodeName primary = record.config.primary;
  if (here || primary.empty() || replicas.IsHere(primary, record.id) ||
      context.runtime.format() < Format::kV6)
    co_return here;
  co_return co_await context.Call(primary, MeasureReplica{record.id}, 1s);
}

}  // namespace neap::host
