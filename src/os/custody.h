// os/custody.h: keeps a host from overwriting or removing files that it did not write.
//
// Another folder's files have the names that a host's own have. If they are copied in while it
// runs, they come one at a time, and often in place, so neither a label nor an inode shows it in
// time. So this knows each name that the host found at its start or has made since, and the file's
// first bytes. At the first sign of a stranger it refuses every change. It leaves a note that keeps
// the next start out too, since that would come before the copying had ended.
//
// These calls block, and are HeldFolder's. Any thread may make them.
#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "os/held_folder.h"

namespace neap::os {

// For the path of a file that the folder's user could make: how many of its first bytes tell it
// from another folder's, and never change. Zero if the name alone does. Absent for any other path.
using Signing = std::function<std::optional<std::size_t>(std::string_view path)>;

class Custody {
 public:
  struct Signature {
    std::size_t most_bytes = 0;
    std::string head;  // Empty until it has been read or written.
  };
  struct Opened {
    Descriptor descriptor;
    std::shared_ptr<Signature> signature;  // Null if it has none.
  };

  // With no `signing`, every file is the user's own.
  Custody(HeldFolder folder, Signing signing)
      : folder_(std::move(folder)), signing_(std::move(signing)) {}

  [[nodiscard]] const HeldFolder& folder() const { return folder_; }
  [[nodiscard]] const Signing& signing() const { return signing_; }

  // These fail with kSystem: if an earlier process left its note, or if this one has.
  [[nodiscard]] Result<> CheckNoNote() const;
  [[nodiscard]] Result<> CheckUnmixed() const;

  [[nodiscard]] Result<Opened> Open(const std::string& name, int flags);
  [[nodiscard]] Result<std::string> Read(const std::string& name);
  [[nodiscard]] Result<> Rename(const std::string& from, const std::string& to);
  [[nodiscard]] Result<> Link(const std::string& from, const std::string& to);
  [[nodiscard]] Result<> Remove(const std::string& name);
  // What it first finds in a folder is the user's own. Later it looks for strangers there.
  [[nodiscard]] Result<std::vector<io::FolderEntry>> List(const std::string& name);

  // Call the first before each write, and the second after one at the start of the file.
  [[nodiscard]] Result<> CheckMayWrite(const std::string& name, const Opened& file);
  void NoteHead(const Opened& file, std::string_view bytes);

 private:
  class Claim;
  using Lock = std::unique_lock<std::mutex>;

  [[nodiscard]] std::optional<std::size_t> SignatureBytes(std::string_view name) const;
  [[nodiscard]] Result<Opened> Create(const std::string& name, int flags);
  // Whether a file of that name may be another folder's, and worth keeping.
  [[nodiscard]] bool Contested(const std::string& name) const;
  [[nodiscard]] Result<> CheckOwn(const std::string& name) { return CheckOwn(name, name); }
  // For a file that had that name, and now lies at `place`.
  [[nodiscard]] Result<> CheckOwn(const std::string& name, const std::string& place);
  [[nodiscard]] Result<> Unlink(const std::string& name);
  [[nodiscard]] Result<> Replace(const std::string& from, const std::string& to);
  [[nodiscard]] Result<> CheckKnown(const Lock& lock, const std::string& name);
  [[nodiscard]] std::shared_ptr<Signature> SignatureOf(const Lock& lock, const std::string& name);
  Failure Mix(const Lock& lock, const std::string& name);

  const HeldFolder folder_;
  const Signing signing_;

  mutable std::mutex mutex_;
  std::condition_variable released_;
  std::set<std::string> changing_;
  std::set<std::string> listed_;
  // It may have names that are gone, but lacks none that the user made.
  std::map<std::string, std::shared_ptr<Signature>> own_;
  std::optional<Error> mixed_;
};

}  // namespace neap::os
