#include "table/writer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "table/keys.h"
#include "table/styling.h"

namespace neap::table {
namespace {

// A lookup that misses the cache reads a whole index page, and a compaction a whole section.
constexpr std::size_t kPlainSectionBlocks = 32;
constexpr std::size_t kSectionBytes = 256 * kKiB;
// Long keys make longer sections, so that the root stays about this much smaller than the file.
constexpr std::size_t kRootRatio = 64;
// They make longer blocks too, for the sake of the index pages.
constexpr std::size_t kKeysInSmallBlock = 32;

}  // namespace

Writer::Writer(Style style, std::size_t block_bytes, Format format)
    : small_blocks_(format >= Format::kV6),
      most_block_bytes_(block_bytes),
      block_bytes_(small_blocks_ ? std::min(block_bytes, 2 * kSmallBlockBytes) : block_bytes),
      block_(std::move(style)) {
  NEAP_CHECK(block_bytes > 0 && block_bytes <= kBlockBytes);
  Write(kMagic);
}

Writer::Writer(Compression compression, std::size_t block_bytes, Format format)
    : Writer(Style{compression}, block_bytes, format) {
  choosing_ = true;
}

void Writer::Add(const Entry& entry) {
  if (!block_.empty() && block_.weight() + BlockBuilder::Weight(entry) > block_bytes_) {
    if (std::exchange(choosing_, false)) ChooseStyleByBlock();
    EndBlock();
  }
  block_.Add(entry);
}

void Writer::ChooseStyleByBlock() {
  const std::shared_ptr<const Block> first = block_.SealDecoded();
  block_ = BlockBuilder(ChooseStyle({&first, 1}, block_.style().compression));
  block_.Copy(*first, 0, first->size());
}

std::size_t Writer::Copy(const Block& block, std::size_t from, std::size_t to, files::Place place) {
  // A block that is far too large is cut into ones of the usual size, which have room to grow.
  const std::size_t whole = BlockBuilder::Weight(block.totals(0, block.size()), block.size());
  const bool cut_up = small_blocks_ && whole > block_bytes_ * 7 / 4;
  const auto fits = [&](std::size_t end) {
    const std::size_t weight = BlockBuilder::Weight(block.totals(from, end), end - from);
    return cut_up ? block_.weight() + weight <= block_bytes_ : Fits(weight);
  };
  if (!fits(from + 1)) EndBlock();
  if (!fits(to)) {
    const std::size_t wanted = std::exchange(to, from + 1);
    while (to < wanted && fits(to + 1)) ++to;
  }
  block_.Copy(block, from, to, place);
  return to;
}

void Writer::BorrowWhole(const Child& line, files::Place place) {
  EndBlock();
  MakeWayFor(line.extent.size_bytes);
  out_.Borrow(place, line.extent.size_bytes);
  AddLine(line);
}

bool Writer::ShouldJoin(std::size_t weight) const {
  const std::size_t shorter = block_.empty() ? weight : std::min(weight, block_.weight());
  return shorter < block_bytes_ / 2 && Fits(weight);
}

void Writer::EndBlock() {
  if (block_.empty()) return;
  const std::size_t weight = block_.weight();
  MakeWayFor(weight);
  const Child line = block_.Seal(out_);
  AddLine(line);
  if (small_blocks_ && weight <= 2 * kBlockBytes) ResizeBlocks(weight, line.extent.size_bytes);
}

void Writer::ResizeBlocks(std::size_t weight, std::size_t stored_bytes) {
  recent_weight_ += weight - (recent_weight_ / 4);
  recent_stored_bytes_ += stored_bytes - (recent_stored_bytes_ / 4);
  const std::size_t wanted = std::max(kSmallBlockBytes, kKeysInSmallBlock * last_key_.size());
  block_bytes_ =
      std::min(std::max(wanted, wanted * recent_weight_ / recent_stored_bytes_), most_block_bytes_);
}

void Writer::MakeWayFor(std::size_t block_bytes) {
  if (block_bytes > std::max(kLargeBlockBytes, LeastSectionBytes())) EndSection();
}

std::size_t Writer::LeastSectionBytes() const {
  return std::max(kSectionBytes, kRootRatio * (section_first_key_.size() + last_key_.size()));
}

void Writer::AddLine(Child line) {
  line.extent.offset = size_bytes() - line.extent.size_bytes;
  parts_.push_back({line.extent.size_bytes, line.extent.checksum, block_.style().loose()});
  if (root_.empty() && section_blocks_ == 0) {
    first_key_ = line.first_key;
  } else {
    NEAP_CHECK(Before(last_key_, line.first_key));
  }
  if (section_blocks_++ == 0) section_first_key_ = line.first_key;
  last_key_ = line.last_key;
  counts_.entries += line.entries;
  counts_.tombstones += line.tombstones;
  if (line.first_expiry) {
    counts_.first_expiry =
        std::min(*line.first_expiry, counts_.first_expiry.value_or(Expiry::max()));
  }
  section_block_bytes_ += line.extent.size_bytes;
  small_blocks_ ? terse_lines_.Add(line) : Encoder(plain_lines_).Put(line);

  if (section_blocks_ == (small_blocks_ ? kMaxSectionBlocks : kPlainSectionBlocks) ||
      section_block_bytes_ >= LeastSectionBytes()) {
    EndSection();
  }
}

void Writer::EndSection() {
  if (section_blocks_ == 0) return;
  const std::string page = small_blocks_ ? terse_lines_.Take() : std::exchange(plain_lines_, {});
  Encoder(root_).Put(Child{section_first_key_, last_key_, Write(page)});
  section_blocks_ = 0;
  section_block_bytes_ = 0;
}

Counts Writer::Finish(const RangeSet& deleted, const SymbolSet& borrowed) {
  EndBlock();
  EndSection();
  counts_.deleted_ranges = deleted.ranges().size();
  const Style& style = block_.style();
  Trailer trailer{style.compression, counts_, first_key_, last_key_, Write(root_), style.layout};
  trailer.small_blocks = small_blocks_ && counts_.entries > 0;
  if (style.symbols) {
    const SymbolSet used = borrowed + block_.spelt().FoundAmong(style.symbols->all());
    trailer.symbols = style.symbols->Texts(used);
  }

  std::string bytes = Encode(trailer);
  for (const KeyRange& range : deleted.ranges()) Encoder(bytes).Put(range);
  const Extent extent = Write(bytes);
  bytes.clear();
  AppendWord(bytes, extent.size_bytes);
  AppendWord(bytes, extent.checksum);
  Write(bytes.append(kMagic));
  return counts_;
}

Extent Writer::Write(std::string_view bytes) {
  NEAP_CHECK(std::in_range<std::uint32_t>(bytes.size()));
  const Extent extent{size_bytes(), static_cast<std::uint32_t>(bytes.size()), Checksum(bytes)};
  out_.Append(bytes);
  parts_.push_back({extent.size_bytes, extent.checksum});
  return extent;
}

Bytes Writer::Take() {
  files::Patch patch = TakePiece().patch;
  NEAP_CHECK(patch.excerpts.empty());
  return std::move(patch.fresh);
}

Piece Writer::TakePiece() {
  taken_bytes_ += out_.size_bytes();
  return {out_.Take(), std::exchange(parts_, {})};
}

}  // namespace neap::table
