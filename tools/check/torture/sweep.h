// tools/check/torture/sweep.h: many trials, each in a process of its own, so a crash costs only its
// seed.
#pragma once

#include <cstddef>
#include <cstdint>

namespace neap::torture {

// Prints each seed that fails, and then how often each rare path ran. Returns whether all passed.
bool Sweep(std::uint64_t first_seed, std::uint64_t last_seed, std::size_t jobs);

}  // namespace neap::torture
