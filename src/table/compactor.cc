#include "table/compactor.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/codec.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// Where the largest run's block ends, a block that is less full than this goes on.
constexpr double kLeastFill = 0.75;

bool Within(std::string_view key, std::optional<std::string_view> limit) {
  return !limit || Before(key, *limit);
}

}  // namespace

Compactor::Compactor(const Plan& plan, Style style, std::uint64_t input_bytes,
                     std::size_t full_root_bytes)
    : plan_(plan),
      full_root_bytes_(full_root_bytes),
      style_(std::move(style)),
      input_bytes_(input_bytes) {
  StartOutput();
}

void Compactor::Begin(std::span<const std::unique_ptr<Sweep>> runs, bool last_slice) {
  last_slice_ = last_slice;
  earlier_input_bytes_ = begun_input_bytes_;
  runs_ = std::vector<RunState>(runs.size());
  std::vector<MergingCursor::Layer> layers;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    const Outline& outline = runs[i]->outline();
    auto cursor = std::make_unique<SweepCursor>(*runs[i]);
    runs_[i] = {cursor.get(), outline.summary.deleted, style_.Takes(outline.style),
                plan_.Converts(outline.small_blocks), begun_inputs_++};
    layers.push_back({std::move(cursor), &runs_[i].deleted});
    begun_input_bytes_ += runs[i]->source().size_bytes();
  }
  const auto size = [](const auto& run) { return run->source().size_bytes(); };
  largest_ = runs_.data() + (std::ranges::max_element(runs, {}, size) - runs.begin());
  merge_ = std::make_unique<MergingCursor>(std::move(layers));
}

std::vector<Piece> Compactor::Step() {
  const bool rewrite = plan_.kind == Plan::Kind::kRewrite;
  // The last block may overshoot, but the output is seldom longer than the input.
  const auto most_bytes = std::min({input_bytes_, plan_.slice_bytes, plan_.piece_bytes});
  writer_->Reserve(std::min(style_.loose() ? most_bytes / 16 : most_bytes, plan_.message_bytes) +
                   (2 * kBlockBytes));
  std::uint64_t made_bytes = 0;
  while (merge_->ready() && !awaits_symbols_ && made_bytes < plan_.piece_bytes && !PieceFills(4)) {
    const std::uint64_t before = writer_->size_bytes();
    TakeFromLeader();
    const std::uint64_t added = writer_->size_bytes() - before;
    made_bytes += added;
    if (rewrite && added > 0 && SliceIsFull(added)) CloseOutput();
  }
  if (awaits_symbols_) return std::exchange(pieces_, {});
  if (merge_->done() && last_slice_) {
    if (!rewrite || !writer_->empty()) CloseOutput();
  } else if (PieceFills(3)) {
    pieces_.push_back(TakePiece());
  }
  return std::exchange(pieces_, {});
}

// Takes as much from the leading run as can be handled in one go.
void Compactor::TakeFromLeader() {
  RunState& run = runs_[merge_->layer()];
  SweepCursor& cursor = *run.cursor;
  const std::optional<std::string_view> limit = merge_->limit();
  if (MayCopyWhole(run, limit)) {
    if (cursor.depth() == Depth::kIndex || cursor.Verify()) {
      writer_->BorrowWhole(cursor.line(), run.place());
      cursor.NextBlock();
    }
  } else if (const Block* block = cursor.Decoded()) {
    if (run.entered_offset != cursor.offset()) Enter(run);
    TakeEntries(run, *block, limit);
  }
  merge_->Resume();
}

bool Compactor::MayCopyWhole(const RunState& run, std::optional<std::string_view> limit) const {
  const Child& line = run.cursor->line();
  if (run.cursor->at() != 0 || !run.same_style || plan_.whole_files) return false;
  if (run.converted && line.entries > 1 && line.extent.size_bytes > kSmallBlockBytes * 3 / 2) {
    return false;
  }
  if (line.first_expiry && *line.first_expiry <= plan_.now) return false;
  if (plan_.kind == Plan::Kind::kRewrite && line.tombstones > 0) return false;
  if (!plan_.MayCopy(line.extent.size_bytes) || !Within(line.last_key, limit)) return false;
  if (run.cursor->depth() == Depth::kIndex) return true;
  const std::optional<Totals> totals = run.cursor->totals();
  return totals && !writer_->ShouldJoin(BlockBuilder::Weight(*totals, line.entries));
}

// Blocks end where the largest run's did, if they can, so that its next can be copied whole.
void Compactor::Enter(RunState& run) {
  run.entered_offset = run.cursor->offset();
  if (writer_->fill() >= (&run == largest_ ? kLeastFill : 1)) writer_->EndBlock();
}

void Compactor::TakeEntries(const RunState& run, const Block& block,
                            std::optional<std::string_view> limit) {
  SweepCursor& cursor = *run.cursor;
  const std::size_t from = cursor.at();
  std::size_t to = from + 1;
  if (Keeps(block, from)) {
    const std::size_t end = limit ? block.Onward(from, *limit) : block.size();
    if (cursor.line().tombstones == 0 && !cursor.line().first_expiry && !plan_.slots) to = end;
    while (to < end && Keeps(block, to)) ++to;
    to = writer_->Copy(block, from, to, run.place());
  } else if (plan_.kind == Plan::Kind::kMerge) {
    // Dropping an expired entry would uncover an older value.
    writer_->Add(Entry::Tombstone(block.key(from)));
  }
  cursor.MoveTo(to);
}

// Whether the entry goes to the output as it is.
bool Compactor::Keeps(const Block& block, std::size_t at) const {
  if (plan_.slots && !plan_.slots->Contains(SlotOf(block.key(at)))) return false;
  const EntryKind kind = block.kind(at);
  if (kind == EntryKind::kValue) return true;
  if (kind == EntryKind::kTombstone) return plan_.kind == Plan::Kind::kMerge;
  return !block.entry(at).GoneAt(plan_.now);
}

// The output's size is unknown until its end, so this guesses that the rest of the input will
// shrink as the part so far has, and shares what is left evenly among as few slices as fit.
bool Compactor::SliceIsFull(std::uint64_t block_bytes) const {
  if (writer_->root_bytes() >= full_root_bytes_) return true;
  std::uint64_t read_bytes = earlier_input_bytes_;
  for (const RunState& run : runs_) read_bytes += run.cursor->offset();
  const auto size = static_cast<double>(writer_->size_bytes());
  const auto limit = static_cast<double>(plan_.slice_bytes);
  const double yield = (static_cast<double>(earlier_output_bytes_) + size) /
                       static_cast<double>(std::max<std::uint64_t>(read_bytes, 1));
  const double rest = static_cast<double>(input_bytes_ - read_bytes) * yield;
  // A slice somewhat too large is better than a sliver after it.
  if (rest < limit / 4) return size >= 1.25 * limit;
  const double share = (size + rest) / std::ceil((size + rest) / limit);
  return size + (static_cast<double>(block_bytes) / 2) >= share;
}

void Compactor::StartOutput() {
  std::size_t block_bytes = kBlockBytes;
  if (plan_.kind == Plan::Kind::kRewrite) {
    block_bytes =
        std::clamp<std::uint64_t>(plan_.slice_bytes / Plan::kLeastBlocksInSlice, 1, block_bytes);
  }
  writer_ = std::make_unique<Writer>(style_, block_bytes, plan_.format);
}

void Compactor::CloseOutput() {
  if (!style_.symbols) return pieces_.push_back(EndOutput({}));
  writer_->EndBlock();
  pieces_.push_back(TakePiece());
  awaits_symbols_ = true;
}

Piece Compactor::EndOutput(const SymbolSet& used) {
  RangeSet deleted;
  if (plan_.kind == Plan::Kind::kMerge) {
    for (const RunState& run : runs_) deleted.Add(run.deleted);
  }
  const Counts counts = writer_->Finish(deleted, used);
  Piece last = TakePiece();
  last.sought.clear();
  last.end = {.counts = counts};
  earlier_output_bytes_ += writer_->size_bytes();
  awaits_symbols_ = false;
  StartOutput();
  return last;
}

bool Compactor::PieceFills(std::size_t quarters) const {
  const files::PatchBuilder& patch = writer_->untaken();
  const std::size_t handled_bytes = std::max(patch.size_bytes(), patch.excerpt_bytes() / 2);
  return 4 * handled_bytes >= quarters * plan_.piece_bytes ||
         4 * patch.sent_bytes() >= quarters * plan_.message_bytes;
}

Piece Compactor::TakePiece() {
  Piece piece = writer_->TakePiece();
  if (style_.symbols) piece.sought = style_.symbols->all();
  return piece;
}

}  // namespace neap::table
