#include "host/copies/shared_files.h"

#include <algorithm>
#include <map>

#include "catalog/partition_records.h"
#include "catalog/partitions.h"
#include "table/mending.h"

namespace neap::host {
namespace {

using catalog::Database;
using replication::Replica;

constexpr Duration kReadLimit = 15s;
constexpr std::size_t kHostsAtOnce = 32;

// A slice that has been rewritten since the last split has only files of its own.
bool MayShareFiles(const engine::Manifest& manifest) {
  return manifest.cession ||
         (manifest.shared_through && engine::PurgedThrough(manifest) <= manifest.shared_through);
}

// Each call to one host must have ended before the next, which may be for another shard.
Task<Result<Bytes>> ReadCopy(rpc::Dialer& dialer, catalog::Node host, DbId db, FileId file,
                             std::uint64_t offset, std::size_t size) {
  std::string bytes;
  for (bool more = true; more && bytes.size() < size;) {
    const std::size_t wanted = std::min(size - bytes.size(), files::kChunkBytes);
    const files::ReadRemains request{db, file, offset + bytes.size(), wanted, true};
    const Result<Bytes> chunk = co_await dialer.Call(host.peer, request, kReadLimit);
    if (!chunk) {
      co_return Fail(ErrorKind::kUnavailable,
                     "{} may have a sound copy in another partition: {}. Bring it back, or remove "
                     "it with `neap host remove`",
                     host.name, chunk.error().message);
    }
    bytes += chunk->view().substr(0, wanted);
    more = chunk->size() >= wanted;
  }
  co_return Bytes(std::move(bytes));
}

Task<Result<std::vector<files::Remains>>> FindInOtherPartitions(replication::Context& context,
                                                                rpc::Dialer& dialer, Database own,
                                                                FileId file) {
  NEAP_CO_LET(Database first, co_await context.catalog.Get(WholeId(own)));
  NEAP_CO_LET(const auto partitions, co_await ReadPartitions(context.catalog, std::move(first)));
  std::map<NodeName, std::vector<DbId>> by_host;
  for (const Database& other : partitions) {
    if (other.id == own.id) continue;
    for (const catalog::Holder& holder : other.holders) by_host[holder.host].push_back(other.id);
  }
  std::vector<catalog::Node> hosts;
  for (const auto& [name, ids] : by_host) {
    if (const catalog::Node* const host = context.directory.Find(name)) hosts.push_back(*host);
  }
  std::vector<files::Remains> copies;
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kHostsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    for (const DbId db : by_host.at(hosts[i].name)) {
      files::Remains copy = std::bind_front(ReadCopy, std::ref(dialer), hosts[i], db, file);
      NEAP_CO_LET(const Bytes start, co_await copy(0, 1));
      if (!start.empty()) copies.push_back(std::move(copy));
    }
    co_return {};
  }));
  co_return copies;
}

}  // namespace

Task<Result<files::FileRef>> MendFromAllCopies(std::shared_ptr<Replica> replica, FileInfo file) {
  replication::Context& context = replica->context();
  rpc::Dialer dialer(context.runtime, context.network);
  std::vector<files::Remains> others;
  // Each partition that has the file comes here, and most have it sound.
  if (MayShareFiles(replica->store().history().manifest()) &&
      !co_await context.files.Verify(replica->record().id, file)) {
    NEAP_CO_LET(others,
                co_await FindInOtherPartitions(context, dialer, replica->record(), file.id));
  }
  co_return co_await table::Mend(context.runtime, context.files, replica->record().id, file,
                                 replica->store().holdings().Keepers(), files::Mending::kBest,
                                 nullptr, std::move(others));
}

Task<Result<rpc::Done>> MendEach(std::shared_ptr<Replica> replica, std::vector<FileId> ids) {
  for (const FileInfo& file : engine::Files(replica->store().history().manifest())) {
    if (std::ranges::count(ids, file.id) > 0 && replica->store().holdings().needs(file.id))
      NEAP_CO_TRY(co_await MendFromAllCopies(replica, file));
  }
  co_return rpc::Done{};
}

}  // namespace neap::host
