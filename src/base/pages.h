// base/pages.h: page-aligned memory for bytes on their way to or from a disk.
//
// Fresh memory costs more to touch than filling it does, and the kernel pins small pages one by
// one. So large buffers are huge pages, and are used again.
#pragma once

#include <cstddef>
#include <memory>

namespace neap {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;

// It is not cleared. Any thread may call this, and free the result.
[[nodiscard]] std::shared_ptr<char> AllocatePages(std::size_t size_bytes);
// Gives the system those that nobody has needed since the last call.
void ReleaseUnusedPages();

}  // namespace neap
