#include "table/sweep.h"

#include <algorithm>
#include <utility>

#include "table/keys.h"

namespace neap::table {
namespace {

constexpr std::size_t kWindowsAhead = 2;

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

void Sweep::Start(std::size_t window_bytes) {
  window_bytes_ = window_bytes;
  FetchAhead();
}

void Sweep::FetchAhead() {
  const std::span<const Child> sections = root_ ? root_->children() : std::span<const Child>();
  while (fetching_.size() < kWindowsAhead && asked_bytes_ < source_->size_bytes()) {
    const auto last = std::ranges::partition_point(sections, [this](const Child& section) {
      return section.extent.end() < asked_bytes_ + window_bytes_;
    });
    // The last section's window runs on to the end of the file.
    const std::uint64_t end =
        sections.end() - last > 1 ? last->extent.end() : source_->size_bytes();
    scope_.Spawn(Fetch(asked_bytes_, end - asked_bytes_, fetching_.emplace_back()));
    asked_bytes_ = end;
  }
}

Task<> Sweep::Fetch(std::uint64_t offset, std::size_t size, Promise<Result<Bytes>> fetched) {
  fetched.Set(co_await ReadExactly(*source_, offset, size, io::Lane::kBulk));
}

Task<Result<Sweep::Window>> Sweep::Next() {
  NEAP_CO_LET(Bytes bytes, co_await fetching_.front().Get());
  fetching_.pop_front();
  used_checksum_.Add(bytes.view());
  co_await pace_(bytes.size());
  FetchAhead();
  const std::uint64_t offset = std::exchange(used_bytes_, used_bytes_ + bytes.size());
  co_return Window{offset, std::move(bytes)};
}

Task<Result<>> Sweep::Finish() {
  while (!fetching_.empty()) NEAP_CO_TRY(co_await Next());
  if (used_checksum_.value() != checksum_) {
    source_->ReportDamage();
    co_return Fail(ErrorKind::kDamaged, "a run file does not have the checksum on record");
  }
  co_return {};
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
  if (!block_) {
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
  if (section_->extent.end() > window_.offset + window_.bytes.size()) return;
  auto index = Index::Decode(*section_, Part(section_->extent));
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

Bytes SweepCursor::Part(const Extent& extent) const {
  const Bytes& bytes = window_.bytes;
  return bytes.Share(bytes.view().substr(extent.offset - window_.offset, extent.size_bytes));
}

}  // namespace neap::table
