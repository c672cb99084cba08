// base/version.h: the release that this program is.
#pragma once

#include <optional>
#include <string_view>

#include "base/format.h"

namespace neap {

// "0.7.0"
[[nodiscard]] const char* Version();

// The newest format that a node of that version can read. Absent if this program does not know it.
[[nodiscard]] constexpr std::optional<Format> NewestFormatOf(std::string_view version) {
  if (version.starts_with("0.1.")) return Format::kV1;
  if (version.starts_with("0.2.")) return Format::kV2;
  if (version.starts_with("0.3.")) return Format::kV3;
  if (version.starts_with("0.4.")) return Format::kV4;
  if (version.starts_with("0.5.")) return Format::kV5;
  if (version.starts_with("0.6.")) return Format::kV6;
  if (version.starts_with("0.7.")) return Format::kV7;
  return std::nullopt;
}

}  // namespace neap
