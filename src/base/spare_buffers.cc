#include "base/spare_buffers.h"

#include <vector>

#include "base/ids.h"

namespace neap {
namespace {

constexpr std::size_t kMostBuffers = 8;
constexpr std::size_t kMostBytes = 2 * kMiB;

struct Spares {
  Spares() = default;
  Spares(const Spares&) = delete;
  Spares& operator=(const Spares&) = delete;
  ~Spares() { gone = true; }

  // Other objects may be destroyed later, as a thread ends.
  static inline thread_local bool gone = false;

  std::vector<std::string> buffers;  // The warmest is last.
  std::size_t bytes = 0;
};

thread_local Spares spares;

struct Shared {
  explicit Shared(std::string text) : buffer(std::move(text)) {}
  Shared(const Shared&) = delete;
  Shared& operator=(const Shared&) = delete;
  ~Shared() { GiveSpareBuffer(std::move(buffer)); }

  std::string buffer;
};

}  // namespace

std::string TakeSpareBuffer() {
  if (Spares::gone || spares.buffers.empty()) return {};
  std::string buffer = std::move(spares.buffers.back());
  spares.buffers.pop_back();
  spares.bytes -= buffer.capacity();
  return buffer;
}

void GiveSpareBuffer(std::string buffer) {
  if (Spares::gone || spares.buffers.size() == kMostBuffers ||
      buffer.capacity() > (kMostBytes - spares.bytes) / 2) {
    return;
  }
  buffer.clear();
  spares.bytes += buffer.capacity();
  spares.buffers.push_back(std::move(buffer));
}

Bytes ShareSpareBuffer(std::string buffer) {
  auto shared = std::make_shared<const Shared>(std::move(buffer));
  const std::string_view view = shared->buffer;
  return {std::move(shared), view};
}

}  // namespace neap
