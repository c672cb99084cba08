#include "host/custody/old_folder.h"

#include <ranges>

#include "catalog/old_format.h"
#include "files/common.h"
#include "log/log_format.h"

namespace neap::host {

// No segment has an earlier format than the one before it.
Task<Result<std::optional<Format>>> ReadLogFormat(io::Disk& disk) {
  const auto entries = co_await disk.List(log::kLogFolder);
  if (!entries) co_return std::nullopt;  // If it is the disk's fault, opening the log will tell.
  const std::size_t header_bytes = log::SegmentHeader(kNewestFormat, 0).size();
  for (const io::FolderEntry& entry : std::views::reverse(*entries)) {
    const auto number = files::ParseName<1>(entry.name);
    if (!number) continue;
    const auto file = co_await disk.Open(log::SegmentPath(number->front()));
    if (!file) continue;
    const Result<Bytes> header = co_await (*file)->Read(0, header_bytes, io::Lane::kRead);
    if (!header) continue;
    const Result<log::SegmentContents> segment = log::ParseSegment(*header);
    if (segment) co_return segment->format;
    if (segment.error().kind == ErrorKind::kTooNew) co_return Failure(segment.error());
  }
  co_return std::nullopt;
}

Task<Result<>> RefuseOldCatalog(io::Runtime& runtime, io::Consensus& consensus) {
  constexpr Duration kLimit = 500ms;
  const Result<> checked =
      co_await io::WithTimeout(runtime, kLimit, catalog::CheckNotOld(consensus));
  co_return !checked && checked.error().kind == ErrorKind::kInvalid ? checked : Result<>();
}

Task<Result<Format>> AdmitOldFolder(io::Consensus& consensus, Format found) {
  NEAP_CO_LET(const std::optional<Format> format, co_await catalog::ReadMigratedFormat(consensus));
  if (format) co_return *format;
  co_return catalog::NeedsMigration("the data folder", found);
}

}  // namespace neap::host
