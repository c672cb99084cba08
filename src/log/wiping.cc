#include "log/wiping.h"

#include <algorithm>
#include <span>

#include "base/check.h"
#include "log/database.h"

namespace neap::log {
namespace {

// Takes from the front of `rest` what one write should cover. An extent may be cut in two.
std::vector<Extent> TakePiece(std::span<Extent>& rest, std::size_t piece_bytes) {
  const std::uint64_t limit = rest.front().offset + piece_bytes;
  std::vector<Extent> piece;
  while (!rest.empty() && rest.front().offset < limit) {
    Extent& next = rest.front();
    if (!piece.empty()) {
      NEAP_CHECK(next.offset >= piece.back().end());
      if (next.offset - piece.back().end() > Database::kNearBytes) break;
    }
    piece.push_back({next.offset, std::min(next.size_bytes, limit - next.offset)});
    next = {piece.back().end(), next.size_bytes - piece.back().size_bytes};
    if (next.size_bytes == 0) rest = rest.subspan(1);
  }
  return piece;
}

}  // namespace

Task<Result<>> Wipe(io::Disk& disk, std::uint64_t segment, std::vector<Extent> extents,
                    files::ErrandRef errand) {
  const std::string path = SegmentPath(segment);
  NEAP_CO_LET(const std::shared_ptr<io::File> file, co_await disk.Edit(path));
  for (std::span rest = extents; !rest.empty();) {
    const std::vector<Extent> piece = TakePiece(rest, errand->piece_bytes());
    const std::uint64_t start = piece.front().offset;
    std::string bytes(piece.back().end() - start, '\0');
    NEAP_CO_TRY(co_await errand->TurnToWrite(bytes.size()));
    if (piece.size() > 1) {
      NEAP_CO_LET(const Bytes old, co_await file->Read(start, bytes.size(), io::Lane::kBulk));
      if (old.size() != bytes.size()) co_return Fail(ErrorKind::kDamaged, "{} is too short", path);
      bytes = old.view();
      for (const Extent& extent : piece)
        std::fill_n(&bytes[extent.offset - start], extent.size_bytes, '\0');
    }
    NEAP_CO_TRY(co_await file->Write(start, Bytes(std::move(bytes)), io::Lane::kBulk));
  }
  co_return co_await file->WriteAndSync(0, {}, io::Lane::kBulk);
}

}  // namespace neap::log
