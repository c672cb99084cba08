// model/parse.h: reads a scenario, in its long form or its short one.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "model/scenario.h"

namespace neap::model {

// The seed draws whatever the short form leaves to chance.
[[nodiscard]] Result<Scenario> ParseScenario(std::string_view json, std::uint64_t seed);

}  // namespace neap::model
