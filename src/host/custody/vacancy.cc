#include "host/custody/vacancy.h"

#include <algorithm>
#include <array>

#include "files/common.h"
#include "host/custody/label.h"

namespace neap::host {
namespace {

constexpr std::array kFolders = {"", "files", "log", "checkpoints", "rewrites"};
constexpr std::size_t kHeadBytes = 4 * kKiB;

struct Found {
  std::string_view folder;
  std::string name;

  [[nodiscard]] std::string path() const {
    return folder.empty() ? name : fmt::format("{}/{}", folder, name);
  }
};

bool MadeOf(std::string_view text, std::string_view characters) {
  return text.find_first_not_of(characters) == std::string_view::npos;
}

// A span, or a run.
bool OnlyAHostMakes(const Found& file) {
  return (file.folder == "log" && files::ParseName<3>(file.name)) ||
         (file.folder == "files" && files::ParseName<2>(file.name));
}

bool StrangersPart(const Found& file) {
  std::string_view name = file.name;
  if (file.folder.empty() || !name.ends_with(files::kPartSuffix)) return false;
  name.remove_suffix(files::kPartSuffix.size());
  return !name.starts_with("probe-") && !MadeOf(name, "0123456789abcdef-");
}

using Recogniser = bool (*)(std::string_view head);

// How to tell a host's file of this name by its first bytes. Null if a host leaves the name alone.
Recogniser RecogniserFor(const Found& file) {
  if (file.folder == "log" || file.folder == "checkpoints") {
    if (!files::ParseName<1>(file.name)) return nullptr;
    return [](std::string_view head) { return head.starts_with("neap."); };
  }
  if (!file.folder.empty()) return nullptr;
  if (file.name == kLabelPath || file.name == kSpareLabelPath) {
    return [](std::string_view head) {
      return head.starts_with("format ") || head.find("\nchecksum ") != std::string_view::npos;
    };
  }
  if (file.name == "directory") {
    return [](std::string_view head) { return head.find("neap/") != std::string_view::npos; };
  }
  if (file.name == "folders-left")
    return [](std::string_view head) { return head.starts_with("NC"); };
  if (file.name == "starts")
    return [](std::string_view head) { return MadeOf(head, "0123456789"); };
  return nullptr;
}

Task<Result<bool>> IsStrangers(io::Runtime& runtime, io::Disk& disk, const Found& file) {
  const Recogniser recognises = RecogniserFor(file);
  if (recognises == nullptr) co_return StrangersPart(file);
  NEAP_CO_LET(const Bytes head, co_await files::ReadWhole(runtime, disk, file.path(), kHeadBytes));
  // A power loss may leave a new file empty, or beginning with zeros.
  co_return !head.empty() && head.view().front() != '\0' && !recognises(head.view());
}

}  // namespace

// A run file's name is unique to what it holds. The other files at the top hold nothing of value.
std::optional<std::size_t> SignatureBytes(std::string_view path) {
  constexpr std::size_t kHeaderAndSaltBytes = 40;
  if (path.ends_with(files::kPartSuffix)) path.remove_suffix(files::kPartSuffix.size());
  if (path == kLabelPath || path == kSpareLabelPath) return kHeadBytes;
  const std::size_t slash = path.find('/');
  if (slash == std::string_view::npos) return std::nullopt;
  const Found file{path.substr(0, slash), std::string(path.substr(slash + 1))};
  if (OnlyAHostMakes(file) || (file.folder == "rewrites" && files::ParseName<1>(file.name)))
    return 0;
  return RecogniserFor(file) != nullptr ? std::optional(kHeaderAndSaltBytes) : std::nullopt;
}

Task<Result<>> CheckVacant(io::Runtime& runtime, io::Disk& disk) {
  std::vector<Found> found;
  for (const char* folder : kFolders) {
    Result<std::vector<io::FolderEntry>> listed = co_await disk.List(folder);
    if (!listed && listed.error().kind == ErrorKind::kNotFound) continue;
    NEAP_CO_LET(std::vector<io::FolderEntry> entries, std::move(listed));
    for (io::FolderEntry& entry : entries) found.push_back({folder, std::move(entry.name)});
    if (std::ranges::any_of(found, OnlyAHostMakes)) co_return {};
  }
  for (const Found& file : found) {
    NEAP_CO_LET(const bool strangers, co_await IsStrangers(runtime, disk, file));
    if (!strangers) continue;
    co_return Fail(ErrorKind::kInvalid,
                   "the data folder is in use for something else: its file '{}' is not Neap's, and "
                   "would be lost. Give this host its own folder, or an empty one",
                   file.path());
  }
  co_return {};
}

}  // namespace neap::host
