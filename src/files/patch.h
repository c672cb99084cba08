// files/patch.h: a stretch of a new file, less the bytes that whoever has its inputs can copy.
//
// Most of a rewrite's output repeats its inputs, and every replica has those. A patch knows nothing
// of what the bytes mean.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"

namespace neap::files {

// For what a patch makes, and for all of its excerpts together.
inline constexpr std::size_t kMaxPatchBytes = 256 * kMiB;

// A part of an input. Inputs are numbered from zero.
struct Excerpt {
  std::uint32_t input = 0;
  std::uint64_t offset = 0;
  std::size_t size_bytes = 0;
};

struct Patch {
  [[nodiscard]] std::size_t sent_bytes() const { return fresh.size() + steps.size(); }

  std::size_t size_bytes = 0;  // Of what it makes.
  Bytes fresh;
  // Four numbers each: take so many fresh bytes; then, in this excerpt, skip so many and copy so
  // many. The fresh bytes that are left come last.
  Bytes steps;
  std::vector<Excerpt> excerpts;
};

// A byte of an input.
struct Place {
  [[nodiscard]] Place After(std::uint64_t bytes) const { return {input, window, offset + bytes}; }
  bool operator==(const Place&) const = default;

  std::uint32_t input = 0;
  std::uint32_t window = 0;  // No excerpt spans two, so a reader can serve it from one read.
  std::uint64_t offset = 0;
};

class PatchBuilder {
 public:
  void Append(std::string_view fresh);
  void Borrow(Place from, std::size_t size);
  // The builder is then empty.
  [[nodiscard]] Patch Take();

  void Reserve(std::size_t fresh_bytes) { fresh_.reserve(fresh_bytes); }
  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }
  // What must be read in order to make those, and what must be sent.
  [[nodiscard]] std::size_t excerpt_bytes() const { return excerpt_bytes_; }
  [[nodiscard]] std::size_t sent_bytes() const { return fresh_.size() + steps_.size(); }

 private:
  // An input's latest excerpt.
  struct Open {
    std::size_t excerpt = SIZE_MAX;
    std::uint32_t window = 0;
  };

  void EndStep();

  std::string fresh_;
  std::string steps_;
  std::vector<Excerpt> excerpts_;
  std::vector<Open> open_;
  std::size_t size_bytes_ = 0;
  std::size_t excerpt_bytes_ = 0;
  std::size_t stepped_fresh_bytes_ = 0;
  // The copy of the last step, which may yet grow.
  Place from_;
  std::size_t copy_bytes_ = 0;
};

// Whether it asks for no more than any patch may. Check that before reading its excerpts.
[[nodiscard]] Result<> CheckLimits(const Patch& patch);
// `excerpts` are the bytes of the patch's. It is safe on any input that is within the limits.
// The result lies in its pages as it will at `file_offset`, so a disk can take it with no copy.
[[nodiscard]] Result<Bytes> Apply(const Patch& patch, std::span<const Bytes> excerpts,
                                  std::uint64_t file_offset = 0);

}  // namespace neap::files
