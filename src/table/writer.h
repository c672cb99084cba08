// table/writer.h: makes one run file, as a stream of bytes. It does no I/O and may be used on any
// thread. To build the file in memory, call Take once, after Finish.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "table/block_builder.h"
#include "table/entry.h"
#include "table/patch.h"
#include "table/summary.h"

namespace neap::table {

class Writer {
 public:
  // `block_bytes` is at most kBlockBytes.
  explicit Writer(Compression compression, std::size_t block_bytes = kBlockBytes);

  // Keys must increase, and keys and values be within their limits.
  void Add(const Entry& entry);

  // For compactions:
  // Adds the block's entries from `from`, up to `to` or until a block of its own is full. Returns
  // where it stopped, which is after `from`. See BlockBuilder::Copy. It lets a block grow by half,
  // so that the caller can end blocks where the input's did.
  std::size_t Copy(const Block& block, std::size_t from, std::size_t to,
                   const std::shared_ptr<Origin>& origin);
  // Ends the block being filled, and adds another file's as it is, with the index line that it has
  // there. The caller has verified it.
  void CopyWhole(const Child& line, std::string_view stored, Place place);
  // The same for a block that is not here.
  void LeaveHole(const Child& line, std::uint32_t input);
  // Whether a block of this weight had better not be copied whole: it is short, or the one being
  // filled is, and they fit together. Short blocks compress badly, and would stay for good.
  [[nodiscard]] bool ShouldJoin(std::size_t weight) const;
  void EndBlock();
  // Of the block being filled, as a share of `block_bytes`.
  [[nodiscard]] double fill() const {
    return static_cast<double>(block_.weight()) / static_cast<double>(block_bytes_);
  }
  void Reserve(std::size_t ready_bytes) { ready_.reserve(ready_bytes); }

  // Ends the file, which may have no entries.
  Counts Finish(const RangeSet& deleted = {});

  // The file's next bytes, whole or as a patch. They become ready a block at a time.
  [[nodiscard]] std::string Take();
  [[nodiscard]] Patch TakePatch();
  // The holes among them, if any were left, must be taken first.
  [[nodiscard]] std::vector<Hole> TakeHoles();
  [[nodiscard]] double lent_share() const;
  [[nodiscard]] std::string_view ready() const { return ready_; }
  [[nodiscard]] std::size_t untaken_bytes() const { return ready_.size() + hole_bytes_; }
  // The file so far, taken or not, without the block being filled.
  [[nodiscard]] std::uint64_t size_bytes() const { return taken_bytes_ + untaken_bytes(); }
  [[nodiscard]] bool empty() const { return counts_.entries == 0 && block_.empty(); }

 private:
  [[nodiscard]] bool Fits(std::size_t weight) const {
    return block_.weight() + weight <= block_bytes_ * 3 / 2;
  }
  void AddMovedLine(Child line);
  void AddLine(const Child& line);
  void EndSection();
  // Of the last `size` bytes written.
  [[nodiscard]] Extent LastExtent(std::size_t size) const;

  Compression compression_;
  std::size_t block_bytes_;
  BlockBuilder block_;
  std::string ready_;
  std::vector<Loan> loans_;  // Of `ready_`.
  std::vector<Hole> holes_;
  std::size_t hole_bytes_ = 0;
  std::uint64_t taken_bytes_ = 0;

  // A section is some blocks, then their index page.
  std::string section_index_;
  std::string section_first_key_;
  std::size_t section_blocks_ = 0;
  std::size_t section_block_bytes_ = 0;

  std::string root_;
  Counts counts_;
  std::string first_key_;
  std::string last_key_;
};

}  // namespace neap::table
