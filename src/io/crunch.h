// io/crunch.h: computing whose cost goes by its bytes.
#pragma once

#include <cstddef>

#include "base/ids.h"
#include "io/runtime.h"

namespace neap::io {

// As Offload, but on the loop if that takes about as long as waking a thread would.
template <class Work, class T = std::invoke_result_t<Work&>>
Task<T> Crunch(Runtime& runtime, std::size_t size_bytes, Work work) {
  constexpr std::size_t kMostOnLoopBytes = 128 * kKiB;
  if (size_bytes <= kMostOnLoopBytes) co_return work();
  co_return co_await Offload(runtime, std::move(work));
}

}  // namespace neap::io
