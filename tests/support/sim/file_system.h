// sim/file_system.h: what a disk holds, what its page cache holds, and how the two part at a power
// loss. It knows nothing of time.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/random.h"

namespace neap::sim {

// Changes are numbered, so that a sync covers only those made before it began.
using ChangeNumber = std::uint64_t;

class Inode {
 public:
  explicit Inode(std::string bytes = {}) : cached_(bytes), stored_(std::move(bytes)) {}

  // What a read returns.
  [[nodiscard]] const std::string& cached() const { return cached_; }
  // What is sure to outlast a power loss.
  [[nodiscard]] const std::string& stored() const { return stored_; }
  // What a read that passes the cache by returns. It has unsynced writes stored first.
  [[nodiscard]] const std::string& uncached() const {
    return unsynced_.empty() ? stored_ : cached_;
  }
  // In either.
  [[nodiscard]] bool Holds(std::string_view bytes) const;

  void Write(ChangeNumber number, std::size_t offset, std::string_view bytes);
  // It reaches the disk at once, which is the worst for a name whose removal has not.
  void Truncate(std::size_t size);
  void Sync(ChangeNumber through);
  // Each unsynced write is stored, lost or torn, but still reads back whole. So a failed sync
  // leaves a file on Linux.
  void AbandonUnsynced(Random& random);
  void DropCache() { cached_ = stored_; }
  void FlipBit(std::size_t offset, unsigned bit);
  // The cache goes on having it right.
  void RotOnDevice(std::size_t offset) { stored_.at(offset) ^= 1; }

  std::size_t openings = 0;

 private:
  struct Unsynced {
    ChangeNumber number;
    std::size_t offset;
    std::size_t size;
  };

  void Store(std::size_t offset, std::size_t size);
  void Tear(const Unsynced& write, Random& random);

  std::string cached_;
  std::string stored_;
  std::vector<Unsynced> unsynced_;
};

class FileSystem {
 public:
  using Names = std::map<std::string, std::shared_ptr<Inode>>;
  // The durable contents of a disk.
  struct Image {
    std::set<std::string> folders;
    std::map<std::string, std::string> files;
  };

  FileSystem() = default;
  explicit FileSystem(const Image& image);
  [[nodiscard]] Image TakeImage() const;

  // The folder that holds `path`. The root is "".
  [[nodiscard]] static std::string FolderOf(const std::string& path);

  [[nodiscard]] const Names& names() const { return names_; }
  [[nodiscard]] bool HasFolder(const std::string& path) const;
  [[nodiscard]] ChangeNumber changes() const { return changes_; }
  // Both count removed files that are still open, or that a power loss could bring back.
  [[nodiscard]] std::uint64_t UsedBytes() const;
  [[nodiscard]] std::vector<std::string> Search(std::string_view bytes) const;

  void CreateFolder(std::string path);
  std::shared_ptr<Inode> Create(const std::string& path);
  void Write(Inode& file, std::size_t offset, std::string_view bytes);
  void Truncate(Inode& file, std::size_t size);
  void Sync(Inode& file, ChangeNumber through);
  void Rename(const std::string& from, const std::string& to);
  void Link(const std::string& from, const std::string& to) { Change({}, to, names_.at(from)); }
  void Remove(const std::string& path);
  // Durably: every file and folder whose path starts with `prefix`.
  void RemoveAll(const std::string& prefix);
  void SyncFolder(const std::string& path, ChangeNumber through);

  void LosePower(Random& random);

 private:
  // An atomic change to one folder. Either name may be empty.
  struct Relink {
    ChangeNumber number;
    std::string removed;
    std::string added;
    std::shared_ptr<Inode> inode;

    void ApplyTo(Names& names) const;
  };
  struct Known {
    std::string first_name;
    std::weak_ptr<Inode> inode;
  };

  void Change(std::string removed, std::string added, std::shared_ptr<Inode> inode);

  ChangeNumber changes_ = 0;
  std::set<std::string> folders_;
  Names names_;
  Names stored_names_;
  std::vector<Relink> unsynced_;
  std::vector<Known> inodes_;
};

}  // namespace neap::sim
