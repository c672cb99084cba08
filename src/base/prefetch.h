// base/prefetch.h: has memory fetched into the processor's cache before it is needed.
//
// A busy loop has hundreds of requests in flight, which do not fit there. Left to itself, each one
// would miss the cache one line at a time. See journal/a-cheaper-write.md.
#pragma once

#include <cstddef>

namespace neap {

inline constexpr std::size_t kCacheLineBytes = 64;

// The memory need not be there any longer.
inline void Prefetch(const void* start, std::size_t size) {
  for (std::size_t at = 0; at < size; at += kCacheLineBytes)
    __builtin_prefetch(static_cast<const char*>(start) + at, 0, 2);
}

// For an object that the running task uses whenever it wakes. Its frames are fetched anyway.
void PrefetchOnWaking(const void* start, std::size_t size);

}  // namespace neap
