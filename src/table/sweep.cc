#include "table/sweep.h"

#include <algorithm>
#include <utility>

#include "table/keys.h"

namespace neap::table {
namespace {

constexpr std::size_t kWindowsAhead = 2;
constexpr std::uint64_t kTailStrideBytes = kMiB;
constexpr std::size_t kMostSampleBytes = kMiB;

bool IsLarge(const Child& section, std::uint64_t start) {
  return section.extent.end() > start + kLargeBlockBytes;
}

}  // namespace

Task<Result<>> Sweep::Open() {
  NEAP_CO_LET(outline_, co_await ReadOutline(*source_));
  if (!outline_.has_entries()) co_return {};
  const Extent& extent = outline_.root;
  NEAP_CO_LET(const Bytes stored,
              co_await ReadExactly(*source_, extent.offset, extent.size_bytes, io::Lane::kRead));
  NEAP_CO_LET(root_, Reported(*source_, Index::Decode(outline_.root_line(), stored)));
  co_return {};
}

Task<Result<std::shared_ptr<const Block>>> Sweep::ReadMiddleBlock(const Child& section) {
  const auto read = [this](const Extent& extent) {
    return ReadExactly(*source_, extent.offset, extent.size_bytes, io::Lane::kRead);
  };
  NEAP_CO_LET(const Bytes page, co_await read(section.extent));
  NEAP_CO_LET(const auto index, Reported(*source_, Index::Decode(section, page)));
  const Child& line = index->children()[index->children().size() / 2];
  NEAP_CO_LET(const Bytes stored, co_await read(line.extent));
  co_return Reported(*source_, Block::Decode(line, stored, outline_.style));
}

Task<Result<std::vector<std::shared_ptr<const Block>>>> Sweep::TakeSample(std::size_t count) {
  std::vector<std::shared_ptr<const Block>> blocks;
  count = std::min(count, sections().size());
  std::size_t memory_bytes = 0;
  for (std::size_t i = 0; i < count && memory_bytes < kMostSampleBytes; ++i) {
    const Child& section = sections()[((2 * i) + 1) * sections().size() / (2 * count)];
    NEAP_CO_LET(blocks.emplace_back(), co_await ReadMiddleBlock(section));
    memory_bytes += blocks.back()->memory_bytes();
  }
  co_return blocks;
}

Result<> Sweep::Start(std::size_t window_bytes, const std::vector<Depth>& depths,
                      std::size_t& spare_bytes) {
  spare_bytes_ = &spare_bytes;
  PlanStrides(window_bytes, depths);
  for (const auto& [stride, large] : strides_) {
    if (stride.size_bytes <= kMaxStrideBytes) continue;
    return Reported<void>(*source_, Damaged("too long a section", stride.offset));
  }
  FetchAhead();
  return {};
}

// A window has one depth all through. What follows the last section is read only to be checked.
void Sweep::PlanStrides(std::size_t window_bytes, const std::vector<Depth>& depths) {
  strides_ = {{{.depth = depths.empty() ? Depth::kIndex : depths.front()}}};
  const auto last = [this]() -> Stride& { return strides_.back().stride; };
  const auto end = [&] { return last().offset + last().size_bytes; };
  for (std::size_t i = 0; i < depths.size(); ++i) {
    const bool large = IsLarge(sections()[i], end());
    if (i > 0 && (large || strides_.back().large || depths[i] != last().depth ||
                  last().size_bytes >= window_bytes)) {
      strides_.push_back({{.offset = end(), .depth = depths[i]}});
    }
    strides_.back().large = large;
    const Extent& page = sections()[i].extent;
    last().size_bytes = page.end() - last().offset;
    if (last().depth != Depth::kAll) last().pages.push_back(page);
  }
  for (bool first = true; end() < source_->size_bytes(); first = false) {
    if (!first) strides_.push_back({{.offset = end(), .depth = Depth::kIndex}});
    last().size_bytes += std::min(source_->size_bytes() - end(), kTailStrideBytes);
  }
}

void Sweep::FetchAhead() {
  while (fetching_.size() < kWindowsAhead && !strides_.empty()) {
    const std::size_t bytes = strides_.front().large ? strides_.front().stride.size_bytes : 0;
    if (bytes > *spare_bytes_) return;
    FetchNext(bytes);
  }
}

void Sweep::FetchNext(std::size_t lent_bytes) {
  *spare_bytes_ -= lent_bytes;
  fetching_.push_back({.lent_bytes = lent_bytes});
  scope_.Spawn(Fulfil(Fetch(std::move(strides_.front().stride)), fetching_.back().window));
  strides_.pop_front();
}

Task<Result<Sweep::Window>> Sweep::Fetch(Stride stride) {
  Window window{stride.offset, stride.size_bytes, stride.depth};
  NEAP_CO_LET(window.bytes, co_await skim_(std::move(stride)));
  if (window.depth != Depth::kAll || window.bytes.size() == window.size_bytes) co_return window;
  co_return Fail(ErrorKind::kInvalid, "a skim gave other bytes than were asked for");
}

Task<Result<Sweep::Window>> Sweep::Next() {
  if (fetching_.empty()) FetchNext(0);
  NEAP_CO_LET(Window window, co_await fetching_.front().window.Get());
  *spare_bytes_ += fetching_.front().lent_bytes;
  fetching_.pop_front();
  co_await pace_(window.size_bytes);
  FetchAhead();
  co_return window;
}

Task<Result<>> Sweep::Finish() {
  while (!fetching_.empty() || !strides_.empty()) NEAP_CO_TRY(co_await Next());
  co_return {};
}

SweepCursor::SweepCursor(Sweep& sweep)
    : sweep_(sweep),
      root_(sweep.root()),
      style_(sweep.outline().style),
      file_bytes_(sweep.source().size_bytes()) {
  if (root_) section_ = &root_->children().front();
  EnterSection();
}

Task<Result<>> SweepCursor::Load() {
  while (blocked() && !error_) {
    NEAP_CO_LET(window_, co_await sweep_.Next());
    ++windows_;
    EnterSection();
    CatchUp();
  }
  if (error_) co_return Reported<void>(sweep_.source(), Failure(*error_));
  co_return {};
}

void SweepCursor::Next() {
  if (put_off()) return SkipTo(std::string(entry_.key) + '\0');
  if (line_->entries == 1) return NextBlock();
  if (Decoded() != nullptr) MoveTo(at_ + 1);
}

void SweepCursor::SkipTo(std::string_view target) {
  target_ = target;
  CatchUp();
}

void SweepCursor::CatchUp() {
  if (!target_) return;
  while (state_ == State::kReady && Before(line_->last_key, *target_)) NextBlock();
  if (put_off() && Before(entry_.key, *target_)) Fetch();
  if (!ready()) return;
  if (Before(entry_.key, *target_) && Decoded() != nullptr) MoveTo(block_->From(*target_));
  target_.reset();
}

std::optional<Totals> SweepCursor::totals() const {
  if (std::string_view skeleton = fetched_.view(); depth() == Depth::kKeys) {
    return Totals::TakeFrom(skeleton);
  }
  const Result<StoredBlock> block = Decode<StoredBlock>(fetched_);
  if (!block) return std::nullopt;
  return Totals{block->whole_key_bytes, block->values.raw_bytes};
}

bool SweepCursor::Verify() {
  const Result<> verified = table::Verify(line_->extent, fetched_.view());
  if (!verified) Stop(verified.error());
  return verified.has_value();
}

const Block* SweepCursor::Decoded() {
  if (depth() == Depth::kIndex) {
    Stop(Damaged("a block that belies its summary", offset_).value());
  } else if (!block_) {
    auto decoded = depth() == Depth::kKeys ? Block::DecodeSkeleton(*line_, fetched_.view())
                                           : Block::Decode(*line_, fetched_, style_);
    if (!decoded) {
      Stop(decoded.error());
    } else if (const Block& block = **decoded;
               block.key(0) != line_->first_key || block.key(block.size() - 1) != line_->last_key) {
      Stop(Damaged("a malformed block", offset_).value());
    } else {
      block_ = *std::move(decoded);
    }
  }
  return block_.get();
}

void SweepCursor::MoveTo(std::size_t at) {
  if (at == block_->size()) return NextBlock();
  at_ = at;
  entry_.key = block_->key(at);
}

void SweepCursor::NextBlock() {
  line_ = index_->After(*line_);
  if (line_ != nullptr) return EnterBlock();
  section_ = root_->After(*section_);
  EnterSection();
}

void SweepCursor::EnterSection() {
  index_.reset();
  fetched_ = {};
  block_.reset();
  const std::uint64_t window_end = window_.offset + window_.size_bytes;
  if (section_ == nullptr || section_->extent.end() > window_end) {
    window_.bytes = {};
    if (section_ == nullptr) {
      state_ = State::kDone;
      offset_ = file_bytes_;
    } else {
      state_ = IsLarge(*section_, window_end) ? State::kPutOff : State::kBlocked;
      entry_.key = section_->first_key;
    }
    return;
  }
  auto index = Index::Decode(*section_, Take(section_->extent, true));
  if (!index) return Stop(index.error());
  index_ = *std::move(index);
  line_ = &index_->children().front();
  if (line_->extent.offset < window_.offset) {
    return Stop(Damaged("a block outside its section", line_->extent.offset).value());
  }
  EnterBlock();
}

void SweepCursor::EnterBlock() {
  state_ = State::kReady;
  fetched_ = depth() == Depth::kIndex ? Bytes() : Take(line_->extent, false);
  block_.reset();
  at_ = 0;
  offset_ = line_->extent.offset;
  entry_.key = line_->first_key;
}

void SweepCursor::Stop(Error error) {
  state_ = State::kBlocked;
  error_ = std::move(error);
}

// What was skimmed comes in the order in which it is needed. If it is cut short, a checksum fails.
Bytes SweepCursor::Take(const Extent& extent, bool is_page) {
  Bytes& bytes = window_.bytes;
  if (depth() == Depth::kAll) {
    return bytes.Share(bytes.view().substr(extent.offset - window_.offset, extent.size_bytes));
  }
  Decoder decoder(bytes);
  Bytes taken = is_page ? bytes.Share(decoder.TakeBytes(extent.size_bytes)) : decoder.Take<Bytes>();
  bytes = bytes.Share(decoder.rest());
  return taken;
}

}  // namespace neap::table
