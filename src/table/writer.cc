#include "table/writer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// A lookup that misses the cache reads a whole index page, and a compaction a whole section.
constexpr std::size_t kSectionBlocks = 32;
constexpr std::size_t kSectionBytes = 256 * kKiB;
// Long keys make longer sections, so that the root stays about this much smaller than the file.
constexpr std::size_t kRootRatio = 64;

void AppendWord(std::string& out, std::uint64_t word) {
  std::array<unsigned char, 8> bytes{};
  boost::endian::store_little_u64(bytes.data(), word);
  out.append(bytes.begin(), bytes.end());
}

}  // namespace

Writer::Writer(Compression compression, std::size_t block_bytes)
    : compression_(compression), block_bytes_(block_bytes), block_(compression), ready_(kMagic) {
  NEAP_CHECK(block_bytes > 0 && block_bytes <= kBlockBytes);
}

void Writer::Add(const Entry& entry) {
  if (block_.weight() + BlockBuilder::Weight(entry) > block_bytes_) EndBlock();
  block_.Add(entry);
}

std::size_t Writer::Copy(const Block& block, std::size_t from, std::size_t to,
                         const std::shared_ptr<Origin>& origin) {
  const auto fits = [&](std::size_t end) { return Fits(BlockBuilder::Weight(block, from, end)); };
  if (!fits(from + 1)) EndBlock();
  if (!fits(to)) {
    const std::size_t wanted = std::exchange(to, from + 1);
    while (to < wanted && fits(to + 1)) ++to;
  }
  block_.Copy(block, from, to, origin);
  return to;
}

void Writer::CopyWhole(const Child& line, std::string_view stored, Place place) {
  EndBlock();
  NoteLoan(loans_, ready_.size(), stored.size(), place);
  ready_.append(stored);
  AddMovedLine(line);
}

void Writer::LeaveHole(const Child& line, std::uint32_t input) {
  EndBlock();
  holes_.push_back({ready_.size(), input, line.extent});
  hole_bytes_ += line.extent.size_bytes;
  AddMovedLine(line);
}

void Writer::AddMovedLine(Child line) {
  line.extent.offset = size_bytes() - line.extent.size_bytes;
  AddLine(line);
}

bool Writer::ShouldJoin(std::size_t weight) const {
  const std::size_t shorter = block_.empty() ? weight : std::min(weight, block_.weight());
  return shorter < block_bytes_ / 2 && Fits(weight);
}

void Writer::EndBlock() {
  if (block_.empty()) return;
  const std::size_t start = ready_.size();
  Child line = block_.Seal(ready_, loans_);
  line.extent = LastExtent(ready_.size() - start);
  AddLine(line);
}

void Writer::AddLine(const Child& line) {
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
  Encoder(section_index_).Put(line);

  const std::size_t root_line_bytes = section_first_key_.size() + last_key_.size();
  if (section_blocks_ == kSectionBlocks ||
      section_block_bytes_ >= std::max(kSectionBytes, kRootRatio * root_line_bytes)) {
    EndSection();
  }
}

void Writer::EndSection() {
  if (section_blocks_ == 0) return;
  ready_.append(section_index_);
  Encoder(root_).Put(Child{section_first_key_, last_key_, LastExtent(section_index_.size())});
  section_index_.clear();
  section_blocks_ = 0;
  section_block_bytes_ = 0;
}

Counts Writer::Finish(const RangeSet& deleted) {
  EndBlock();
  EndSection();
  ready_.append(root_);
  counts_.deleted_ranges = deleted.ranges().size();
  const Trailer trailer{compression_, counts_, first_key_, last_key_, LastExtent(root_.size())};

  const std::size_t start = ready_.size();
  Encoder encoder(ready_);
  encoder.Put(trailer);
  for (const KeyRange& range : deleted.ranges()) encoder.Put(range);
  const Extent extent = LastExtent(ready_.size() - start);
  AppendWord(ready_, extent.size_bytes);
  AppendWord(ready_, extent.checksum);
  ready_.append(kMagic);
  return counts_;
}

Extent Writer::LastExtent(std::size_t size) const {
  NEAP_CHECK(std::in_range<std::uint32_t>(size));
  return {size_bytes() - size, static_cast<std::uint32_t>(size),
          Checksum(std::string_view(ready_).substr(ready_.size() - size))};
}

std::string Writer::Take() {
  taken_bytes_ += ready_.size();
  loans_.clear();
  return std::exchange(ready_, {});
}

std::vector<Hole> Writer::TakeHoles() {
  taken_bytes_ += std::exchange(hole_bytes_, 0);
  return std::exchange(holes_, {});
}

double Writer::lent_share() const {
  std::size_t lent_bytes = 0;
  for (const Loan& loan : loans_) lent_bytes += loan.size;
  return static_cast<double>(lent_bytes) / static_cast<double>(ready_.size());
}

Patch Writer::TakePatch() {
  Patch patch = MakePatch(ready_, loans_);
  taken_bytes_ += ready_.size();
  loans_.clear();
  ready_.clear();
  return patch;
}

}  // namespace neap::table
