// base/gradual.h: copies a large value a step at a time, so that the loop can serve others between.
//
// Fresh memory makes a copy of 16 MiB take from 5 to 60 ms.
#pragma once

#include <cstddef>
#include <functional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/task.h"

namespace neap {

// Fewer bytes are simply copied.
inline constexpr std::size_t kGradualBytes = 128 * kKiB;

[[nodiscard]] inline std::size_t SizeBytes(std::span<const std::string_view> pieces) {
  std::size_t bytes = 0;
  for (const std::string_view piece : pieces) bytes += piece.size();
  return bytes;
}

// Called after each step, with its size. It may wait.
using Breather = std::function<Task<>(std::size_t bytes)>;

// Makes room in `text` for `more_bytes`, and for a little after them.
Task<> ReserveGradually(std::string& text, std::size_t more_bytes, const Breather& breathe);
// Nothing else may change `text` meanwhile.
Task<> AppendGradually(std::string& text, std::string_view bytes, const Breather& breathe);

}  // namespace neap
