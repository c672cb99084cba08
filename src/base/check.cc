#include "base/check.h"

#include <fmt/core.h>

#include <cstdlib>

namespace neap {

void CheckFailed(std::string_view condition, std::string_view file, int line) {
  fmt::print(stderr, "neap: bug at {}:{}: expected {}\n", file, line, condition);
  std::abort();
}

}  // namespace neap
