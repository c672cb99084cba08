#include "table/styling.h"

#include <algorithm>
#include <vector>

#include "base/rare.h"
#include "table/block_builder.h"

namespace neap::table {
namespace {

constexpr double kMostGrowth = 1.15;
// A skeleton would be no smaller than its block.
constexpr std::size_t kLeastMeanValueBytes = 4 * kDigestBytes;

// The symbols are trained on a part of the sample, and judged on all of it.
constexpr std::size_t kTrainingBytes = 32 * kKiB;
constexpr std::size_t kMostBytesOfOneValue = 2 * kKiB;

constexpr std::uint64_t kCheaperThanTraining = 16;

double SizeIn(const Style& style, Sample sample) {
  BlockBuilder builder(style);
  files::PatchBuilder out;
  for (const auto& block : sample) {
    builder.Copy(*block, 0, block->size());
    builder.Seal(out);
  }
  return static_cast<double>(out.size_bytes());
}

std::vector<std::string_view> ValuesOf(Sample sample) {
  std::vector<std::string_view> values;
  for (const auto& block : sample) {
    for (std::size_t at = 0; at < block->size(); ++at) {
      if (block->kind(at) == EntryKind::kTombstone) continue;
      values.push_back(block->values(at, at + 1).substr(0, kMostBytesOfOneValue));
    }
  }
  return values;
}

std::size_t SizeBytes(std::span<const std::string_view> texts) {
  std::size_t bytes = 0;
  for (const std::string_view text : texts) bytes += text.size();
  return bytes;
}

bool MayBeLoose(Sample sample, Compression compression) {
  const std::vector<std::string_view> values = ValuesOf(sample);
  return compression != Compression::kZstd &&
         SizeBytes(values) > values.size() * kLeastMeanValueBytes;
}

std::shared_ptr<const Symbols> TrainOn(Sample sample) {
  const std::vector<std::string_view> values = ValuesOf(sample);
  const std::size_t every = 1 + (SizeBytes(values) / kTrainingBytes);
  std::vector<std::string_view> some;
  for (std::size_t at = 0; at < values.size(); at += every) some.push_back(values[at]);
  return std::make_shared<Symbols>(Symbols::Train(some));
}

}  // namespace

Style ChooseStyle(Sample sample, Compression compression) {
  Style packed{compression};
  Style loose{compression, Layout::kLoose};
  if (!MayBeLoose(sample, compression)) return packed;
  return SizeIn(loose, sample) <= kMostGrowth * SizeIn(packed, sample) ? loose : packed;
}

Style ChooseStyle(Sample sample, Compression compression, const Style& present,
                  std::uint64_t file_bytes) {
  Style packed{compression};
  if (!MayBeLoose(sample, compression)) return packed;
  const double limit = kMostGrowth * SizeIn(packed, sample);
  if (present.symbols && present.compression == compression && SizeIn(present, sample) <= limit) {
    return present;
  }
  Style loose{compression, Layout::kLoose};
  if (SizeIn(loose, sample) <= limit) return loose;
  if (compression == Compression::kNone) return packed;

  loose.symbols = TrainOn(sample);
  const double table_share =
      static_cast<double>(SizeBytes(loose.symbols->Texts(loose.symbols->all()))) /
      static_cast<double>(file_bytes);
  if (SizeIn(loose, sample) * (1 + table_share) > limit) return packed;
  Rare<"table: a file was given new symbols">();
  return loose;
}

std::optional<std::uint64_t> FlushStyling::least_bytes() const {
  if (compression_ != Compression::kLz4) return std::nullopt;
  if (!below_) return LeastRestyledBytes(slice_bytes_);
  if (!below_->symbols || below_->compression != compression_) return std::nullopt;
  // It stores the table again, and holds it in memory.
  return LeastRestyledBytes(slice_bytes_) / kCheaperThanTraining;
}

FlushStyling::Blocks FlushStyling::TakeSample(std::size_t entries, const EntryAt& entry_at) const {
  const std::size_t count = below_ ? kSampleBlocks / 3 : kSampleBlocks;
  Blocks sample;
  BlockBuilder builder({});
  for (std::size_t part = 0; part < count; ++part) {
    const std::size_t end = entries * (part + 1) / count;
    for (std::size_t at = entries * part / count; at < end && builder.weight() < kBlockBytes;
         ++at) {
      Entry entry = entry_at(at);
      entry.value = entry.value.substr(0, kBlockBytes);
      builder.Add(entry);
    }
    if (!builder.empty()) sample.push_back(builder.SealDecoded());
  }
  return sample;
}

std::optional<Style> FlushStyling::Choose(Sample sample) const {
  if (!MayBeLoose(sample, compression_)) return std::nullopt;
  if (below_) {
    const bool suits = SizeIn(*below_, sample) <= kMostGrowth * SizeIn({compression_}, sample);
    return suits ? below_ : std::nullopt;
  }
  Style style = ChooseStyle(sample, compression_, {}, *least_bytes());
  return style.symbols ? std::optional(std::move(style)) : std::nullopt;
}

}  // namespace neap::table
