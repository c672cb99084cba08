#include "pool/inputs.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "pool/protocol.h"

namespace neap::pool {

Inputs::Inputs(const Job& job) {
  for (const auto& inputs : job.slices) {
    for (const Input& input : inputs) sources_.push_back(input.source.get());
  }
}

Result<table::Source*> Inputs::SourceOf(const table::Excerpt& excerpt) const {
  const auto [input, offset] = excerpt.start;
  const std::uint64_t size = input < sources_.size() ? sources_[input]->size_bytes() : 0;
  if (offset >= size || excerpt.size_bytes > std::min(size - offset, kMaxReadBytes)) {
    return Fail(ErrorKind::kInvalid, "a read is too long, or outside the job's files");
  }
  return sources_[input];
}

Task<Result<Bytes>> Inputs::Read(table::Excerpt excerpt) {
  NEAP_CO_LET(table::Source* const source, SourceOf(excerpt));
  auto bytes = co_await source->Read(excerpt.start.offset, excerpt.size_bytes, io::Lane::kBulk);
  if (!bytes) error_ = bytes.error();
  co_return bytes;
}

// The excerpts were read for the worker a moment ago, so the kernel nearly always has them.
// Copying them costs the loop less than receiving them would have.
Task<Result<Bytes>> Inputs::Apply(table::Patch patch) {
  std::vector<Bytes> excerpts;
  std::size_t room_bytes = table::kMaxExcerptBytes;
  for (const table::Excerpt& excerpt : patch.excerpts) {
    if (excerpt.size_bytes > room_bytes) {
      co_return Fail(ErrorKind::kInvalid, "a patch draws on too much of the job's files");
    }
    room_bytes -= excerpt.size_bytes;
    NEAP_CO_LET(table::Source* const source, SourceOf(excerpt));
    std::optional<Bytes> bytes = source->ReadCached(excerpt.start.offset, excerpt.size_bytes);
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
