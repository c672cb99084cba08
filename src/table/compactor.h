// table/compactor.h: the computing half of a compaction: what is kept, and where slices end.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "table/compaction.h"
#include "table/merging_cursor.h"
#include "table/sweep.h"
#include "table/writer.h"

namespace neap::table {

// Step may run on any thread, and after the sweeps are gone. The rest run on the loop.
class Compactor {
 public:
  // `input_bytes` is of all slices.
  Compactor(const Plan& plan, Style style, std::uint64_t input_bytes, std::size_t full_root_bytes);

  // Turns to the next slice's runs, newest first, once merge() is done.
  void Begin(std::span<const std::unique_ptr<Sweep>> runs, bool last_slice);
  [[nodiscard]] Cursor& merge() { return *merge_; }

  // Works until merge() is blocked or done, or there is output enough to send.
  [[nodiscard]] std::vector<Piece> Step();
  // An output has all of its blocks, and only its host can tell which symbols they use. The next
  // call must then be EndOutput.
  [[nodiscard]] bool awaits_symbols() const { return awaits_symbols_; }
  [[nodiscard]] Piece EndOutput(const SymbolSet& used);

 private:
  struct RunState {
    SweepCursor* cursor = nullptr;
    RangeSet deleted;
    bool same_style = false;
    bool converted = false;  // See Plan::Converts.
    std::uint32_t input = 0;
    std::uint64_t entered_offset = 0;  // Of the last block that entries were taken from.

    [[nodiscard]] files::Place place() const {
      return {input, cursor->windows(), cursor->offset()};
    }
  };

  void TakeFromLeader();
  [[nodiscard]] bool MayCopyWhole(const RunState& run, std::optional<std::string_view> limit) const;
  void Enter(RunState& run);
  void TakeEntries(const RunState& run, const Block& block, std::optional<std::string_view> limit);
  [[nodiscard]] bool Keeps(const Block& block, std::size_t at) const;

  [[nodiscard]] bool SliceIsFull(std::uint64_t block_bytes) const;
  void StartOutput();
  void CloseOutput();
  // Whether the output that is waiting is so many quarters of what may be sent at once.
  [[nodiscard]] bool PieceFills(std::size_t quarters) const;
  [[nodiscard]] Piece TakePiece();

  Plan plan_;
  std::size_t full_root_bytes_;
  Style style_;
  std::uint64_t input_bytes_;
  std::uint32_t begun_inputs_ = 0;
  std::uint64_t begun_input_bytes_ = 0;    // Of this slice and earlier ones.
  std::uint64_t earlier_input_bytes_ = 0;  // Of earlier ones.
  bool last_slice_ = false;
  std::vector<RunState> runs_;
  std::unique_ptr<MergingCursor> merge_;
  const RunState* largest_ = nullptr;

  std::unique_ptr<Writer> writer_;
  bool awaits_symbols_ = false;
  std::uint64_t earlier_output_bytes_ = 0;
  std::vector<Piece> pieces_;
};

}  // namespace neap::table
