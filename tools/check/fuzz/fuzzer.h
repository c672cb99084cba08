// What each fuzzer defines. It reports a fault by crashing.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace neap {

void Fuzz(std::string_view input);

// Sound inputs to start from. The real writers make them, so they keep up with the formats.
std::vector<std::string> Seeds();

}  // namespace neap
