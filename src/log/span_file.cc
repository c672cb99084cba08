#include "log/span_file.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "files/common.h"

namespace neap::log {

Task<Result<>> CreateSpan(io::Disk& disk, Span span) {
  NEAP_CO_LET(const auto file, co_await disk.Create(SpanPath(span)));
  co_return co_await files::Appender(file).Finish();
}

Task<Result<>> SpanFile::Publish(Span span) {
  NEAP_CHECK(span.first_segment >= span_.first_segment && span.first_lsn >= span_.first_lsn &&
             span.last_segment >= span_.last_segment && span.first_segment <= span.last_segment);
  ++renames_;
  std::string path = SpanPath(span_);
  // A rename that failed may have taken effect. Either span is true of the segments.
  if (std::exchange(in_doubt_, true)) {
    NEAP_CO_LET(path, co_await Find());
  }
  if (path != SpanPath(span)) NEAP_CO_TRY(co_await disk_.Rename(path, SpanPath(span)));
  in_doubt_ = false;
  span_ = span;
  co_return co_await disk_.SyncFolder(kLogFolder);
}

Task<Result<std::string>> SpanFile::Find() {
  Rare<"log: span looked for">();
  NEAP_CO_LET(const std::vector<io::FolderEntry> entries, co_await disk_.List(kLogFolder));
  for (const io::FolderEntry& entry : entries) {
    if (files::ParseName<3>(entry.name)) co_return fmt::format("{}/{}", kLogFolder, entry.name);
  }
  vanished_ = true;
  NEAP_CO_TRY(co_await CreateSpan(disk_, span_));
  co_return SpanPath(span_);
}

Task<Result<bool>> SpanFile::Intact() {
  const std::uint64_t last_segment = span_.last_segment;
  const std::uint64_t renames = renames_;
  const bool was_in_doubt = in_doubt_;
  const Result<std::vector<io::FolderEntry>> entries = co_await disk_.List(kLogFolder);
  if (!entries && entries.error().kind == ErrorKind::kNotFound) co_return false;
  NEAP_CO_TRY(entries);
  const auto listed = [&](const std::string& path) {
    return std::ranges::binary_search(*entries, path.substr(path.find('/') + 1), {},
                                      &io::FolderEntry::name);
  };
  for (std::uint64_t number = span_.first_segment; number <= last_segment; ++number) {
    if (!listed(SegmentPath(number))) co_return false;
  }
  // A listing may miss a name that changes meanwhile.
  const bool steady = !was_in_doubt && renames == renames_;
  co_return !vanished_ && (!steady || listed(SpanPath(span_)));
}

}  // namespace neap::log
