#include "table/sweep.h"

#include <algorithm>
#include <utility>

#include "table/keys.h"

namespace neap::table {
namespace {

constexpr std::size_t kWindowsAhead = 2;
// Of the file. So little of it is sent that nearly all of the cost is the round trip.
constexpr std::size_t kSkimmedWindowBytes = 768 * kKiB;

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

void Sweep::Start(std::size_t window_bytes, const std::vector<bool>& untouched) {
  if (skimmer_ && std::ranges::count(untouched, true) > 0) PlanStrides(window_bytes, untouched);
  const auto too_long = [](const Stride& stride) { return stride.size_bytes > kMaxSkimBytes; };
  if (strides_.empty() || std::ranges::any_of(strides_, too_long)) {
    skimmer_ = nullptr;
    PlanStrides(window_bytes, std::vector<bool>(untouched.size()));
  }
  FetchAhead();
}

// A window is skimmed all through, or not at all. The last runs on to the end of the file.
void Sweep::PlanStrides(std::size_t window_bytes, const std::vector<bool>& skimmed) {
  strides_ = {Stride{}};
  for (std::size_t i = 0; i < skimmed.size(); ++i) {
    const Stride& last = strides_.back();
    const std::size_t full_bytes = skimmed[i] ? kSkimmedWindowBytes : window_bytes;
    if (i > 0 && (skimmed[i] != skimmed[i - 1] || last.size_bytes >= full_bytes)) {
      strides_.push_back({last.offset + last.size_bytes});
    }
    Stride& stride = strides_.back();
    const Extent& page = sections()[i].extent;
    stride.size_bytes = page.end() - stride.offset;
    if (skimmed[i]) stride.pages.push_back(page);
  }
  strides_.back().size_bytes = source_->size_bytes() - strides_.back().offset;
}

void Sweep::FetchAhead() {
  for (; fetching_.size() < kWindowsAhead && !strides_.empty(); strides_.pop_front()) {
    scope_.Spawn(Fulfil(Fetch(std::move(strides_.front())), fetching_.emplace_back()));
  }
}

Task<Result<Sweep::Window>> Sweep::Fetch(Stride stride) {
  const auto& [offset, size_bytes, pages] = stride;
  Window window{offset, size_bytes, !pages.empty()};
  if (!skimmer_) {
    NEAP_CO_LET(window.bytes, co_await ReadExactly(*source_, offset, size_bytes, io::Lane::kBulk));
    co_return window;
  }
  NEAP_CO_LET(window.bytes, co_await skimmer_(offset, size_bytes, pages));
  std::size_t expected_bytes = window.skimmed ? 0 : size_bytes;
  for (const Extent& page : pages) expected_bytes += page.size_bytes;
  if (window.bytes.size() == expected_bytes) co_return window;
  co_return Fail(ErrorKind::kInvalid, "a skim gave other bytes than were asked for");
}

Task<Result<Sweep::Window>> Sweep::Next() {
  NEAP_CO_LET(Window window, co_await fetching_.front().Get());
  fetching_.pop_front();
  if (!skimmer_) used_checksum_.Add(window.bytes.view());
  co_await pace_(window.size_bytes);
  FetchAhead();
  co_return window;
}

Task<Result<>> Sweep::Finish() {
  while (!fetching_.empty()) NEAP_CO_TRY(co_await Next());
  if (skimmer_ || used_checksum_.value() == checksum_) co_return {};
  source_->ReportDamage();
  co_return WrongChecksum();
}

SweepCursor::SweepCursor(Sweep& sweep)
    : sweep_(sweep), root_(sweep.root()), file_bytes_(sweep.source().size_bytes()) {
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
  if (Decoded() != nullptr) MoveTo(at_ + 1);
}

void SweepCursor::SkipTo(std::string_view target) {
  target_ = target;
  CatchUp();
}

void SweepCursor::CatchUp() {
  if (!target_) return;
  while (ready() && Before(line_->last_key, *target_)) NextBlock();
  if (!ready()) return;
  if (Before(entry_.key, *target_) && Decoded() != nullptr) MoveTo(block_->From(*target_));
  target_.reset();
}

std::optional<Bytes> SweepCursor::Verified() {
  Bytes bytes = stored();
  const Result<> verified = Verify(line_->extent, bytes.view());
  if (verified) return bytes;
  Stop(verified.error());
  return std::nullopt;
}

const Block* SweepCursor::Decoded() {
  if (skimming()) {
    Stop(Damaged("a block that belies its summary", offset_).value());
  } else if (!block_) {
    auto decoded = Block::Decode(*line_, stored());
    if (decoded) {
      block_ = *std::move(decoded);
    } else {
      Stop(decoded.error());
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
  if (section_ == nullptr) {
    state_ = State::kDone;
    offset_ = file_bytes_;
    return;
  }
  state_ = State::kBlocked;
  if (section_->extent.end() > window_.offset + window_.size_bytes) return;
  auto index = Index::Decode(*section_, TakePage());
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
  block_.reset();
  at_ = 0;
  offset_ = line_->extent.offset;
  entry_.key = line_->first_key;
}

void SweepCursor::Stop(Error error) {
  state_ = State::kBlocked;
  error_ = std::move(error);
}

Bytes SweepCursor::TakePage() {
  if (!skimming()) return Part(section_->extent);
  const Bytes pages = window_.bytes;
  window_.bytes = pages.Share(pages.view().substr(section_->extent.size_bytes));
  return pages.Share(pages.view().substr(0, section_->extent.size_bytes));
}

Bytes SweepCursor::Part(const Extent& extent) const {
  const Bytes& bytes = window_.bytes;
  return bytes.Share(bytes.view().substr(extent.offset - window_.offset, extent.size_bytes));
}

}  // namespace neap::table
