// rdb/reader.h: reads the snapshots that Redis 5 to 8 and Valkey write, in memory for one string,
// one entry of a stream, or one group.
#pragma once

#include "base/ids.h"
#include "rdb/contents.h"
#include "rdb/input.h"

namespace neap::rdb {

// The checksum comes last, so nothing that the sink has had can be trusted until this succeeds.
// An error names the offset and the key. It is kDamaged if the file is, kTooNew for a
// type that is unknown, and kInvalid for a module's type or a string that is too long.
Result<> Read(Source source, Sink& sink, std::size_t most_string_bytes = 64 * kMiB);

// Whether what DUMP gave ends with the right checksum.
[[nodiscard]] bool IsSoundPayload(std::string_view payload);
// Reads a sound one, as a key with no name. Its errors name nothing.
Result<> ReadPayload(std::string_view payload, Sink& sink, std::size_t most_string_bytes);

// A key's name, as it is safe to print.
[[nodiscard]] std::string Shown(std::string_view name);

}  // namespace neap::rdb
