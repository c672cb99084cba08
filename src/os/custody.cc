#include "os/custody.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

#include "os/files.h"

namespace neap::os {
namespace {

constexpr const char* kNote = "files-were-copied-in";
// The user clears away such files at its next start.
constexpr const char* kDraftSuffix = ".part";
constexpr const char* kAsideSuffix = "-0.part";
constexpr std::string_view kAdvice =
    "It may now be a mixture of two. Empty it, and copy again while the host is stopped; or delete "
    "the file files-were-copied-in there, to start on it as it is";

// Damage changes a few bytes, or leaves nothing. Another folder's file begins with the same word,
// and has another checksum of eight bytes. One that is empty is about to be filled.
bool Supplanted(std::string_view own, std::string_view found) {
  constexpr std::size_t kWordBytes = 5;
  constexpr std::size_t kMostDamagedBytes = 4;
  if (own.empty() || found.empty()) return !own.empty();
  std::size_t changed = 0;
  for (std::size_t i = 0; i < std::min(own.size(), found.size()); ++i) {
    changed += static_cast<std::size_t>(own[i] != found[i]);
  }
  return changed > kMostDamagedBytes && found.starts_with(own.substr(0, kWordBytes));
}

std::optional<std::string> ReadHead(const Descriptor& file, std::size_t size, int flags = 0) {
  std::string head(size, '\0');
  const iovec target{head.data(), size};
  const ssize_t count = preadv2(file.get(), &target, 1, 0, flags);
  if (count < 0) return std::nullopt;
  head.resize(count);
  return head;
}

// It waits for the device only if there is cause: a file that was just copied is in memory.
bool Supplanted(std::string_view own, const Descriptor& file) {
  if (own.empty()) return false;
  std::optional<std::string> found = ReadHead(file, own.size(), RWF_NOWAIT);
  if (found ? !Supplanted(own, *found) : errno == EAGAIN) return false;
  found = ReadHead(file, own.size());
  return found && Supplanted(own, *found);
}

std::string FolderOf(const std::string& name) { return std::filesystem::path(name).parent_path(); }

}  // namespace

// Calls that change one name take turns, or a removal could forget a file that was just made.
class Custody::Claim {
 public:
  Claim(Custody& custody, std::vector<std::string> names)
      : custody_(custody), names_(std::move(names)) {
    Lock lock(custody.mutex_);
    const auto changing = [&](const std::string& name) { return custody.changing_.contains(name); };
    custody.released_.wait(lock, [&] { return std::ranges::none_of(names_, changing); });
    custody.changing_.insert(names_.begin(), names_.end());
  }
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  ~Claim() {
    const Lock lock(custody_.mutex_);
    for (const std::string& name : names_) custody_.changing_.erase(name);
    custody_.released_.notify_all();
  }

 private:
  Custody& custody_;
  const std::vector<std::string> names_;
};

std::optional<std::size_t> Custody::SignatureBytes(std::string_view name) const {
  return signing_ ? signing_(name) : std::nullopt;
}

Result<> Custody::CheckNoNote() const {
  if (!signing_ || !folder_.Has(kNote)) return {};
  return Fail(ErrorKind::kSystem, "files were copied into {} while a host was running on it. {}",
              folder_.path().native(), kAdvice);
}

Result<> Custody::CheckUnmixed() const {
  const Lock lock(mutex_);
  if (mixed_) return Failure(*mixed_);
  return {};
}

// Under the lock, so that nobody hears of it, and exits, before the note is there.
Failure Custody::Mix(const Lock& /*lock*/, const std::string& name) {
  if (mixed_) return Failure(*mixed_);
  mixed_ = Error{ErrorKind::kSystem,
                 fmt::format("this host did not write {}, so it changes nothing more in its data "
                             "folder. {}",
                             folder_.Full(name), kAdvice)};
  if (const Result<Descriptor> note = folder_.Open(kNote, O_WRONLY | O_CREAT)) {
    std::ignore = WriteAt(*note, 0, mixed_->message + ".\n", kNote);
    std::ignore = folder_.Sync("");
  }
  return Failure(*mixed_);
}

Result<> Custody::CheckKnown(const Lock& lock, const std::string& name) {
  if (own_.contains(name) || !listed_.contains(FolderOf(name)) || !folder_.Has(name)) return {};
  return Mix(lock, name);
}

std::shared_ptr<Custody::Signature> Custody::SignatureOf(const Lock& /*lock*/,
                                                         const std::string& name) {
  const auto found = own_.find(name);
  return found == own_.end() ? nullptr : found->second;
}

bool Custody::Contested(const std::string& name) const {
  return SignatureBytes(name).value_or(0) > 0 && !name.ends_with(kDraftSuffix);
}

// The caller has claimed the name.
Result<> Custody::CheckOwn(const std::string& name, const std::string& place) {
  NEAP_TRY(CheckUnmixed());
  if (!SignatureBytes(name)) return {};
  Lock lock(mutex_);
  const std::shared_ptr<Signature> signature = SignatureOf(lock, name);
  const bool known = own_.contains(name) || !listed_.contains(FolderOf(name));
  lock.unlock();
  if (!known) return folder_.Has(place) ? Result<>(Mix(Lock(mutex_), name)) : Result<>();
  if (!signature) return {};
  Result<Descriptor> file = folder_.Open(place, O_RDONLY);
  if (!file) return {};
  return CheckMayWrite(name, {*std::move(file), signature});
}

Result<> Custody::CheckMayWrite(const std::string& name, const Opened& file) {
  if (!file.signature) return CheckUnmixed();
  Lock lock(mutex_);
  const std::string own = file.signature->head;
  lock.unlock();
  const bool supplanted = Supplanted(own, file.descriptor);
  lock.lock();
  if (mixed_ || supplanted) return Mix(lock, name);
  return {};
}

void Custody::NoteHead(const Opened& file, std::string_view bytes) {
  if (!file.signature || bytes.empty()) return;
  const Lock lock(mutex_);
  file.signature->head = bytes.substr(0, file.signature->most_bytes);
}

// A file may be moved in just after a check. So these two take whichever has the name out of the
// way, and check that one before they remove it.
Result<> Custody::Unlink(const std::string& name) {
  if (!Contested(name)) return folder_.Remove(name);
  const std::string aside = name + kAsideSuffix;
  if (const Result<> moved = folder_.Rename(name, aside); !moved) {
    // A full disk may have no room for the new name, and removing files is how it gets room.
    if (folder_.Has(name)) {
      NEAP_TRY(CheckOwn(name));
      return folder_.Remove(name);
    }
    // An earlier call may have got only that far.
    return moved.error().kind == ErrorKind::kNotFound ? folder_.Remove(aside) : moved;
  }
  Result<> own = CheckOwn(name, aside);
  if (own) return folder_.Remove(aside);
  std::ignore = folder_.Rename(aside, name);
  return own;
}

Result<> Custody::Replace(const std::string& from, const std::string& to) {
  if (!Contested(to) || from == to) return folder_.Rename(from, to);
  NEAP_LET(const bool displaced, folder_.Exchange(from, to));
  if (!displaced) return {};
  Result<> own = CheckOwn(to, from);
  if (own) return folder_.Remove(from);
  std::ignore = folder_.Exchange(from, to);
  return own;
}

Result<Custody::Opened> Custody::Create(const std::string& name, int flags) {
  const Claim claim(*this, {name});
  NEAP_TRY(CheckOwn(name));
  Result<Descriptor> file = folder_.Open(name, flags, [&] { return Unlink(name); });
  std::shared_ptr<Signature> signature;
  if (const std::optional<std::size_t> bytes = SignatureBytes(name)) {
    if (*bytes > 0) signature = std::make_shared<Signature>(*bytes);
    const Lock lock(mutex_);
    own_[name] = signature;  // Even a call that fails may have made it.
  }
  if (!file) return Failure(file.error());
  return Opened{*std::move(file), std::move(signature)};
}

Result<Custody::Opened> Custody::Open(const std::string& name, int flags) {
  if ((flags & O_CREAT) != 0) return Create(name, flags);
  const std::size_t bytes = SignatureBytes(name).value_or(0);
  if (bytes == 0) {
    NEAP_LET(Descriptor file, folder_.Open(name, flags));
    return Opened{std::move(file)};
  }

  Lock lock(mutex_);
  std::shared_ptr<Signature> signature = SignatureOf(lock, name);
  const std::string own = signature ? signature->head : "";
  const bool was_changing = changing_.contains(name);
  lock.unlock();
  NEAP_LET(Descriptor file, folder_.Open(name, flags));
  const std::optional<std::string> found = ReadHead(file, bytes);
  lock.lock();
  // The user has been replacing it, so this may be either file.
  if (was_changing || changing_.contains(name) || SignatureOf(lock, name) != signature) {
    return Opened{std::move(file)};
  }
  NEAP_TRY(CheckKnown(lock, name));
  if (found && Supplanted(own, *found)) return Mix(lock, name);
  if (!signature) own_[name] = signature = std::make_shared<Signature>(bytes);
  if (found && signature->head.empty()) signature->head = *found;
  return Opened{std::move(file), std::move(signature)};
}

Result<std::string> Custody::Read(const std::string& name) {
  NEAP_LET(const Opened file, Open(name, O_RDONLY));
  return ReadAll(file.descriptor, folder_.Full(name));
}

Result<> Custody::Rename(const std::string& from, const std::string& to) {
  const Claim claim(*this, {from, to});
  NEAP_TRY(CheckOwn(from));
  NEAP_TRY(CheckOwn(to));
  const Result<> renamed = Replace(from, to);
  const Lock lock(mutex_);
  // One that failed may have taken effect.
  if (SignatureBytes(to)) own_[to] = renamed ? SignatureOf(lock, from) : nullptr;
  if (renamed && from != to) own_.erase(from);
  if (!renamed && own_.contains(from)) own_[from] = nullptr;
  return renamed;
}

Result<> Custody::Link(const std::string& from, const std::string& to) {
  const Claim claim(*this, {from, to});
  NEAP_TRY(CheckOwn(to));
  Result<> linked = folder_.Link(from, to);
  const Lock lock(mutex_);
  if (SignatureBytes(to)) own_.try_emplace(to);  // Even a call that fails may have made it.
  return linked;
}

Result<> Custody::Remove(const std::string& name) {
  const Claim claim(*this, {name});
  NEAP_TRY(CheckOwn(name));
  Result<> removed = Unlink(name);
  if (!removed && removed.error().kind != ErrorKind::kNotFound) return removed;
  // Finding nothing in a folder that a copy has replaced does not show that the file is gone.
  std::error_code ignored;
  const bool in_copy = !removed && std::filesystem::exists(folder_.Full(name), ignored) &&
                       !folder_.InPlace().value_or(false);
  const Lock lock(mutex_);
  own_.erase(name);
  if (!in_copy) return removed;
  return Fail(ErrorKind::kSystem, "{} is in a folder that has replaced the one that was opened",
              folder_.Full(name));
}

Result<std::vector<io::FolderEntry>> Custody::List(const std::string& name) {
  Result<std::vector<io::FolderEntry>> entries = folder_.List(name);
  if (!entries && entries.error().kind != ErrorKind::kNotFound) return entries;
  Lock lock(mutex_);
  const bool first = listed_.insert(name).second;
  if (!entries) return entries;
  std::vector<std::string> signed_files;
  for (const io::FolderEntry& entry : *entries) {
    const std::string path = std::filesystem::path(name) / entry.name;
    if (!SignatureBytes(path)) continue;
    if (first) own_.try_emplace(path);
    if (!changing_.contains(path)) NEAP_TRY(CheckKnown(lock, path));
    if (!first && SignatureOf(lock, path)) signed_files.push_back(path);
  }
  lock.unlock();
  for (const std::string& path : signed_files) std::ignore = Open(path, O_RDONLY);
  NEAP_TRY(CheckUnmixed());
  return entries;
}

}  // namespace neap::os
