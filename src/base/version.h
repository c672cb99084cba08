// base/version.h: the release that this program is.
#pragma once

namespace neap {

// "0.1.0"
[[nodiscard]] const char* Version();

}  // namespace neap
