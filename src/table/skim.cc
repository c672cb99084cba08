#include "table/skim.h"

#include <algorithm>
#include <string>
#include <utility>

#include "io/crunch.h"
#include "table/lines.h"
#include "table/loose.h"
#include "table/outline.h"

namespace neap::table {
namespace {

bool PagesFit(const Stride& stride) {
  std::uint64_t from = stride.offset;
  return std::ranges::all_of(stride.pages, [&](const Extent& page) {
    return page.Inside(std::exchange(from, page.end()), stride.offset + stride.size_bytes);
  });
}

Result<Bytes> Reduce(const Stride& stride, const Bytes& bytes) {
  if (stride.depth == Depth::kAll) return bytes;
  const auto part = [&](const Extent& extent) {
    return bytes.view().substr(extent.offset - stride.offset, extent.size_bytes);
  };
  std::string kept;
  if (stride.depth == Depth::kKeys) kept.reserve(bytes.size() / 4);
  std::uint64_t from = stride.offset;
  for (const Extent& extent : stride.pages) {
    const Bytes page(nullptr, part(extent));
    kept += page.view();
    if (stride.depth == Depth::kIndex) continue;
    const std::optional<Lines> lines = ParseLines(page.view());
    if (!lines) return Damaged("a malformed section", extent.offset);
    for (const Child& line : lines->children) {
      const Extent& block = line.extent;
      const bool inside = block.Inside(std::exchange(from, block.end()), extent.offset);
      const auto skeleton = inside ? SkeletonOf(part(block)) : std::nullopt;
      if (!skeleton) return Damaged("a malformed section", extent.offset);
      Encoder(kept).Put(*skeleton);
    }
  }
  return Bytes(std::move(kept));
}

}  // namespace

Task<Result<Bytes>> Skimmer::Next(Stride stride) {
  const std::uint64_t left_bytes = source_->size_bytes() - asked_bytes_;
  if (stride.offset != asked_bytes_ || stride.size_bytes > std::min(left_bytes, kMaxStrideBytes) ||
      stride.depth > Depth::kAll || !PagesFit(stride)) {
    co_return Fail(ErrorKind::kInvalid, "a skim does not fit the job's files");
  }
  const bool last = stride.size_bytes == left_bytes;
  asked_bytes_ += stride.size_bytes;

  const Promise<Result<Bytes>> read;
  Scope scope;
  scope.Spawn(
      Fulfil(ReadExactly(*source_, stride.offset, stride.size_bytes, io::Lane::kBulk), read));
  const Semaphore::Permit permit = co_await turn_.Acquire();
  // Without every earlier stride, the checksum would condemn a sound file.
  if (std::exchange(failed_, true)) co_return Fail(ErrorKind::kUnavailable, "a skim has failed");
  NEAP_CO_LET(Bytes bytes, co_await read.Get());
  const std::size_t size_bytes = bytes.size();
  Result<Bytes> kept = co_await io::Crunch(
      runtime_, size_bytes,
      [sum = read_checksum_, stride = std::move(stride), bytes = std::move(bytes)]() mutable {
        sum.Add(bytes.view());
        return Reduce(stride, bytes);
      });
  if (kept && last && read_checksum_.value() != checksum_) kept = WrongChecksum();
  failed_ = !kept;
  co_return Reported(*source_, std::move(kept));
}

}  // namespace neap::table
