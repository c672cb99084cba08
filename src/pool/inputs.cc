#include "pool/inputs.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/rare.h"
#include "pool/protocol.h"
#include "table/run.h"

namespace neap::pool {
namespace {

// A worker's output seldom trails its reads by more, even while it waits for the disk.
constexpr std::size_t kKeptBytes = 14 * kMiB;
constexpr std::uint64_t kProbes = 8;

Failure Unfit(std::string_view what) {
  return Fail(ErrorKind::kInvalid, "{} does not fit the job's files", what);
}

// It checks every block, and tells the source of any damage.
Task<Result<>> ReadThrough(std::shared_ptr<table::Source> source) {
  table::Cache none(0);
  NEAP_CO_LET(const auto run, co_await table::Run::Open(std::move(source), none));
  for (const auto cursor = run->Scan();; cursor->Next()) {
    if (cursor->blocked()) NEAP_CO_TRY(co_await cursor->Load());
    if (cursor->done()) co_return {};
  }
}

}  // namespace

// One input, as its skimmer reads it.
class Inputs::File final : public table::Source {
 public:
  File(Inputs& inputs, const Input& given)
      : input(given), inputs_(inputs), number_(inputs.files_.size()) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return input.source->size_bytes(); }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    const files::Excerpt excerpt{number_, offset, size};
    NEAP_CO_LET(Bytes bytes, co_await inputs_.Read(excerpt, io::Lane::kCold));
    inputs_.Keep(excerpt, bytes);
    co_return bytes;
  }
  std::optional<Bytes> ReadCached(std::uint64_t /*offset*/, std::size_t /*size*/) override {
    return std::nullopt;
  }
  void ReportDamage() override {
    if (!std::exchange(damaged_, true)) input.source->ReportDamage();
    inputs_.error_ = Error{ErrorKind::kDamaged, "one of the job's files is damaged"};
  }

  const Input& input;
  std::uint64_t recalled_offset = 0;  // Output goes through an input in order.

 private:
  Inputs& inputs_;
  std::uint32_t number_;
  bool damaged_ = false;
};

Inputs::Inputs(io::Runtime& runtime, const Job& job, files::ErrandRef errand)
    : errand_(std::move(errand)) {
  for (const auto& inputs : job.slices) {
    for (const Input& input : inputs) {
      files_.push_back(std::make_shared<File>(*this, input));
      skimmers_.emplace_back(runtime, files_.back(), input.checksum);
    }
  }
}

Inputs::~Inputs() = default;

Result<> Inputs::CheckInside(const files::Excerpt& excerpt) const {
  const auto [input, offset, size_bytes] = excerpt;
  const std::uint64_t size = input < files_.size() ? files_[input]->size_bytes() : 0;
  if (offset >= size || size_bytes > size - offset) return Unfit("a read");
  return {};
}

Task<Result<Bytes>> Inputs::Read(files::Excerpt excerpt, io::Lane lane) {
  table::Source& source = *files_[excerpt.input]->input.source;
  const Result<Bytes> bytes = co_await errand_->ReadInTurns(
      excerpt.offset, excerpt.size_bytes,
      [&](std::uint64_t offset, std::size_t size) { return source.Read(offset, size, lane); });
  if (!bytes) error_ = bytes.error();
  co_return bytes;
}

Task<Result<Bytes>> Inputs::Serve(files::Excerpt excerpt) {
  NEAP_CO_TRY(CheckInside(excerpt));
  if (excerpt.size_bytes > kMaxReadBytes) co_return Unfit("a read");
  co_return co_await Read(excerpt, io::Lane::kBulk);
}

Task<Result<Bytes>> Inputs::Skim(std::uint32_t input, table::Stride stride) {
  if (input >= files_.size()) co_return Unfit("a skim");
  co_return co_await skimmers_[input].Next(std::move(stride));
}

void Inputs::Keep(const files::Excerpt& excerpt, const Bytes& bytes) {
  std::erase_if(kept_, [this](const Kept& old) {
    return old.excerpt.offset + old.bytes.size() <= files_[old.excerpt.input]->recalled_offset;
  });
  kept_.push_back({excerpt, bytes});
  std::size_t kept_bytes = 0;
  for (const Kept& kept : kept_) kept_bytes += kept.bytes.size();
  for (; kept_bytes > kKeptBytes; kept_.pop_front()) kept_bytes -= kept_.front().bytes.size();
}

std::optional<Bytes> Inputs::FindKept(const files::Excerpt& wanted) const {
  for (const auto& [excerpt, bytes] : kept_) {
    if (excerpt.input == wanted.input && excerpt.offset <= wanted.offset &&
        wanted.offset + wanted.size_bytes <= excerpt.offset + bytes.size()) {
      return bytes.Share(bytes.view().substr(wanted.offset - excerpt.offset, wanted.size_bytes));
    }
  }
  table::Source& source = *files_[wanted.input]->input.source;
  if (source.size_bytes() >= files::kLeastColdBytes) return std::nullopt;
  return source.ReadCached(wanted.offset, wanted.size_bytes);
}

Task<Result<std::vector<Bytes>>> Inputs::Recall(const files::Patch& patch) {
  NEAP_CO_TRY(files::CheckLimits(patch));
  std::vector<Bytes> excerpts;
  for (const files::Excerpt& excerpt : patch.excerpts) {
    NEAP_CO_TRY(CheckInside(excerpt));
    files_[excerpt.input]->recalled_offset = excerpt.offset;
    std::optional<Bytes> bytes = FindKept(excerpt);
    if (!bytes) {
      NEAP_CO_LET(bytes, co_await Read(excerpt, io::Lane::kCold));
    }
    excerpts.push_back(*std::move(bytes));
  }
  co_return excerpts;
}

Task<> Inputs::Inspect(const files::Patch& patch) {
  std::set<std::uint32_t> suspects;
  for (const files::Excerpt& excerpt : patch.excerpts) suspects.insert(excerpt.input);
  for (const std::uint32_t input : suspects) {
    if (!error_) std::ignore = co_await ReadThrough(files_[input]);
  }
}

void Inputs::ReportDamage(std::uint32_t input) {
  if (input >= files_.size()) return;
  Rare<"pool: a worker found an input damaged">();
  files_[input]->ReportDamage();
}

bool Inputs::Cold() const {
  if (files_.empty()) return false;
  table::Source& largest = *std::ranges::max(files_, {}, &File::size_bytes)->input.source;
  if (largest.size_bytes() < files::kLeastColdBytes) return false;
  std::uint64_t cached = 0;
  for (std::uint64_t probe = 0; probe < kProbes; ++probe) {
    if (largest.ReadCached(largest.size_bytes() / kProbes * probe, 1)) ++cached;
  }
  return cached < kProbes / 2;
}

std::optional<std::vector<FileId>> Inputs::ids() const {
  std::vector<FileId> ids;
  for (const auto& file : files_) {
    const std::optional<FileId> id = file->input.source->id();
    if (!id) return std::nullopt;
    ids.push_back(*id);
  }
  return ids;
}

}  // namespace neap::pool
