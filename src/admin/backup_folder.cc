#include "admin/backup_folder.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "files/common.h"

namespace neap::admin {
namespace {

constexpr const char* kIndex = "index";
constexpr const char* kOwner = "owner";
constexpr const char* kFiles = "files";
constexpr std::string_view kMagicAndVersion = "neap backup\n\x01";
// Only for the index of a database that has partitions.
constexpr std::string_view kMagicAndVersion2 = "neap backup\n\x02";
constexpr std::size_t kReadBytes = 4 * kMiB;

struct Sealed {
  std::uint64_t checksum = 0;
  Bytes body;
};

std::string PathOf(FileId file) {
  return fmt::format("{}/{}", kFiles, files::NameOf<1>({static_cast<std::uint64_t>(file)}));
}

Failure Damaged(std::string_view path, std::string_view how) {
  return Fail(ErrorKind::kDamaged, "the backup is damaged: its file {} {}", path, how);
}

// Calls `take` with each piece of the file in turn.
Task<Result<>> ReadAll(io::Disk& disk, std::string path,
                       std::function<void(std::string_view)> take) {
  NEAP_CO_LET(const auto file, co_await disk.Open(std::move(path)));
  for (std::uint64_t offset = 0;; offset += kReadBytes) {
    NEAP_CO_LET(const Bytes piece, co_await file->Read(offset, kReadBytes, io::Lane::kBulk));
    take(piece.view());
    if (piece.size() < kReadBytes) co_return {};
  }
}

class FileSource final : public table::Source {
 public:
  FileSource(std::shared_ptr<io::File> file, std::uint64_t size_bytes)
      : file_(std::move(file)), size_bytes_(size_bytes) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return size_bytes_; }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    return file_->Read(offset, size, io::Lane::kBulk);
  }
  std::optional<Bytes> ReadCached(std::uint64_t /*offset*/, std::size_t /*size*/) override {
    return std::nullopt;
  }

 private:
  std::shared_ptr<io::File> file_;
  std::uint64_t size_bytes_;
};

template <class Record>
Result<Record> Unseal(std::string_view path, std::string_view header, const Bytes& bytes) {
  if (bytes.view().starts_with(header)) {
    const auto sealed = Decode<Sealed>(bytes.Share(bytes.view().substr(header.size())));
    if (!sealed || sealed->checksum != Checksum(sealed->body.view())) {
      return Damaged(path, "does not match its checksum");
    }
    if (auto record = Decode<Record>(sealed->body)) return record;
  }
  return Damaged(path, "is not a backup's, or is from a later version of Neap");
}

}  // namespace

Task<Result<std::optional<Bytes>>> BackupFolder::ReadWhole(const char* path) {
  std::string text;
  const Result<> read =
      co_await ReadAll(disk_, path, [&](std::string_view piece) { text += piece; });
  if (!read && read.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  NEAP_CO_TRY(read);
  co_return Bytes(std::move(text));
}

Task<Result<>> BackupFolder::WriteSealed(std::string path, std::string_view header,
                                         std::string record) {
  const Bytes body(std::move(record));
  const Bytes sealed(std::string(header) + Encode(Sealed{Checksum(body.view()), body}));
  const std::string draft = path + std::string(files::kPartSuffix);
  NEAP_CO_LET(const auto file, co_await disk_.Create(draft));
  NEAP_CO_TRY(co_await file->WriteAndSync(0, sealed, io::Lane::kBulk));
  NEAP_CO_TRY(co_await disk_.Rename(draft, path));
  co_return co_await disk_.SyncFolder(".");
}

Task<Result<std::optional<BackupIndex>>> BackupFolder::ReadIndex() {
  NEAP_CO_LET(const std::optional<Bytes> bytes, co_await ReadWhole(kIndex));
  if (!bytes) co_return std::nullopt;
  BackupIndex index;
  if (bytes->view().starts_with(kMagicAndVersion2)) {
    NEAP_CO_LET(index, Unseal<BackupIndex>(kIndex, kMagicAndVersion2, *bytes));
    if (index.partitions.empty()) co_return Damaged(kIndex, "lists no partition");
  } else {
    NEAP_CO_LET(index.partitions.emplace_back(),
                Unseal<archive::Index>(kIndex, kMagicAndVersion, *bytes));
  }
  co_return index;
}

Task<Result<std::optional<DbId>>> BackupFolder::ReadOwner() {
  NEAP_CO_LET(const std::optional<Bytes> bytes, co_await ReadWhole(kOwner));
  if (!bytes) co_return std::nullopt;
  co_return Unseal<DbId>(kOwner, kMagicAndVersion, *bytes);
}

Task<Result<>> BackupFolder::CheckVacant() {
  const auto in_use = [](std::string_view path) {
    return Fail(ErrorKind::kInvalid,
                "that folder holds no whole backup, and a backup would remove or replace its file "
                "'{}'. Empty it, or use another",
                path);
  };
  const Result<std::optional<DbId>> owner = co_await ReadOwner();
  if (!owner && owner.error().kind == ErrorKind::kDamaged) co_return in_use(kOwner);
  NEAP_CO_TRY(owner);
  if (*owner) co_return {};
  const Result<std::vector<io::FolderEntry>> entries = co_await disk_.List(kFiles);
  if (!entries && entries.error().kind == ErrorKind::kNotFound) co_return {};
  NEAP_CO_TRY(entries);
  for (const io::FolderEntry& entry : *entries) {
    if (entry.name.ends_with(files::kPartSuffix) || files::ParseName<1>(entry.name)) {
      co_return in_use(fmt::format("{}/{}", kFiles, entry.name));
    }
  }
  co_return {};
}

Task<Result<>> BackupFolder::SetOwner(DbId owner) {
  return WriteSealed(kOwner, kMagicAndVersion, Encode(owner));
}

Task<Result<>> BackupFolder::Check(FileInfo file) {
  RunningChecksum checksum;
  const std::string path = PathOf(file.id);
  const Result<> read =
      co_await ReadAll(disk_, path, [&](std::string_view piece) { checksum.Add(piece); });
  if (!read && read.error().kind == ErrorKind::kNotFound) co_return Damaged(path, "is missing");
  NEAP_CO_TRY(read);
  if (checksum.value() != file.checksum) co_return Damaged(path, "does not match its checksum");
  co_return {};
}

Task<Result<Bytes>> BackupFolder::Read(FileId file, std::uint64_t offset, std::size_t size) {
  NEAP_CO_LET(const auto opened, co_await disk_.Open(PathOf(file)));
  co_return co_await opened->Read(offset, size, io::Lane::kBulk);
}

Task<Result<std::shared_ptr<table::Source>>> BackupFolder::Open(FileInfo file) {
  const std::string path = PathOf(file.id);
  auto opened = co_await disk_.Open(path);
  if (!opened && opened.error().kind == ErrorKind::kNotFound) co_return Damaged(path, "is missing");
  NEAP_CO_LET(auto handle, std::move(opened));
  co_return std::make_shared<FileSource>(std::move(handle), file.size_bytes);
}

Task<Result<std::set<FileId>>> BackupFolder::Prepare() {
  NEAP_CO_LET(const auto entries, co_await files::OpenFolder(disk_, kFiles));
  std::set<FileId> files;
  for (const io::FolderEntry& entry : entries) {
    if (const auto id = files::ParseName<1>(entry.name)) files.insert(FileId{id->front()});
  }
  co_return files;
}

Task<Result<>> BackupFolder::Add(FileInfo file, ReadChunk read_chunk) {
  const std::string path = PathOf(file.id);
  const std::string draft = path + std::string(files::kPartSuffix);
  NEAP_CO_LET(auto created, co_await disk_.Create(draft));
  files::Appender appender(std::move(created));
  RunningChecksum checksum;
  while (appender.size_bytes() < file.size_bytes) {
    NEAP_CO_LET(Bytes chunk, co_await read_chunk(appender.size_bytes()));
    if (chunk.empty()) break;
    checksum.Add(chunk.view());
    NEAP_CO_TRY(co_await appender.Append(std::move(chunk)));
  }
  if (checksum.value() != file.checksum)
    co_return Fail(ErrorKind::kDamaged, "{} arrived damaged", path);
  NEAP_CO_TRY(co_await appender.Finish());
  co_return co_await disk_.Rename(draft, path);
}

Task<Result<>> BackupFolder::Commit(const BackupIndex& index) {
  NEAP_CO_TRY(co_await Prepare());  // Which syncs the files' names.
  co_return co_await WriteSealed(kIndex, index.partitioning ? kMagicAndVersion2 : kMagicAndVersion,
                                 Encoded(index));
}

Task<Result<>> BackupFolder::Prune(std::vector<FileInfo> kept) {
  NEAP_CO_LET(std::set<FileId> unnamed, co_await Prepare());
  for (const FileInfo& file : kept) unnamed.erase(file.id);
  for (const FileId file : unnamed) NEAP_CO_TRY(co_await disk_.Remove(PathOf(file)));
  co_return co_await disk_.SyncFolder(kFiles);
}

}  // namespace neap::admin
