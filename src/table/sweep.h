// table/sweep.h: reads all of a run file, once and in order, for a compaction.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/sync.h"
#include "table/block.h"
#include "table/cursor.h"
#include "table/index.h"
#include "table/outline.h"

namespace neap::table {

// The loop's half: it fetches the file in windows of whole sections, and checks its checksum.
class Sweep {
 public:
  // Called with each window's size before it is used. It may wait.
  using Pace = std::function<Task<>(std::size_t)>;

  struct Window {
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    bool skimmed = false;
    Bytes bytes;  // If it is skimmed, only its index pages, end to end.
  };

  // `checksum` is the Checksum() of all its bytes. `skimmer` may be null.
  Sweep(std::shared_ptr<Source> source, std::uint64_t checksum, Skimmer skimmer, Pace pace)
      : source_(std::move(source)),
        checksum_(checksum),
        skimmer_(std::move(skimmer)),
        pace_(std::move(pace)) {}

  // These two come first, in this order. It then holds up to three windows.
  Task<Result<>> Open();
  // `untouched` tells, for each section, whether it may be skimmed.
  void Start(std::size_t window_bytes, const std::vector<bool>& untouched);

  Task<Result<Window>> Next();
  // Reads the windows that were not needed, and checks the whole.
  Task<Result<>> Finish();

  [[nodiscard]] Source& source() const { return *source_; }
  [[nodiscard]] const Outline& outline() const { return outline_; }
  // Null if the run has no entries.
  [[nodiscard]] const std::shared_ptr<const Index>& root() const { return root_; }
  [[nodiscard]] std::span<const Child> sections() const {
    return root_ ? root_->children() : std::span<const Child>();
  }

 private:
  // A window that is yet to be fetched.
  struct Stride {
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    std::vector<Extent> pages;  // If it is to be skimmed.
  };

  void PlanStrides(std::size_t window_bytes, const std::vector<bool>& skimmed);
  void FetchAhead();
  Task<Result<Window>> Fetch(Stride stride);

  std::shared_ptr<Source> source_;
  std::uint64_t checksum_;
  Skimmer skimmer_;  // From Start on, set only if it is used, and then for every window.
  Pace pace_;
  Outline outline_;
  std::shared_ptr<const Index> root_;

  std::deque<Stride> strides_;
  RunningChecksum used_checksum_;
  std::deque<Promise<Result<Window>>> fetching_;
  Scope scope_;
};

// The half that may be moved on any thread; only Load uses the Sweep. To spare decoding a block
// that will be copied whole or dropped, entry() has nothing but the key.
class SweepCursor final : public Cursor {
 public:
  explicit SweepCursor(Sweep& sweep);

  void Next() override;
  void SkipTo(std::string_view target) override;
  Task<Result<>> Load() override;

  // The rest need a ready cursor. Those that find damage return nothing, and leave it blocked.

  // The present block, as it is in the file.
  [[nodiscard]] const Child& line() const { return *line_; }
  // Whether it has only the line, and not the bytes that the next two give.
  [[nodiscard]] bool skimming() const { return window_.skimmed; }
  [[nodiscard]] Bytes stored() const { return Part(line_->extent); }
  [[nodiscard]] std::optional<Bytes> Verified();
  void NextBlock();

  // The present block, and the present entry's place in it.
  [[nodiscard]] const Block* Decoded();
  [[nodiscard]] std::size_t at() const { return at_; }
  // After Decoded(). `at` may be the block's size.
  void MoveTo(std::size_t at);

  // How far into the file it is, in any state.
  [[nodiscard]] std::uint64_t offset() const { return offset_; }
  // How many windows it has loaded.
  [[nodiscard]] std::uint32_t windows() const { return windows_; }

 private:
  void EnterSection();
  void EnterBlock();
  void CatchUp();
  void Stop(Error error);
  [[nodiscard]] Bytes TakePage();
  [[nodiscard]] Bytes Part(const Extent& extent) const;

  Sweep& sweep_;
  std::shared_ptr<const Index> root_;
  std::uint64_t file_bytes_;
  Sweep::Window window_;
  std::uint32_t windows_ = 0;

  const Child* section_ = nullptr;
  std::shared_ptr<const Index> index_;
  const Child* line_ = nullptr;
  std::shared_ptr<const Block> block_;  // Null until it is needed.
  std::size_t at_ = 0;
  std::uint64_t offset_ = 0;

  std::optional<std::string> target_;  // Of a SkipTo that is not finished.
  std::optional<Error> error_;
};

}  // namespace neap::table
