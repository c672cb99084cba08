#include "files/patch.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/codec.h"
#include "base/pages.h"

namespace neap::files {
namespace {

// Reading through a gap of this size costs less than another read does.
constexpr std::size_t kLongestGapBytes = 64 * kKiB;
constexpr std::size_t kMostExcerptBytesWithGaps = 16 * kMiB;

Failure Malformed() { return Fail(ErrorKind::kInvalid, "a patch is malformed"); }

}  // namespace

void PatchBuilder::Append(std::string_view fresh) {
  if (fresh.empty()) return;
  EndStep();
  // With slack, or the index page after a large block would have it copied again.
  if (fresh.size() > fresh_.capacity()) fresh_.reserve(fresh_.size() + fresh.size() / 16 * 17);
  fresh_.append(fresh);
  size_bytes_ += fresh.size();
}

void PatchBuilder::Borrow(Place from, std::size_t size) {
  if (from != from_.After(copy_bytes_)) EndStep();
  if (copy_bytes_ == 0) from_ = from;
  copy_bytes_ += size;
  size_bytes_ += size;
}

void PatchBuilder::EndStep() {
  if (copy_bytes_ == 0) return;
  if (from_.input >= open_.size()) open_.resize(from_.input + 1);
  Open& open = open_[from_.input];
  std::uint64_t gap = UINT64_MAX;
  if (open.excerpt != SIZE_MAX && open.window == from_.window) {
    gap = from_.offset - excerpts_[open.excerpt].offset - excerpts_[open.excerpt].size_bytes;
  }
  if (gap > (excerpt_bytes_ < kMostExcerptBytesWithGaps ? kLongestGapBytes : 0)) {
    open = {excerpts_.size(), from_.window};
    excerpts_.push_back({from_.input, from_.offset});
    gap = 0;
  }
  excerpts_[open.excerpt].size_bytes += gap + copy_bytes_;
  excerpt_bytes_ += gap + copy_bytes_;

  Encoder encoder(steps_);
  encoder.Put(fresh_.size() - std::exchange(stepped_fresh_bytes_, fresh_.size()));
  encoder.Put(open.excerpt);
  encoder.Put(gap);
  encoder.Put(std::exchange(copy_bytes_, 0));
}

Patch PatchBuilder::Take() {
  EndStep();
  Patch patch{size_bytes_, Bytes(std::move(fresh_)), Bytes(std::move(steps_)),
              std::move(excerpts_)};
  *this = {};
  return patch;
}

Result<> CheckLimits(const Patch& patch) {
  std::size_t room_bytes = kMaxPatchBytes;
  for (const Excerpt& excerpt : patch.excerpts) {
    if (excerpt.size_bytes > room_bytes) return Malformed();
    room_bytes -= excerpt.size_bytes;
  }
  // No byte is copied twice.
  if (patch.size_bytes > patch.fresh.size() + kMaxPatchBytes - room_bytes) return Malformed();
  return {};
}

Result<Bytes> Apply(const Patch& patch, std::span<const Bytes> excerpts,
                    std::uint64_t file_offset) {
  if (patch.steps.empty() && patch.size_bytes == patch.fresh.size()) return patch.fresh;
  std::shared_ptr<char> pages = AllocatePages(kPageBytes + patch.size_bytes);
  char* const made = pages.get() + (file_offset % kPageBytes);
  std::size_t size = 0;
  const auto take = [&](std::string_view& from, std::size_t skipped, std::size_t taken) {
    if (skipped > from.size() || taken > std::min(from.size() - skipped, patch.size_bytes - size)) {
      return false;
    }
    size += from.copy(made + size, taken, skipped);
    from.remove_prefix(skipped + taken);
    return true;
  };

  std::string_view fresh = patch.fresh.view();
  std::vector<std::string_view> unread(excerpts.size());
  std::ranges::transform(excerpts, unread.begin(), &Bytes::view);
  for (Decoder decoder(patch.steps); !decoder.rest().empty();) {
    const auto fresh_bytes = decoder.Take<std::size_t>();
    const auto excerpt = decoder.Take<std::size_t>();
    const auto gap = decoder.Take<std::size_t>();
    const auto copy_bytes = decoder.Take<std::size_t>();
    if (decoder.failed() || excerpt >= unread.size() || !take(fresh, 0, fresh_bytes) ||
        !take(unread[excerpt], gap, copy_bytes)) {
      return Malformed();
    }
  }
  if (!take(fresh, 0, fresh.size()) || size != patch.size_bytes) return Malformed();
  const std::string_view bytes(made, size);
  return Bytes(std::move(pages), bytes);
}

}  // namespace neap::files
