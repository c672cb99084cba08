// files/file_folder.h: the inside of a FileStore: which files there are, which of them are open,
// and every change to their names.
//
// A disk operation may still happen after its task is cancelled. So whatever makes a name runs in a
// task of the folder's own, and nothing is removed until that has ended.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/stretch.h"
#include "files/errand.h"
#include "files/stored_file.h"
#include "io/runtime.h"

namespace neap::files {

struct Listed {
  DbId db{};
  FileId id{};
  std::uint64_t size_bytes = 0;
};

// A sound file in the same data folder, which stays for as long as `keeper` does.
struct LinkSource {
  DbId db{};
  FileId id{};
  std::uint64_t size_bytes = 0;
  std::shared_ptr<void> keeper;
};

class FileFolder {
 public:
  // A file being written, under a name of its own.
  struct Draft {
    FileRef file;
    std::string path;
    std::shared_ptr<io::File> descriptor;
    std::uint64_t size_bytes = 0;  // When it was dropped.
    bool busy = false;             // With a task of the folder's.
    bool started = false;
    bool named = false;
    bool damaged = false;
    Signal idle;
  };

  FileFolder(io::Runtime& runtime, Errands& errands, std::string path, std::size_t max_open_files);
  FileFolder(const FileFolder&) = delete;
  FileFolder& operator=(const FileFolder&) = delete;
  ~FileFolder();

  // See FileStore.
  Task<Result<std::vector<Listed>>> List();
  [[nodiscard]] std::vector<FileRef> Adopt(const std::vector<Listed>& files, Stretch own);
  [[nodiscard]] bool Owns(DbId db) const { return own_.Owns(db); }

  [[nodiscard]] io::Runtime& runtime() { return runtime_; }
  [[nodiscard]] Errands& errands() { return errands_; }
  [[nodiscard]] std::string PathOf(DbId db, FileId id) const;

  // Null unless the file is sound.
  [[nodiscard]] FileRef Find(DbId db, FileId id) const;
  [[nodiscard]] FileRef FindEvenIfDamaged(DbId db, FileId id) const;
  // A ref, whatever the file's state, and even if there is no such file yet.
  Task<FileRef> Claim(DbId db, FileId id, Instant floor);
  [[nodiscard]] std::optional<Instant> Floor(DbId db) const;
  [[nodiscard]] std::optional<Instant> KnownFloor(DbId db) const;
  void RaiseFloor(DbId db, FileId id, Instant floor);
  // For a file, whenever its floor changes.
  void MoveFloor(DbId db, std::optional<Instant> from, std::optional<Instant> to);
  [[nodiscard]] std::size_t CountSound(DbId db) const;
  void Hasten(DbId db, Duration within);
  Task<> WaitRemoved(DbId db);

  // How many files have been found damaged, given up half written, or not opened or removed.
  [[nodiscard]] std::uint64_t mishaps() const { return mishaps_; }
  void ReportDamage(DbId db, FileId id);
  void OnDamage(std::function<void(DbId, FileId)> callback) { on_damage_ = std::move(callback); }
  [[nodiscard]] static bool IsDamaged(const StoredFile& file);
  void MarkSound(StoredFile& file, std::uint64_t size_bytes);
  // Notified when a file that somebody may be waiting for becomes sound.
  [[nodiscard]] Signal& repaired() { return repaired_; }

  [[nodiscard]] std::shared_ptr<Draft> NewDraft(FileRef file);
  Task<Result<>> Create(std::shared_ptr<Draft> draft);
  // Gives the draft's bytes, which are durable, the file's name, durably.
  Task<Result<>> Name(std::shared_ptr<Draft> draft, std::uint64_t size_bytes);
  // Every draft ends here, named or not. The folder may be gone.
  static void Drop(std::shared_ptr<Draft> draft);

  // See FileStore::Link.
  Task<std::vector<FileRef>> Link(std::vector<LinkSource> sources, DbId into, Instant floor);

  Task<Result<std::shared_ptr<io::File>>> Descriptor(StoredFile& file);
  void Touch(StoredFile& file);
  void Close(StoredFile& file);

 private:
  using Key = std::pair<DbId, FileId>;

  FileRef Add(DbId db, FileId id, Instant floor);
  void Release(StoredFile& file);
  Task<> RemoveFile(Key key);
  Task<> RemoveDraft(std::shared_ptr<Draft> draft);
  Task<> RemoveDurably(std::string path, std::uint64_t size_bytes, const StoredFile& file);
  Task<Result<>> RemoveSmall(std::string path);
  void EndRemoval(DbId db);

  Task<Result<>> Shield(std::shared_ptr<Draft> draft, Task<Result<>> work);
  Task<Result<>> CreateDraft(Draft& draft);
  Task<Result<>> NameDraft(Draft& draft, std::uint64_t size_bytes);
  Task<> LinkAll(std::vector<LinkSource> sources, DbId into, Instant floor,
                 Promise<std::vector<FileRef>> outcome);
  Task<Result<>> Sync();
  Task<> TellDamage(DbId db, FileId id);

  void CloseIdle();

  io::Runtime& runtime_;
  Errands& errands_;
  io::Disk& disk_;
  std::string path_;
  std::size_t max_open_files_;
  Stretch own_;

  std::map<Key, std::shared_ptr<StoredFile>> files_;
  // Of those that have one. Every edit asks for the least, and a database may have many thousands.
  std::multiset<std::pair<DbId, Instant>> floors_;
  std::function<void(DbId, FileId)> on_damage_;
  Signal repaired_;
  std::uint64_t mishaps_ = 0;

  internal::LinkedList<StoredFile> open_;  // The least recently read is first.
  std::size_t open_count_ = 0;
  io::Timer close_idle_;

  std::map<DbId, std::size_t> removals_;  // How many are under way.
  Semaphore removing_;
  Signal removed_;

  std::set<DbId> linking_;  // The databases that are being given names.
  Signal linked_;

  Semaphore syncing_{1};
  std::uint64_t syncs_begun_ = 0;
  std::uint64_t last_good_sync_ = 0;

  Scope scope_;
};

}  // namespace neap::files
