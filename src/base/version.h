// base/version.h: the release that this program is.
#pragma once

#include <string_view>

#include "base/format.h"

namespace neap {

// "0.2.0"
[[nodiscard]] const char* Version();

// The newest format, of those that this program knows, that a node of that version can read.
[[nodiscard]] constexpr Format NewestFormatOf(std::string_view version) {
  return version.starts_with("0.1.") ? Format::kV1 : Format::kV2;
}

}  // namespace neap
