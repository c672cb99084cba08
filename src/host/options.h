// host/options.h: what a host is started with.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <vector>

#include "archive/vault.h"
#include "catalog/cluster_id.h"
#include "catalog/folders.h"
#include "files/pace.h"
#include "host/custody/label.h"
#include "io/credentials.h"
#include "tenancy/shares.h"

namespace neap::host {

struct Options {
  catalog::Node self;
  std::size_t memory_bytes =
      512 * kMiB;  // For the unflushed writes of the databases that it leads.
  std::size_t cache_bytes = 512 * kMiB;
  std::size_t request_bytes = tenancy::Shares::kDefaultMemoryBytes;  // And for replies.
  // See memory_plan.h for these. The first is three times `memory_bytes` if it is absent.
  std::optional<std::size_t> entry_bytes;
  std::size_t job_bytes = SIZE_MAX;
  std::size_t most_connections = SIZE_MAX;
  std::size_t limit_bytes = SIZE_MAX;
  // What the process has that the kernel can't take back. Any loop may ask. It may be empty.
  std::function<std::size_t()> used_bytes;
  std::optional<std::uint64_t> open_file_limit;  // The process's.
  catalog::ClusterId cluster{};
  std::function<io::CredentialsReport()> credentials;
  std::size_t piece_bytes = files::kPieceBytes;  // The simulation's files are small.
  std::size_t cores = 1;
  // So many loops own its databases, each on a thread of its own, which lets writes use as many
  // cores. It is off, at one, until shards have passed the fault run and the audit. Turn it on
  // where one loop is full of the writes of many databases. It counts from the first start at
  // format 6. See journal/shards.md.
  std::uint32_t shards = 1;
  bool restless = false;  // See redis::Server::Options.
  // Answers reads while a lease holds, without asking the followers. That saves each read a round
  // trip. It is off since a machine whose clocks stood still in a pause then serves old values.
  // Turn it on where hosts are far apart and that can't happen. See journal/confirmed-reads.md.
  bool reads_by_lease = false;
  std::vector<FolderId> given_up;  // Data folders that have been wiped or destroyed.
  std::uint64_t boot = 0;          // Of its machine, or zero if that is unknown. See clock::Mark.
  archive::OpenStore open_store;
};

}  // namespace neap::host
