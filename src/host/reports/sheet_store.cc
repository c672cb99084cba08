#include "host/reports/sheet_store.h"

#include "base/checksum.h"
#include "files/common.h"
#include "host/reports/sheet_list.h"

namespace neap::host {
namespace {

constexpr const char* kUsageFolder = "usage";
constexpr std::string_view kMagic = "NEAPUSE\x01";
constexpr Duration kRetryPause = 5s;

std::string PathOf(SheetId id) {
  return fmt::format("{}/{}", kUsageFolder,
                     files::NameOf<4>({id.day, id.author, id.number, id.version}));
}

}  // namespace

Sheet Sheet::Of(SheetId id, Bytes rows) {
  const std::uint64_t checksum = Checksum(rows.view(), Checksum(Encode(id)));
  return {id, std::move(rows), checksum};
}

SheetStore::Held* SheetStore::Note(SheetId id) {
  Held& held = held_.try_emplace(id.Unversioned(), Held{id}).first->second;
  if (held.id > id) return nullptr;
  if (held.id < id) outdated_.push_back(std::exchange(held, {id}).id);
  return &held;
}

void SheetStore::Keep(Sheet sheet) {
  const auto found = held_.find(sheet.id.Unversioned());
  if (found != held_.end() && found->second.id == sheet.id && !found->second.damaged) return;
  Held* const held = Note(sheet.id);
  if (held == nullptr) return;
  *held = {sheet.id, std::move(sheet)};
  changed_ = true;
  if (!std::exchange(writing_, true)) scope_.Spawn(WriteUntilDone());
}

Task<Result<>> SheetStore::AwaitWritten() {
  while (writing_) co_await written_.Wait();
  co_return {};
}

Task<bool> SheetStore::IsNew() {
  const bool has_folder = (co_await disk_.List(kUsageFolder)).has_value();
  std::ignore = co_await Open();
  co_return !has_folder;
}

Task<Result<>> SheetStore::Open() {
  const Semaphore::Permit alone = co_await opening_.Acquire();
  if (opened_) co_return {};
  NEAP_CO_TRY(co_await disk_.CreateFolder(kUsageFolder));
  NEAP_CO_LET(const auto entries, co_await disk_.List(kUsageFolder));
  for (const io::FolderEntry& entry : entries) {
    std::string_view name = entry.name;
    const bool draft = name.ends_with(files::kPartSuffix);
    if (draft) name.remove_suffix(files::kPartSuffix.size());
    const auto numbers = files::ParseName<4>(name);
    if (!numbers) continue;  // It is somebody else's.
    if (draft) {
      NEAP_CO_TRY(
          co_await files::RemoveIfThere(disk_, fmt::format("{}/{}", kUsageFolder, entry.name)));
      continue;
    }
    const auto [day, author, number, version] = *numbers;
    if (const SheetId id{day, author, number, version}; Note(id) == nullptr)
      outdated_.push_back(id);
  }
  NEAP_CO_TRY(co_await disk_.SyncFolder(kUsageFolder));
  opened_ = true;
  co_return {};
}

void SheetStore::ForgetOldDays() {
  std::vector<SheetId> ids;
  ids.reserve(held_.size());
  for (const auto& [id, held] : held_) ids.push_back(id);
  const SheetList kept(std::move(ids));
  while (!held_.empty() && held_.begin()->first < kept.ids().front())
    outdated_.push_back(held_.extract(held_.begin()).mapped().id);
}

Task<> SheetStore::WriteUntilDone() {
  while (std::exchange(changed_, false)) {
    if (co_await Write()) continue;
    // The folder may have gone. Opening it again also finds what is outdated.
    opened_ = false;
    outdated_.clear();
    changed_ = true;
    co_await io::Sleep(runtime_, kRetryPause);
  }
  writing_ = false;
  written_.NotifyAll();
}

Task<Result<>> SheetStore::Write() {
  NEAP_CO_TRY(co_await Open());
  ForgetOldDays();
  const std::vector<SheetId> outdated = std::exchange(outdated_, {});
  std::vector<Sheet> sheets;
  for (const auto& [id, held] : held_) {
    if (held.unwritten) sheets.push_back(*held.unwritten);
  }
  for (const Sheet& sheet : sheets) NEAP_CO_TRY(co_await WriteOne(sheet));
  for (const SheetId id : outdated) NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, PathOf(id)));
  co_return co_await disk_.SyncFolder(kUsageFolder);
}

Task<Result<>> SheetStore::WriteOne(Sheet sheet) {
  const std::string path = PathOf(sheet.id);
  const std::string draft = path + std::string(files::kPartSuffix);
  NEAP_CO_LET(auto file, co_await disk_.Create(draft));
  files::Appender appender(std::move(file));
  NEAP_CO_TRY(co_await appender.Append(Bytes(std::string(kMagic) + Encode(sheet))));
  NEAP_CO_TRY(co_await appender.Finish());
  NEAP_CO_TRY(co_await disk_.Rename(draft, path));
  NEAP_CO_TRY(co_await disk_.SyncFolder(kUsageFolder));
  const auto found = held_.find(sheet.id.Unversioned());
  if (found != held_.end() && found->second.id == sheet.id) found->second.unwritten.reset();
  co_return {};
}

Task<Result<std::vector<SheetId>>> SheetStore::List(Copies copies) {
  NEAP_CO_TRY(co_await Open());
  std::vector<SheetId> ids;
  for (const auto& [id, held] : held_) {
    if (copies == Copies::kWritten && held.unwritten) continue;
    if (copies == Copies::kAll || !held.damaged) ids.push_back(held.id);
  }
  co_return ids;
}

Task<Result<Sheet>> SheetStore::Read(SheetId id) {
  NEAP_CO_TRY(co_await Open());
  // A later version may take the file's place while it is being read.
  for (std::optional<SheetId> failed;; failed = id) {
    const auto found = held_.find(id.Unversioned());
    if (found == held_.end()) co_return Fail(ErrorKind::kNotFound, "it has no such sheet");
    Held& held = found->second;
    if (held.unwritten) co_return *held.unwritten;
    id = held.id;
    if (id == failed) {
      held.damaged = true;
      co_return Fail(ErrorKind::kDamaged, "its file {} can't be read", PathOf(id));
    }
    std::vector paths = {PathOf(id)};
    const Result<std::string> bytes = (co_await disk_.ReadFiles(std::move(paths))).front();
    if (!bytes || !bytes->starts_with(kMagic)) continue;
    Result<Sheet> sheet = Decode<Sheet>(Bytes(bytes->substr(kMagic.size())));
    if (sheet && sheet->id == id && sheet->sound()) co_return sheet;
  }
}

}  // namespace neap::host
