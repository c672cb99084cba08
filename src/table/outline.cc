#include "table/outline.h"
#include "io/crunch.h"
#include "table/large_block.h"

#include <algorithm>

#include "base/codec.h"
#include "table/keys.h"

namespace neap::table {
namespace {

// One read this long nearly always has the trailer as well as the footer.
constexpr std::size_t kTailBytes = kKiB;

// The trailer's extent, from the file's last bytes.
Result<Extent> DecodeFooter(std::string_view tail, std::uint64_t file_bytes) {
  if (file_bytes < kMagic.size() + kFooterBytes || !tail.ends_with(kMagic)) {
    return Fail(ErrorKind::kDamaged, "a file is cut short, or is not in Neap's run format 1");
  }
  const char* footer = tail.data() + tail.size() - kFooterBytes;
  const std::uint64_t end = file_bytes - kFooterBytes;
  const std::uint64_t size = LoadWord(footer);
  if (size > end || !std::in_range<std::uint32_t>(size)) return Damaged("a malformed footer", end);
  return Extent{end - size, static_cast<std::uint32_t>(size), LoadWord(footer + 8)};
}

Result<Outline> DecodeTrailer(const Extent& extent, const Bytes& stored) {
  NEAP_TRY(Verify(extent, stored.view()));
  Decoder decoder(stored);
  const auto trailer = decoder.Take<Trailer>();
  Outline outline{{trailer.counts, std::string(trailer.first_key), std::string(trailer.last_key)},
                  {trailer.compression, trailer.layout},
                  trailer.root,
                  trailer.small_blocks};
  bool sound = trailer.root.Inside(kMagic.size(), extent.offset) &&
               outline.has_entries() == (trailer.counts.entries > 0) &&
               trailer.layout <= Layout::kLoose;
  if (!trailer.symbols.empty()) {
    const std::optional<Symbols> symbols = Symbols::Of(trailer.symbols);
    sound = sound && symbols && outline.style.loose();
    if (sound) outline.style.symbols = std::make_shared<Symbols>(*symbols);
  }

  RangeSet& deleted = outline.summary.deleted;
  while (sound && !decoder.rest().empty()) {
    auto range = decoder.Take<KeyRange>();
    sound = deleted.From(range.start) == nullptr;
    deleted.Add(std::move(range));
  }
  if (!sound || decoder.failed() || deleted.ranges().size() != trailer.counts.deleted_ranges) {
    return Damaged("a malformed trailer", extent.offset);
  }
  return outline;
}

}  // namespace

Task<Result<Outline>> ReadOutline(Source& source, io::Runtime* runtime) {
  const std::uint64_t file_bytes = source.size_bytes();
  const std::size_t tail_bytes = std::min<std::uint64_t>(file_bytes, kTailBytes);
  const std::uint64_t tail_offset = file_bytes - tail_bytes;
  NEAP_CO_LET(const Bytes tail,
              co_await ReadExactly(source, tail_offset, tail_bytes, io::Lane::kRead));
  NEAP_CO_LET(const Extent extent, Reported(source, DecodeFooter(tail.view(), file_bytes)));

  Bytes trailer;
  if (extent.offset >= tail_offset) {
    trailer = tail.Share(tail.view().substr(extent.offset - tail_offset, extent.size_bytes));
  } else {
    NEAP_CO_LET(trailer,
                co_await ReadExactly(source, extent.offset, extent.size_bytes, io::Lane::kRead));
  }
  const auto decode = [extent, trailer] { return DecodeTrailer(extent, trailer); };
  // Each of its range deletes takes an allocation or two.
  constexpr std::size_t kCostPerByte = 8;
  co_return Reported(source,
                     runtime == nullptr
                         ? decode()
                         : co_await io::Crunch(*runtime, kCostPerByte * trailer.size(), decode));
}

Task<Result<Bytes>> ReadExactly(Source& source, std::uint64_t offset, std::size_t size,
                                io::Lane lane) {
  // Bulk reads are long, and even copying them would hold up the loop.
  if (lane != io::Lane::kBulk && size <= 2 * kMostDecodedOnLoopBytes) {
    if (std::optional<Bytes> cached = source.ReadCached(offset, size)) co_return *std::move(cached);
  }
  NEAP_CO_LET(Bytes bytes, co_await source.Read(offset, size, lane));
  if (bytes.size() != size) {
    source.ReportDamage();
    co_return Damaged("an early end", offset + bytes.size());
  }
  co_return bytes;
}

}  // namespace neap::table
