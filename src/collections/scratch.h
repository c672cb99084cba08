// collections/scratch.h: containers for what lasts no longer than one command.
//
// They share the memory of coroutines' frames, which is reused at once and so stays in the CPU's
// cache. The allocator would hand out the cold holes among long-lived data.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "base/task.h"

namespace neap::collections {

template <class T>
struct ScratchAllocator {
  using value_type = T;

  ScratchAllocator() = default;
  template <class Other>
  explicit(false) ScratchAllocator(ScratchAllocator<Other> /*other*/) {}

  T* allocate(std::size_t count) {
    return static_cast<T*>(internal::Frame::operator new(count * sizeof(T)));
  }
  void deallocate(T* memory, std::size_t count) {
    internal::Frame::operator delete(memory, count * sizeof(T));
  }
  bool operator==(const ScratchAllocator&) const = default;
};

template <class T>
using ScratchVector = std::vector<T, ScratchAllocator<T>>;
using ScratchString = std::basic_string<char, std::char_traits<char>, ScratchAllocator<char>>;

}  // namespace neap::collections
