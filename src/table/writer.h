// table/writer.h: makes one run file, as a stream of bytes. It does no I/O and may be used on any
// thread. To build the file in memory, call Take once, after Finish.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/format.h"
#include "base/ids.h"
#include "table/block_builder.h"
#include "table/entry.h"
#include "table/lines.h"
#include "table/piece.h"
#include "table/summary.h"

namespace neap::table {

class Writer {
 public:
  // `block_bytes` is at most kBlockBytes. From format 6 a block holds less, if that is enough to
  // fill kSmallBlockBytes of the file.
  explicit Writer(Style style, std::size_t block_bytes = kBlockBytes,
                  Format format = kOldestLiveFormat);
  // It chooses a style by the first block.
  explicit Writer(Compression compression, std::size_t block_bytes = kBlockBytes,
                  Format format = kOldestLiveFormat);

  // Keys must increase, and keys and values be within their limits.
  void Add(const Entry& entry);

  // For compactions:
  // Adds the block's entries from `from`, up to `to` or until a block of its own is full. Returns
  // where it stopped, which is after `from`. See BlockBuilder::Copy. It lets a block grow by half,
  // so that the caller can end blocks where the input's did.
  std::size_t Copy(const Block& block, std::size_t from, std::size_t to, files::Place place);
  // Ends the block being filled, and adds another file's as it is, with the index line that it
  // has there. That file's style must match.
  void BorrowWhole(const Child& line, files::Place place);
  // Whether a block of this weight had better not be copied whole: it is short, or the one being
  // filled is, and they fit together. Short blocks compress badly, and would stay for good.
  [[nodiscard]] bool ShouldJoin(std::size_t weight) const;
  void EndBlock();
  // Of the block being filled, as a share of `block_bytes`.
  [[nodiscard]] double fill() const {
    return static_cast<double>(block_.weight()) / static_cast<double>(block_bytes_);
  }
  void Reserve(std::size_t fresh_bytes) { out_.Reserve(fresh_bytes); }

  // Ends the file, which may have no entries. Of its style's symbols it keeps only those that its
  // values use: any other could be a deleted value's bytes. `borrowed` has those of the values that
  // it never saw.
  Counts Finish(const RangeSet& deleted = {}, const SymbolSet& borrowed = {});

  // The file's next bytes, which become ready a block at a time. Take is for a file that borrows
  // nothing.
  [[nodiscard]] Bytes Take();
  [[nodiscard]] Piece TakePiece();
  [[nodiscard]] std::size_t untaken_bytes() const { return out_.size_bytes(); }
  [[nodiscard]] const files::PatchBuilder& untaken() const { return out_; }
  // The file so far, taken or not, without the block being filled.
  [[nodiscard]] std::uint64_t size_bytes() const { return taken_bytes_ + untaken_bytes(); }
  [[nodiscard]] std::size_t root_bytes() const { return root_.size(); }
  [[nodiscard]] bool empty() const { return counts_.entries == 0 && block_.empty(); }

 private:
  [[nodiscard]] bool Fits(std::size_t weight) const {
    return block_.weight() + weight <= block_bytes_ * 3 / 2;
  }
  void ChooseStyleByBlock();
  // By how well the last few were compressed.
  void ResizeBlocks(std::size_t weight, std::size_t stored_bytes);
  // For the block that was written last, whatever the line says of its offset.
  void AddLine(Child line);
  // Ends the section if the next block is large.
  void MakeWayFor(std::size_t block_bytes);
  [[nodiscard]] std::size_t LeastSectionBytes() const;
  void EndSection();
  // For all that is not a block.
  Extent Write(std::string_view bytes);

  bool small_blocks_;
  std::size_t most_block_bytes_;
  std::size_t block_bytes_;
  // Of the blocks that it has sealed, with the older ones fading.
  std::size_t recent_weight_ = 0;
  std::size_t recent_stored_bytes_ = 0;
  bool choosing_ = false;
  BlockBuilder block_;
  files::PatchBuilder out_;
  std::vector<Piece::Part> parts_;  // Of `out_`.
  std::uint64_t taken_bytes_ = 0;

  // A section is some blocks, then their index page.
  std::string plain_lines_;
  TerseLinesWriter terse_lines_;
  std::string section_first_key_;
  std::size_t section_blocks_ = 0;
  std::size_t section_block_bytes_ = 0;

  std::string root_;
  Counts counts_;
  std::string first_key_;
  std::string last_key_;
};

}  // namespace neap::table
