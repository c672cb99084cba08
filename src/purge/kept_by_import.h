// purge/kept_by_import.h: what a purge can't reach while a database follows another server.
#pragma once

#include <string_view>

namespace neap::purge {

// The source may have renewed a key in time, so no rewrite drops one for having expired.
inline constexpr std::string_view kKeptByImport =
    "its own files keep each key, though expired, until its live import hears that the source has "
    "deleted it, so purge again after --finish";

}  // namespace neap::purge
