// redis/buffer.h: buffers that a connection reuses, so that a request allocates none.
#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"

namespace neap::redis {

inline constexpr std::size_t kKeptBytes = 8 * kKiB;

// Empties a string or vector. It keeps its memory, unless that is too much for each of thousands of
// idle connections to keep.
template <class Container>
void Recycle(Container& container) {
  container.clear();
  if (container.capacity() * sizeof(container[0]) > kKeptBytes) container.shrink_to_fit();
}

// Frees what is left of a longer text.
inline void Trim(std::string& out) {
  if (out.capacity() > 2 * out.size() + kKeptBytes) out.shrink_to_fit();
}

// Cuts off a reply that is not to be sent, and frees what it took.
inline void Truncate(std::string& out, std::size_t size) {
  out.resize(size);
  Trim(out);
}

// A string that can be lent out as Bytes, and is used again if the borrower has let go.
class SharedBuffer {
 public:
  // Not to be changed between Share() and Reset().
  [[nodiscard]] std::string& text() { return *text_; }
  // This may be changed at any time. It is a copy if the borrower still has the original.
  [[nodiscard]] std::string& Own() {
    if (text_.use_count() > 1) text_ = std::make_shared<std::string>(*text_);
    return *text_;
  }
  [[nodiscard]] std::string_view view() const { return *text_; }
  [[nodiscard]] Bytes Share(std::size_t from = 0) const { return {text_, view().substr(from)}; }

  void Reset() {
    if (text_.use_count() == 1) {
      Recycle(*text_);
    } else {
      text_ = std::make_shared<std::string>();
    }
  }

 private:
  std::shared_ptr<std::string> text_ = std::make_shared<std::string>();
};

}  // namespace neap::redis
