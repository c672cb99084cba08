#include "engine/joining.h"

namespace neap::engine {
namespace {

// A neighbour is rewritten early, once. Of two slices with a and b bytes, one wastes at most
// ab / (a + b) by taking the other along, which is never more than a quarter of a + b. So this is
// the least bound under which any two small neighbours do join.
constexpr double kMostWaste = 0.25;

// A worker holds every input open.
constexpr std::uint32_t kMostSlices = 16;

}  // namespace

std::pair<std::uint32_t, std::uint32_t> SlicesToJoin(
    std::uint32_t due, std::uint64_t slice_bytes,
    absl::FunctionRef<std::optional<Joinable>(std::size_t)> describe) {
  std::uint32_t first = due;
  std::uint32_t last = due;
  std::uint64_t bytes = describe(due).value_or(Joinable{}).bytes;
  double wasted_bytes = 0;
  const auto take = [&](std::uint32_t position) {
    const std::optional<Joinable> other = describe(position);
    if (!other || last - first + 1 == kMostSlices) return false;
    const std::uint64_t joined = bytes + other->bytes;
    const double wasted = wasted_bytes + static_cast<double>(other->bytes) * other->early;
    // A split's outputs are larger than half the limit, so none is joined again at once.
    if (joined > slice_bytes / 2 || wasted > kMostWaste * static_cast<double>(joined)) return false;
    bytes = joined;
    wasted_bytes = wasted;
    return true;
  };
  while (take(last + 1)) ++last;
  while (first > 0 && take(first - 1)) --first;
  return {first, last};
}

}  // namespace neap::engine
