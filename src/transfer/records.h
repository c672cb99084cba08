// transfer/records.h: a snapshot's values in the terms of `collections`, for imports and RESTORE.
// Each function fails, with kInvalid, on what Neap can't hold.
#pragma once

#include <absl/functional/function_ref.h>

#include "collections/keys.h"
#include "rdb/contents.h"

namespace neap::transfer {

[[nodiscard]] collections::Type TypeFor(rdb::Type type);
[[nodiscard]] std::optional<engine::Expiry> ExpiryFor(std::optional<std::int64_t> unix_ms);
[[nodiscard]] Result<> CheckSize(std::string_view what, std::size_t bytes, std::size_t most_bytes);
[[nodiscard]] Result<> CheckItem(rdb::Type type, const rdb::Item& item);

// Gets the items of a stream's tree, in no order.
using PutRecord = absl::FunctionRef<void(std::string_view key, std::string_view value)>;

[[nodiscard]] Result<> PutEntry(rdb::StreamId id, std::span<const std::string> words,
                                PutRecord put);
[[nodiscard]] Result<> PutSummary(const rdb::StreamSummary& summary, PutRecord put);
[[nodiscard]] Result<> PutGroup(const rdb::Group& group, PutRecord put);

}  // namespace neap::transfer
