// base/version.h: the release that this program is.
#pragma once

#include <string_view>

#include "base/format.h"

namespace neap {

// "0.4.0"
[[nodiscard]] const char* Version();

// The newest format, of those that this program knows, that a node of that version can read.
[[nodiscard]] constexpr Format NewestFormatOf(std::string_view version) {
  if (version.starts_with("0.1.")) return Format::kV1;
  if (version.starts_with("0.2.")) return Format::kV2;
  return version.starts_with("0.3.") ? Format::kV3 : Format::kV4;
}

}  // namespace neap
