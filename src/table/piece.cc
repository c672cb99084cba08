#include "table/piece.h"

#include "table/loose.h"

namespace neap::table {

Result<Assembled> Assemble(const Piece& piece, std::span<const Bytes> excerpts,
                           std::uint64_t file_offset) {
  NEAP_LET(Bytes bytes, files::Apply(piece.patch, excerpts, file_offset));
  SymbolTally tally;
  Extent extent;
  for (const Piece::Part& part : piece.parts) {
    extent = {extent.end(), part.size_bytes, part.checksum};
    if (!extent.Inside(0, bytes.size())) break;
    const std::string_view made = bytes.view().substr(extent.offset, extent.size_bytes);
    if (part.loose) {
      NEAP_TRY(VerifyLoose(extent, made, piece.sought.empty() ? nullptr : &tally));
    } else {
      NEAP_TRY(Verify(extent, made));
    }
  }
  if (extent.end() != bytes.size()) {
    return Fail(ErrorKind::kInvalid, "a piece's parts are not those of its patch");
  }
  const std::uint64_t checksum = Checksum(bytes.view());
  return Assembled{std::move(bytes), checksum, tally.FoundAmong(piece.sought)};
}

}  // namespace neap::table
