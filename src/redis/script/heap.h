// redis/script/heap.h: a Lua state's memory, which can be freed without Lua's help.
//
// A script may be stopped anywhere, and lua_close would then miss some blocks, or trip over them.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <new>
#include <utility>

#include "base/check.h"

namespace neap::redis::script {

class Heap {
 public:
  Heap() = default;
  Heap(const Heap&) = delete;
  Heap& operator=(const Heap&) = delete;
  ~Heap() {
    for (Header* next = ends_.next; next != &ends_;) std::free(std::exchange(next, next->next));
  }

  // As a lua_Alloc.
  void* Resize(void* block, std::size_t old_bytes, std::size_t new_bytes) {
    Header* header = block == nullptr ? nullptr : static_cast<Header*>(block) - 1;
    if (header != nullptr) {
      header->previous->next = header->next;
      header->next->previous = header->previous;
      bytes_ -= sizeof(Header) + old_bytes;
    }
    if (new_bytes == 0) {
      std::free(header);
      return nullptr;
    }
    void* const resized = std::realloc(header, sizeof(Header) + new_bytes);
    NEAP_CHECK(resized != nullptr);
    header = new (resized) Header{&ends_, ends_.next};
    ends_.next = ends_.next->previous = header;
    bytes_ += sizeof(Header) + new_bytes;
    return header + 1;
  }

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  struct Header {
    Header* previous;
    Header* next;
  };

  Header ends_{&ends_, &ends_};
  std::size_t bytes_ = 0;
};

}  // namespace neap::redis::script
