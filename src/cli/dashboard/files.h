// cli/dashboard/files.h: the dashboard's page, which the build puts into the program.
#pragma once

#include <span>
#include <string_view>

namespace neap::cli::dashboard {

struct File {
  std::string_view path;
  std::string_view type;
  std::string_view text;
};

[[nodiscard]] std::span<const File> Files();

}  // namespace neap::cli::dashboard
