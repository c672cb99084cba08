// engine/patch.h: what turns one value, its base, into the next (docs/formats/writes.md).
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace neap::engine {

// A smaller value is logged whole.
inline constexpr std::size_t kLeastPatchedBytes = 48;

// So is a value whose patch is this large. A patch is copied in one turn of the loop, but a value
// that keeps growing must not be logged whole more than a few times over.
[[nodiscard]] std::size_t MostPatchBytes(std::size_t base_bytes);

class PatchBuilder {
 public:
  // It reuses `buffer`.
  PatchBuilder(std::string_view base, std::string& buffer);

  // Puts `with` in the place of that part of the base, which is taken to end in endless zeros. Each
  // part must come after the last. What the two have in common at either end is left out. Zeros
  // that the value gains are spelled out, unless they are too many for a patch to be logged.
  void Replace(std::size_t offset, std::size_t size, std::string_view with);
  [[nodiscard]] std::string_view patch() const { return patch_; }

 private:
  std::string_view base_;
  std::string& patch_;
  std::size_t reached_ = 0;
};

struct PatchSizes {
  std::size_t base_bytes = 0;
  std::size_t result_bytes = 0;
  std::size_t peak_bytes = 0;  // While it is being applied.
};

// Absent if it is malformed, would make too large a value, or would move its bytes too often.
[[nodiscard]] std::optional<PatchSizes> Measure(std::string_view patch);
// For one that Measure has passed. `value` holds its base, and has room for its peak.
void ApplyInPlace(std::string_view patch, char* value);
// Absent if the patch is not for a base of that size.
[[nodiscard]] std::optional<std::string> Patched(std::string_view base, std::string_view patch);

}  // namespace neap::engine
