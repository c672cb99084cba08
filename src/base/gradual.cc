#include "base/gradual.h"

#include <algorithm>

namespace neap {

Task<> ReserveGradually(std::string& text, std::size_t more_bytes, const Breather& breathe) {
  const std::size_t needed = text.size() + more_bytes;
  if (needed <= text.capacity()) co_return;
  std::string larger;
  larger.reserve(needed + std::max(needed / 16, text.size() / 5));
  co_await AppendGradually(larger, text, breathe);
  text.swap(larger);
}

Task<> AppendGradually(std::string& text, std::string_view bytes, const Breather& breathe) {
  constexpr std::size_t kStepBytes = 64 * kKiB;
  co_await ReserveGradually(text, bytes.size(), breathe);
  while (!bytes.empty()) {
    const std::string_view step = bytes.substr(0, kStepBytes);
    bytes.remove_prefix(step.size());
    text.append(step);
    co_await breathe(step.size());
  }
}

}  // namespace neap
