// load/search.h: looks for values in every byte of every file under a folder.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "load/fleet.h"

namespace neap::load {

struct Findings {
  std::size_t markers = 0;  // How many of them are somewhere.
  std::size_t files_searched = 0;
  std::uint64_t bytes_searched = 0;
};

// Blocks. The nodes may be running: a file that is removed meanwhile is passed over.
Result<Findings> Search(const std::filesystem::path& folder, std::vector<Marker> markers);

}  // namespace neap::load
