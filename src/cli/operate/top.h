// cli/operate/top.h: what `neap top` and the dashboard both show.
#pragma once

#include "admin/usage.h"
#include "cli/output.h"

namespace neap::cli {

[[nodiscard]] Json TopJson(const admin::Top& top);

}  // namespace neap::cli
