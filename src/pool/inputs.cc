#include "pool/inputs.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "pool/protocol.h"

namespace neap::pool {
namespace {

// A worker's patches trail its reads by about this much at most.
constexpr std::size_t kKeptBytes = 4 * kMiB;

}  // namespace

Inputs::Inputs(const Job& job) {
  for (const auto& inputs : job.slices) {
    for (const Input& input : inputs) sources_.push_back(input.source.get());
  }
}

Result<table::Source*> Inputs::SourceOf(const table::Excerpt& excerpt) const {
  const auto [input, offset, size_bytes] = excerpt;
  const std::uint64_t size = input < sources_.size() ? sources_[input]->size_bytes() : 0;
  if (offset >= size || size_bytes > std::min(size - offset, kMaxReadBytes)) {
    return Fail(ErrorKind::kInvalid, "a read is too long, or outside the job's files");
  }
  return sources_[input];
}

Task<Result<Bytes>> Inputs::Read(table::Excerpt excerpt) {
  NEAP_CO_LET(table::Source* const source, SourceOf(excerpt));
  auto bytes = co_await source->Read(excerpt.offset, excerpt.size_bytes, io::Lane::kBulk);
  if (!bytes) error_ = bytes.error();
  co_return bytes;
}

Task<Result<Bytes>> Inputs::Serve(table::Excerpt excerpt) {
  NEAP_CO_LET(Bytes bytes, co_await Read(excerpt));
  served_.push_back({excerpt, bytes});
  std::size_t kept_bytes = 0;
  for (const Served& served : served_) kept_bytes += served.bytes.size();
  for (; kept_bytes > kKeptBytes; served_.pop_front()) kept_bytes -= served_.front().bytes.size();
  co_return bytes;
}

// Patches go through each input in order, so this also forgets what lies before `wanted`.
std::optional<Bytes> Inputs::Recall(const table::Excerpt& wanted) {
  std::erase_if(served_, [&](const Served& served) {
    return served.excerpt.input == wanted.input &&
           served.excerpt.offset + served.bytes.size() <= wanted.offset;
  });
  for (const auto& [excerpt, bytes] : served_) {
    if (excerpt.input != wanted.input || excerpt.offset > wanted.offset) continue;
    const std::string_view part =
        bytes.view().substr(wanted.offset - excerpt.offset, wanted.size_bytes);
    if (part.size() == wanted.size_bytes) return bytes.Share(part);
  }
  return std::nullopt;
}

Task<Result<Bytes>> Inputs::Apply(table::Patch patch) {
  std::vector<Bytes> excerpts;
  std::size_t room_bytes = table::kMaxExcerptBytes;
  for (const table::Excerpt& excerpt : patch.excerpts) {
    if (excerpt.size_bytes > room_bytes) {
      co_return Fail(ErrorKind::kInvalid, "a patch draws on too much of the job's files");
    }
    room_bytes -= excerpt.size_bytes;
    NEAP_CO_LET(table::Source* const source, SourceOf(excerpt));
    std::optional<Bytes> bytes = Recall(excerpt);
    if (!bytes) bytes = source->ReadCached(excerpt.offset, excerpt.size_bytes);
    if (!bytes) {
      NEAP_CO_LET(bytes, co_await Read(excerpt));
    }
    excerpts.push_back(*std::move(bytes));
  }
  co_return table::ApplyPatch(patch.steps, excerpts);
}

void Inputs::ReportDamage(std::uint32_t input) {
  if (input >= sources_.size()) return;
  Rare<"pool: a worker found an input damaged">();
  sources_[input]->ReportDamage();
  error_ = {ErrorKind::kDamaged, "a worker found one of the job's files damaged"};
}

}  // namespace neap::pool
