#include "host/custody/label.h"

#include <map>
#include <sstream>

#include "base/checksum.h"
#include "files/common.h"

namespace neap::host {
namespace {

constexpr std::size_t kLongestBytes = 64 * kKiB;

std::string Sealed(std::string_view lines) {
  return fmt::format("{}checksum {:016x}\n", lines, Checksum(lines));
}

std::string ToText(const Label& label) {
  std::string lines = fmt::format("format {}\nhost {}\n", NumberOf(label.format), label.host);
  if (label.cluster) lines += fmt::format("cluster {}\n", ToString(*label.cluster));
  if (label.folder) lines += fmt::format("folder {}\n", ToString(*label.folder));
  for (const FolderId id : label.folders) lines += fmt::format("listed {}\n", ToString(id));
  if (label.place != 0) lines += fmt::format("place {:016x}\n", label.place);
  return Sealed(lines);
}

}  // namespace

Result<Label> ParseLabel(std::string_view text) {
  const std::string_view lines = text.substr(0, text.rfind("checksum "));
  std::map<std::string, std::string> fields;
  std::istringstream words{std::string(lines)};
  std::vector<FolderId> folders;
  for (std::string name; words >> name >> fields[name];) {
    const Result<FolderId> id = ParseFolderId(fields[name]);
    if (name == "listed" && id) folders.push_back(*id);
  }
  int format = 0;
  if (text != Sealed(lines) || !(std::istringstream(fields["format"]) >> format)) {
    return Fail(ErrorKind::kDamaged, "the data folder's label is damaged");
  }
  if (format > NumberOf(kNewestFormat)) {
    return Fail(ErrorKind::kTooNew,
                "the data folder is at format {}, and this version of Neap reads only up to {}",
                format, NumberOf(kNewestFormat));
  }
  Label label{
      .format = static_cast<Format>(format), .host = fields["host"], .folders = std::move(folders)};
  if (const Result<FolderId> id = ParseFolderId(fields["folder"])) label.folder = *id;
  if (const auto place = files::ParseName<1>(fields["place"])) label.place = place->front();
  if (const auto id = files::ParseName<1>(fields["cluster"])) {
    label.cluster = catalog::ClusterId{id->front()};
  }
  return label;
}

Task<Result<Label>> ReadLabel(io::Runtime& runtime, io::Disk& disk, const char* path) {
  NEAP_CO_LET(const Bytes text, co_await files::ReadWhole(runtime, disk, path, kLongestBytes));
  co_return ParseLabel(text.view());
}

Task<Result<>> WriteLabel(io::Disk& disk, const Label& label, const char* path) {
  return files::ReplaceFile(disk, path, Bytes(ToText(label)), io::Lane::kCommit);
}

}  // namespace neap::host
