// catalog/old_format.h: keeps nodes and commands away from a cluster that is at a format before
// kOldestLiveFormat, until `neap upgrade --offline` has migrated it. See admin/migration.h.
//
// None of these but the last two changes anything.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/format.h"
#include "base/ids.h"
#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

// What is wrong, and what to do. `what` reads like "the catalog", and `remedy` says how to migrate.
[[nodiscard]] std::string DescribeOldFormat(std::string_view what, Format format,
                                            std::string_view remedy);
// The refusal, of kind kInvalid.
[[nodiscard]] Failure NeedsMigration(std::string_view what, Format format);

// Absent if no node has yet registered in the catalog, which is then new or was lost.
Task<Result<std::optional<Format>>> ReadFormat(io::Consensus& consensus);

// Fails with NeedsMigration if the catalog is at such a format.
Task<Result<>> CheckNotOld(io::Consensus& consensus);
// The same, for a node that is starting. It waits for the catalog to answer.
Task<Result<>> AwaitNotOld(io::Runtime& runtime, io::Consensus& consensus);

// The cluster's format, if the catalog shows that it has left the old ones behind, so that an old
// data folder may join it. A catalog that was lost shows nothing, even once a worker has given it
// a format.
Task<Result<std::optional<Format>>> ReadMigratedFormat(io::Consensus& consensus);

// Version 0.1 reads no format. So each node's entry is given a field that it can't read, and none
// of its nodes can then register or find another, nor its commands create a database.
Task<Result<>> BarVersion01(io::Runtime& runtime, io::Consensus& consensus);

// A host of version 0.2 runs on when the format rises past it, and is of no use. This has it exit,
// so that it is started again from the new package. It does nothing to a host of another version.
Task<Result<>> DismissVersion02(io::Runtime& runtime, io::Consensus& consensus, NodeName host);

}  // namespace neap::catalog
