// audit/search.h: a depth-first search for an order in which a model's moves can all be made.
#pragma once

#include "audit/model.h"

namespace neap::audit {

// Fails as Check does.
[[nodiscard]] Result<> FindOrder(const Model& model);

}  // namespace neap::audit
