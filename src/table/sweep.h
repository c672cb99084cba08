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

#include "base/sync.h"
#include "table/block.h"
#include "table/cursor.h"
#include "table/index.h"
#include "table/outline.h"
#include "table/skim.h"

namespace neap::table {

// The loop's half: it fetches the file in windows of whole sections.
class Sweep {
 public:
  // Called with each window's size before it is used. It may wait.
  using Pace = std::function<Task<>(std::size_t)>;

  struct Window {
    std::uint64_t offset = 0;
    std::size_t size_bytes = 0;
    Depth depth = Depth::kAll;
    Bytes bytes;
  };

  Sweep(std::shared_ptr<Source> source, Skim skim, Pace pace)
      : source_(std::move(source)), skim_(std::move(skim)), pace_(std::move(pace)) {}

  // It comes first.
  Task<Result<>> Open();
  // A block from each of `count` places in the file, or fewer if it is short.
  Task<Result<std::vector<std::shared_ptr<const Block>>>> TakeSample(std::size_t count);
  // `depths` says how much is needed of each section. It then holds up to three windows. A large
  // section is fetched ahead only within `spare_bytes`, which the sweeps of a job share.
  Result<> Start(std::size_t window_bytes, const std::vector<Depth>& depths,
                 std::size_t& spare_bytes);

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
  struct Planned {
    Stride stride;
    bool large = false;
  };
  struct Fetching {
    Promise<Result<Window>> window;
    std::size_t lent_bytes = 0;
  };

  Task<Result<std::shared_ptr<const Block>>> ReadMiddleBlock(const Child& section);
  void PlanStrides(std::size_t window_bytes, const std::vector<Depth>& depths);
  void FetchAhead();
  void FetchNext(std::size_t lent_bytes);
  Task<Result<Window>> Fetch(Stride stride);

  std::shared_ptr<Source> source_;
  Skim skim_;
  Pace pace_;
  Outline outline_;
  std::shared_ptr<const Index> root_;

  std::deque<Planned> strides_;
  std::deque<Fetching> fetching_;
  std::size_t* spare_bytes_ = nullptr;
  Scope scope_;
};

// The half that may be moved on any thread; only Load uses the Sweep. To spare decoding a block
// that will be copied whole or dropped, entry() has nothing but the key. Use it in a merge, since
// it always puts off large sections.
class SweepCursor final : public Cursor {
 public:
  explicit SweepCursor(Sweep& sweep);

  void Next() override;
  void SkipTo(std::string_view target) override;
  Task<Result<>> Load() override;

  // The rest need a ready cursor. Those that find damage return nothing, and leave it blocked.

  // The present block, as it is in the file.
  [[nodiscard]] const Child& line() const { return *line_; }
  [[nodiscard]] Depth depth() const { return window_.depth; }
  // These two are for a block that is fetched, and is packed or a skeleton.
  [[nodiscard]] std::optional<Totals> totals() const;
  [[nodiscard]] bool Verify();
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
  [[nodiscard]] Bytes Take(const Extent& extent, bool is_page);

  Sweep& sweep_;
  std::shared_ptr<const Index> root_;
  Style style_;
  std::uint64_t file_bytes_;
  Sweep::Window window_;
  std::uint32_t windows_ = 0;

  const Child* section_ = nullptr;
  std::shared_ptr<const Index> index_;
  const Child* line_ = nullptr;
  Bytes fetched_;
  std::shared_ptr<const Block> block_;  // Null until it is needed.
  std::size_t at_ = 0;
  std::uint64_t offset_ = 0;

  std::optional<std::string> target_;  // Of a SkipTo that is not finished.
  std::optional<Error> error_;
};

}  // namespace neap::table
