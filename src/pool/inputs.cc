#include "pool/inputs.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/rare.h"
#include "pool/protocol.h"

namespace neap::pool {
namespace {

// A worker's output seldom trails its reads by more, even while it waits for the disk.
constexpr std::size_t kKeptBytes = 8 * kMiB;
constexpr std::size_t kLeastRereadBytes = 256 * kKiB;
// Of one piece. A piece ends with the first block that takes it past a MiB.
constexpr std::size_t kMaxHoleBytes = 2 * table::kMaxSkimBytes;

Failure Unfit(std::string_view what) {
  return Fail(ErrorKind::kInvalid, "{} does not fit the job's files", what);
}

Result<Bytes> Pick(const Bytes& bytes, std::uint64_t offset, std::span<const table::Extent> parts) {
  std::string picked;
  std::uint64_t from = offset;
  for (const table::Extent& part : parts) {
    if (!part.Inside(from, offset + bytes.size())) return Unfit("a skim");
    picked += bytes.view().substr(part.offset - offset, part.size_bytes);
    from = part.end();
  }
  return Bytes(std::move(picked));
}

}  // namespace

Inputs::Inputs(const Job& job, files::ErrandRef errand) : errand_(std::move(errand)) {
  for (const auto& inputs : job.slices) {
    for (const Input& input : inputs) files_.emplace_back(input);
  }
}

Result<Inputs::File*> Inputs::FileOf(const table::Excerpt& excerpt) {
  const auto [input, offset, size_bytes] = excerpt;
  const std::uint64_t size = input < files_.size() ? files_[input].input.source->size_bytes() : 0;
  if (offset >= size || size_bytes > std::min(size - offset, kMaxReadBytes)) return Unfit("a read");
  return &files_[input];
}

Task<Result<Bytes>> Inputs::Serve(table::Excerpt excerpt) {
  NEAP_CO_LET(File* const file, FileOf(excerpt));
  co_await errand_->TurnToRead(excerpt.size_bytes);
  const Result<Bytes> bytes =
      co_await file->input.source->Read(excerpt.offset, excerpt.size_bytes, io::Lane::kBulk);
  if (bytes) {
    Keep(excerpt, *bytes);
  } else {
    error_ = bytes.error();
  }
  co_return bytes;
}

void Inputs::Keep(const table::Excerpt& excerpt, const Bytes& bytes) {
  std::erase_if(served_, [this](const Served& old) {
    return old.excerpt.offset + old.bytes.size() <= files_[old.excerpt.input].recalled_offset;
  });
  served_.push_back({excerpt, bytes});
  std::size_t kept_bytes = 0;
  for (const Served& served : served_) kept_bytes += served.bytes.size();
  for (; kept_bytes > kKeptBytes; served_.pop_front()) kept_bytes -= served_.front().bytes.size();
}

Task<Result<Bytes>> Inputs::Skim(table::Excerpt excerpt, std::vector<table::Extent> parts) {
  NEAP_CO_LET(File* const file, FileOf(excerpt));
  const Semaphore::Permit permit = co_await file->skim_turn.Acquire();
  if (excerpt.offset != file->skimmed_bytes) co_return Unfit("the order of skims");
  NEAP_CO_LET(const Bytes bytes, co_await Serve(excerpt));
  file->skimmed_bytes += bytes.size();
  file->skimmed_checksum.Add(bytes.view());
  if (file->skimmed_bytes == file->input.source->size_bytes() &&
      file->skimmed_checksum.value() != file->input.checksum) {
    co_return Condemn(*file, table::WrongChecksum());
  }
  if (parts.empty()) co_return bytes;
  co_return Pick(bytes, excerpt.offset, parts);
}

Task<Result<Bytes>> Inputs::Recall(table::Excerpt wanted) {
  NEAP_CO_LET(File* const file, FileOf(wanted));
  file->recalled_offset = wanted.offset;
  for (const auto& [excerpt, bytes] : served_) {
    if (excerpt.input == wanted.input && excerpt.offset <= wanted.offset &&
        wanted.offset + wanted.size_bytes <= excerpt.offset + bytes.size()) {
      co_return bytes.Share(bytes.view().substr(wanted.offset - excerpt.offset, wanted.size_bytes));
    }
  }
  std::optional<Bytes> cached = file->input.source->ReadCached(wanted.offset, wanted.size_bytes);
  if (cached) co_return *std::move(cached);
  const std::size_t rest_bytes = file->input.source->size_bytes() - wanted.offset;
  const std::size_t size_bytes = std::clamp(kLeastRereadBytes, wanted.size_bytes, rest_bytes);
  NEAP_CO_LET(const Bytes bytes, co_await Serve({wanted.input, wanted.offset, size_bytes}));
  co_return bytes.Share(bytes.view().substr(0, wanted.size_bytes));
}

Task<Result<Bytes>> Inputs::Apply(table::Patch patch) {
  std::vector<Bytes> excerpts;
  std::size_t room_bytes = table::kMaxExcerptBytes;
  for (const table::Excerpt& excerpt : patch.excerpts) {
    if (excerpt.size_bytes > room_bytes) co_return Unfit("a patch");
    room_bytes -= excerpt.size_bytes;
    NEAP_CO_LET(Bytes bytes, co_await Recall(excerpt));
    excerpts.push_back(std::move(bytes));
  }
  co_return table::ApplyPatch(patch.steps, excerpts);
}

Task<Result<Bytes>> Inputs::Fill(Bytes bytes, std::vector<table::Hole> holes) {
  std::size_t hole_bytes = 0;
  for (const table::Hole& hole : holes) hole_bytes += hole.extent.size_bytes;
  if (hole_bytes > kMaxHoleBytes) co_return Unfit("a hole");
  Rare<"pool: a host copied blocks that its worker never fetched">();
  std::string filled;
  filled.reserve(bytes.size() + hole_bytes);
  std::size_t done = 0;
  for (const auto& [at, input, extent] : holes) {
    if (at < done || at > bytes.size()) co_return Unfit("a hole");
    NEAP_CO_LET(const Bytes block, co_await Recall({input, extent.offset, extent.size_bytes}));
    if (const Result<> sound = table::Verify(extent, block.view()); !sound) {
      co_return Condemn(files_[input], Failure(sound.error()));
    }
    filled += bytes.view().substr(done, at - done);
    filled += block.view();
    done = at;
  }
  filled += bytes.view().substr(done);
  co_return Bytes(std::move(filled));
}

void Inputs::ReportDamage(std::uint32_t input) {
  if (input >= files_.size()) return;
  Rare<"pool: a worker found an input damaged">();
  Condemn(files_[input],
          Fail(ErrorKind::kDamaged, "a worker found one of the job's files damaged"));
}

Failure Inputs::Condemn(File& file, Failure why) {
  file.input.source->ReportDamage();
  error_ = why.value();
  return why;
}

}  // namespace neap::pool
