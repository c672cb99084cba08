#include "engine/patch.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/codec.h"
#include "base/gradual.h"
#include "table/entry.h"

namespace neap::engine {
namespace {

// A step that changes the value's size moves all that comes after it. The steps may move this much
// together, or the base a few times over.
constexpr std::size_t kMostMovedBytes = 256 * kKiB;
constexpr std::size_t kMostMovesOfBase = 4;

struct Step {
  [[gnu::always_inline]] explicit Step(Decoder& decoder)
      : kept_bytes(decoder.Take<std::uint32_t>()),
        dropped_bytes(decoder.Take<std::uint32_t>()),
        added(decoder.Take<std::string_view>()) {}

  std::size_t kept_bytes;
  std::size_t dropped_bytes;
  std::string_view added;
};

}  // namespace

std::size_t MostPatchBytes(std::size_t base_bytes) {
  return std::max(kGradualBytes, base_bytes / 3);
}

PatchBuilder::PatchBuilder(std::string_view base, std::string& buffer)
    : base_(base), patch_(buffer) {
  patch_.clear();
  Encoder(patch_).Put(base.size());
}

void PatchBuilder::Replace(std::size_t offset, std::size_t size, std::string_view with) {
  NEAP_CHECK(offset >= reached_);
  for (; size > 0 && !with.empty() && offset < base_.size() && base_[offset] == with.front();
       ++offset, --size) {
    with.remove_prefix(1);
  }
  if (offset + size <= base_.size()) {
    for (; size > 0 && !with.empty() && base_[offset + size - 1] == with.back(); --size) {
      with.remove_suffix(1);
    }
    if (size == 0 && with.empty()) return;
  }
  std::string padded;
  const std::size_t end = std::max(reached_, base_.size());
  if (offset > end && patch_.size() + offset - end < MostPatchBytes(base_.size())) {
    with = padded.assign(offset - end, '\0').append(with);
    size += offset - end;
    offset = end;
  }
  Encoder encoder(patch_);
  encoder.Put(offset - reached_);
  encoder.Put(size);
  encoder.Put(with);
  reached_ = offset + size;
}

std::optional<PatchSizes> Measure(std::string_view patch) {
  const Bytes input(nullptr, patch);
  Decoder decoder(input);
  const std::size_t base_bytes = decoder.Take<std::uint32_t>();
  std::size_t reached = 0;
  std::size_t gained = 0;
  std::size_t lost = 0;
  std::size_t moved = 0;
  while (!decoder.rest().empty()) {
    const Step step(decoder);
    reached += step.kept_bytes + step.dropped_bytes;
    const std::size_t common = std::min(step.added.size(), step.dropped_bytes);
    gained += step.added.size() - common;
    lost += step.dropped_bytes - common;
    if (step.added.size() != step.dropped_bytes)
      moved += base_bytes - std::min(reached, base_bytes);
  }
  const std::size_t peak_bytes = std::max(base_bytes, reached) + gained;
  if (decoder.failed() || peak_bytes > table::kMaxValueBytes ||
      moved > std::max(kMostMovedBytes, kMostMovesOfBase * base_bytes)) {
    return std::nullopt;
  }
  return PatchSizes{base_bytes, peak_bytes - lost, peak_bytes};
}

void ApplyInPlace(std::string_view patch, char* value) {
  const Bytes input(nullptr, patch);
  Decoder decoder(input);
  // So much of the base lies from `value` on.
  for (std::size_t left = decoder.Take<std::uint32_t>(); !decoder.rest().empty();) {
    const Step step(decoder);
    if (step.kept_bytes > left) std::memset(value + left, 0, step.kept_bytes - left);
    value += step.kept_bytes;
    left -= std::min(left, step.kept_bytes + step.dropped_bytes);
    if (left > 0 && step.added.size() != step.dropped_bytes) {
      std::memmove(value + step.added.size(), value + step.dropped_bytes, left);
    }
    value = std::ranges::copy(step.added, value).out;
  }
}

std::optional<std::string> Patched(std::string_view base, std::string_view patch) {
  const std::optional<PatchSizes> sizes = Measure(patch);
  if (!sizes || sizes->base_bytes != base.size()) return std::nullopt;
  std::string value;
  value.reserve(sizes->peak_bytes);
  value.append(base).resize(sizes->peak_bytes);
  ApplyInPlace(patch, value.data());
  value.resize(sizes->result_bytes);
  return value;
}

}  // namespace neap::engine
