// rdb/reader.h: reads the snapshots that Redis 5 to 8 and Valkey write, in memory for one string,
// one entry of a stream, or one group.
#pragma once

#include "base/ids.h"
#include "rdb/contents.h"
#include "rdb/input.h"

namespace neap::rdb {

// The checksum comes last, so nothing that the sink has had can be trusted until this succeeds.
// An error names the offset and the key. It is kDamaged if the file is, kTooNew for a version or a
// type that is unknown, and kInvalid for a module's type or a string that is too long.
Result<> Read(Source source, Sink& sink, std::size_t most_string_bytes = 64 * kMiB);

}  // namespace neap::rdb
