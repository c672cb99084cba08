// io/crunch.h: computing whose cost goes by its bytes.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::io {

inline constexpr std::size_t kMostOnLoopBytes = 128 * kKiB;

// As Offload, but on the loop if that takes about as long as waking a thread would.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> Crunch(Runtime& runtime, std::size_t size_bytes, Work work) {
  if (size_bytes <= kMostOnLoopBytes) co_return work();
  co_return co_await Offload(runtime, std::move(work));
}

// Destroys something of many small parts, on another thread if that would hold up the loop.
template <class T>
void Discard(Runtime& runtime, std::size_t size_bytes, T object) {
  if (size_bytes <= kMostOnLoopBytes) return;
  runtime.Compute([last = std::move(object)]() mutable { last = {}; }, [] {});
}

}  // namespace neap::io
