#include "base/rare.h"

namespace neap {

std::map<std::string_view, std::atomic<std::uint64_t>>& RarePaths() {
  static std::map<std::string_view, std::atomic<std::uint64_t>> paths;
  return paths;
}

}  // namespace neap
