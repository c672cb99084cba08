// engine/joining.h: which small neighbours a slice's periodic rewrite takes along, to make one
// slice of them all.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <utility>

namespace neap::engine {

struct Joinable {
  std::uint64_t bytes = 0;
  double early = 0;  // The share of an interval that is left until its deadline.
};

// Returns the first and last positions to rewrite together. `describe` gives nothing for a position
// that is busy or past the end; it must describe `due`.
[[nodiscard]] std::pair<std::uint32_t, std::uint32_t> SlicesToJoin(
    std::uint32_t due, std::uint64_t slice_bytes,
    absl::FunctionRef<std::optional<Joinable>(std::size_t)> describe);

}  // namespace neap::engine
