#include "sim/file_system.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/rare.h"

namespace neap::sim {
namespace {

constexpr std::size_t kSectorBytes = 512;

void Overwrite(std::string& file, std::size_t offset, std::string_view bytes) {
  if (file.size() < offset) file.resize(offset);
  file.replace(offset, bytes.size(), bytes);
}

bool Contains(std::string_view file, std::string_view bytes) {
  return memmem(file.data(), file.size(), bytes.data(), bytes.size()) != nullptr;
}

}  // namespace

void Inode::Write(ChangeNumber number, std::size_t offset, std::string_view bytes) {
  if (bytes.empty()) return;
  Overwrite(cached_, offset, bytes);
  unsynced_.push_back({number, offset, bytes.size()});
}

void Inode::Truncate(std::size_t size) {
  cached_.resize(std::min(cached_.size(), size));
  stored_.resize(std::min(stored_.size(), size));
  std::erase_if(unsynced_,
                [size](const Unsynced& write) { return write.offset + write.size > size; });
}

void Inode::Store(std::size_t offset, std::size_t size) {
  Overwrite(stored_, offset, std::string_view(cached_).substr(offset, size));
}

void Inode::Sync(ChangeNumber through) {
  std::erase_if(unsynced_, [&](const Unsynced& write) {
    if (write.number <= through) Store(write.offset, write.size);
    return write.number <= through;
  });
}

void Inode::AbandonUnsynced(Random& random) {
  for (const Unsynced& write : std::exchange(unsynced_, {})) {
    switch (random.Below(3)) {
      case 0:
        Rare<"sim: unsynced write kept">();
        Store(write.offset, write.size);
        break;
      case 1:
        Rare<"sim: unsynced write torn">();
        Tear(write, random);
        break;
      default:
        Rare<"sim: unsynced write lost">();
    }
  }
}

// Either a prefix is stored, or the file's new size and any of the sectors.
void Inode::Tear(const Unsynced& write, Random& random) {
  if (random.Chance(0.5)) return Store(write.offset, random.Below(write.size));
  const std::size_t end = write.offset + write.size;
  if (stored_.size() < end) stored_.resize(end);
  for (std::size_t at = write.offset; at < end;) {
    const std::size_t next = std::min(end, (at / kSectorBytes + 1) * kSectorBytes);
    if (random.Chance(0.5)) Store(at, next - at);
    at = next;
  }
}

bool Inode::Holds(std::string_view bytes) const {
  return Contains(cached_, bytes) || (stored_ != cached_ && Contains(stored_, bytes));
}

void Inode::FlipBit(std::size_t offset, unsigned bit) {
  for (std::string* copy : {&cached_, &stored_}) {
    if (offset < copy->size()) (*copy)[offset] = static_cast<char>((*copy)[offset] ^ (1 << bit));
  }
}

FileSystem::FileSystem(const Image& image) : folders_(image.folders) {
  for (const auto& [path, bytes] : image.files) {
    inodes_.push_back({path, names_[path] = std::make_shared<Inode>(bytes)});
  }
  stored_names_ = names_;
}

FileSystem::Image FileSystem::TakeImage() const {
  Image image{.folders = folders_};
  for (const auto& [path, inode] : stored_names_) image.files.emplace(path, inode->stored());
  return image;
}

std::string FileSystem::FolderOf(const std::string& path) {
  const std::size_t slash = path.rfind('/');
  return slash == std::string::npos ? "" : path.substr(0, slash);
}

bool FileSystem::HasFolder(const std::string& path) const {
  return path.empty() || folders_.contains(path);
}

std::uint64_t FileSystem::UsedBytes() const {
  std::uint64_t used = 0;
  for (const Known& known : inodes_) {
    if (const auto inode = known.inode.lock()) used += inode->cached().size();
  }
  return used;
}

std::vector<std::string> FileSystem::Search(std::string_view bytes) const {
  std::vector<std::string> found;
  for (const Known& known : inodes_) {
    const auto inode = known.inode.lock();
    if (!inode || !inode->Holds(bytes)) continue;
    const auto named = std::ranges::find(names_, inode, &Names::value_type::second);
    found.push_back(named != names_.end() ? named->first : known.first_name + " (removed)");
  }
  return found;
}

void FileSystem::CreateFolder(std::string path) {
  for (; !path.empty(); path = FolderOf(path)) folders_.insert(path);
}

std::shared_ptr<Inode> FileSystem::Create(const std::string& path) {
  std::erase_if(inodes_, [](const Known& known) { return known.inode.expired(); });
  auto inode = std::make_shared<Inode>();
  inodes_.push_back({path, inode});
  Change({}, path, inode);
  return inode;
}

void FileSystem::Write(Inode& file, std::size_t offset, std::string_view bytes) {
  file.Write(++changes_, offset, bytes);
}

void FileSystem::Truncate(Inode& file, std::size_t size) {
  ++changes_;
  file.Truncate(size);
}

void FileSystem::Sync(Inode& file, ChangeNumber through) {
  ++changes_;
  file.Sync(through);
}

void FileSystem::Rename(const std::string& from, const std::string& to) {
  if (FolderOf(from) == FolderOf(to)) return Change(from, to, names_.at(from));
  Change({}, to, names_.at(from));
  Remove(from);
}

void FileSystem::Remove(const std::string& path) { Change(path, {}, nullptr); }

void FileSystem::RemoveAll(const std::string& prefix) {
  const auto under = [&](const std::string& path) { return path.starts_with(prefix); };
  std::erase_if(folders_, under);
  for (Names* names : {&names_, &stored_names_}) {
    std::erase_if(*names, [&](const auto& name) { return under(name.first); });
  }
  std::erase_if(unsynced_, [&](const Relink& change) {
    return under(change.inode ? change.added : change.removed);
  });
}

void FileSystem::Change(std::string removed, std::string added, std::shared_ptr<Inode> inode) {
  unsynced_.push_back({++changes_, std::move(removed), std::move(added), std::move(inode)});
  unsynced_.back().ApplyTo(names_);
}

void FileSystem::Relink::ApplyTo(Names& names) const {
  names.erase(removed);
  if (inode) names[added] = inode;
}

void FileSystem::SyncFolder(const std::string& path, ChangeNumber through) {
  ++changes_;
  std::erase_if(unsynced_, [&](const Relink& change) {
    if (change.number > through) return false;
    if (FolderOf(change.inode ? change.added : change.removed) != path) return false;
    change.ApplyTo(stored_names_);
    return true;
  });
}

void FileSystem::LosePower(Random& random) {
  for (const Relink& change : std::exchange(unsynced_, {})) {
    if (random.Chance(0.5)) {
      Rare<"sim: unsynced name kept">();
      change.ApplyTo(stored_names_);
    } else {
      Rare<"sim: unsynced name lost">();
    }
  }
  names_ = stored_names_;
  for (const auto& [path, inode] : names_) {
    inode->AbandonUnsynced(random);
    inode->DropCache();
  }
}

}  // namespace neap::sim
