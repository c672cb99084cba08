// files/stored_file.h: one immutable file of a FileStore.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "base/sync.h"
#include "base/time.h"
#include "files/errand.h"
#include "io/disk.h"

namespace neap::files {

class FileFolder;

// A smaller file may well be in the page cache, and pushes little out of it.
inline constexpr std::uint64_t kLeastColdBytes = 4 * kMiB;

class StoredFile : public internal::Linked {
 public:
  StoredFile(FileFolder& folder, DbId db, FileId id, Instant floor);

  [[nodiscard]] DbId db() const { return db_; }
  [[nodiscard]] FileId id() const { return id_; }
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

  // Returns fewer bytes only at size_bytes(). If the file is missing, short or unreadable, this
  // reports the damage and fails with kDamaged. Keep a ref until it returns.
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane);
  // The same for a file that may be damaged. What can't be read is zeros, and a missing file ends
  // at once.
  Task<Result<Bytes>> ReadRemains(std::uint64_t offset, std::size_t size);
  // For a salvage, which must not take a passing error for a loss. From now on a sector counts as
  // unreadable only if it fails again and again while another can be read. Both reads then give
  // zeros for it. If none can be read, they fail with kUnavailable.
  void Insist() { insistent_ = true; }
  // All the bytes, if the file is open and they can be had without waiting.
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size);
  // The same, for other threads while the loop stands still. It does not keep the file open.
  [[nodiscard]] std::optional<Bytes> Glance(std::uint64_t offset, std::size_t size) const {
    return descriptor_ ? descriptor_->ReadCached(offset, size) : std::nullopt;
  }
  // For such a thread to read later. Null unless the file is open, which it then stays for a while.
  [[nodiscard]] std::shared_ptr<io::File> Lend() {
    std::atomic_ref(read_lately_).store(true, std::memory_order_relaxed);
    return descriptor_;
  }

  // Says that nothing deleted before this time is in the file. See FileStore::Floor.
  void set_floor(std::optional<Instant> floor);
  [[nodiscard]] std::optional<Instant> floor() const { return floor_; }

  void RaiseFloor(Instant floor) {
    if (floor_ && *floor_ < floor) set_floor(floor);
  }
  // A manifest names it now, so its space is taken for good.
  void Settle();
  // No manifest names it any more. Once nothing refers to it, it must be freed `within` that time.
  void Retire(Duration within);
  [[nodiscard]] bool retired() const { return retired_; }
  // Its bytes are known to be wrong or gone. A damaged file may only have failed to be read.
  [[nodiscard]] bool ruined() const { return state_ == State::kDamaged && ruined_; }
  void set_ruined() { ruined_ = true; }
  // Of the errand that wrote it, as they were by the end. Other replicas fetch it on like terms.
  [[nodiscard]] const Terms& terms() const { return terms_; }
  // When this host made it of its own data. Absent if it was found on the disk, or fetched.
  [[nodiscard]] std::optional<Uptime> made_at() const { return made_at_; }
  void set_fetched() { made_at_.reset(); }

 private:
  friend class FileFolder;
  friend class FileStore;
  friend class FileWriter;

  enum class State : std::uint8_t { kAbsent, kSound, kDamaged };

  // After a read of them all has failed.
  Task<Result<Bytes>> ReadSectors(std::shared_ptr<io::File> descriptor, std::uint64_t offset,
                                  std::size_t size);
  // Empty if it is unreadable.
  Task<Result<Bytes>> ReadSector(io::File& descriptor, std::uint64_t offset, std::size_t size);
  void Track(const std::shared_ptr<io::File>& descriptor);
  [[nodiscard]] bool InUse() const;

  FileFolder* folder_;  // Null once the store is gone.
  DbId db_;
  FileId id_;
  std::uint64_t size_bytes_ = 0;
  std::optional<Instant> floor_;
  Space::Share passage_;
  Terms terms_;
  std::optional<Uptime> made_at_;
  Duration free_within_{};
  Uptime mend_after_{};                   // See FileStore::Mend.
  std::weak_ptr<StoredFile> ref_;         // Expired while the file is being removed.
  std::shared_ptr<io::File> descriptor_;  // While the folder lists it as open.
  // All that may still be open: an operation whose caller was cancelled keeps one until it ends.
  std::vector<std::weak_ptr<io::File>> descriptors_;
  std::uint32_t copies_ = 0;  // How often a file may have taken its name.
  State state_ = State::kAbsent;
  bool insistent_ = false;
  std::map<std::uint64_t, Uptime> bad_sectors_;  // By number: when each was last given up.
  bool read_lately_ = false;
  bool retired_ = false;
  bool ruined_ = false;
};

using FileRef = std::shared_ptr<StoredFile>;

}  // namespace neap::files
