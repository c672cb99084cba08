// rdb/lzf.h: unpacks LZF, in which a snapshot holds most long strings.
//
// The one thread that parses an import spent most of its time in liblzf. See
// journal/import-and-export.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace neap::rdb {

// Absent unless it unpacks to exactly `size` bytes. It is safe on any input.
[[nodiscard]] std::optional<std::string> UnpackLzf(std::string_view packed, std::size_t size);

}  // namespace neap::rdb
