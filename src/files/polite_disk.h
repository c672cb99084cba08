// files/polite_disk.h: a data folder as a host's parts use it. Every change but a commit goes in
// single file, and every write counts against the folder's space.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "files/single_file.h"
#include "files/space.h"
#include "io/disk.h"

namespace neap::files {

// Its files may outlive it, though tasks that use them may not.
class PoliteDisk final : public io::Disk {
 public:
  PoliteDisk(io::Runtime& runtime, io::Disk& disk, const Pace& pace, files::Space& space)
      : disk_(disk), pace_(pace), space_(space), line_(runtime, pace) {}

  Task<Result<std::shared_ptr<io::File>>> Create(std::string path) override;
  Task<Result<std::shared_ptr<io::File>>> Open(std::string path) override {
    return disk_.Open(std::move(path));
  }
  Task<Result<std::shared_ptr<io::File>>> Edit(std::string path) override;
  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override {
    return disk_.ReadFiles(std::move(paths));
  }
  Task<Result<>> Rename(std::string from, std::string to) override;
  Task<Result<>> Link(std::string from, std::string to) override;
  Task<Result<>> Remove(std::string path) override;
  Task<Result<>> CreateFolder(std::string path) override {
    return disk_.CreateFolder(std::move(path));
  }
  Task<Result<>> SyncFolder(std::string path) override;
  Task<Result<std::vector<io::FolderEntry>>> List(std::string path) override {
    return disk_.List(std::move(path));
  }
  Task<Result<io::DiskSpace>> Space() override { return disk_.Space(); }
  Task<Result<>> CheckInPlace() override { return disk_.CheckInPlace(); }
  [[nodiscard]] Oldest OldestCalls() const override { return disk_.OldestCalls(); }

 private:
  friend class ErrandsPort;

  class File;
  using Callers = std::vector<Promise<Result<>>>;

  // Whether the line to stand in is the main loop's.
  [[nodiscard]] bool defers() const { return port_ != nullptr && pace_.spares_disk(); }
  // Awaits `start(io::Disk&)` in its turn, with the disk inside, on whichever loop has the line.
  template <class Start>
  std::invoke_result_t<Start&, io::Disk&> InLine(Start start);
  Task<> SyncWhileWanted(std::string path);
  Task<Result<>> SyncFor(const std::string& path, Callers& callers);

  io::Disk& disk_;
  const Pace& pace_;
  files::Space& space_;
  ErrandsPort* port_ = nullptr;  // On a shard that has a loop of its own.
  SingleFile line_;
  std::map<std::string, Callers> waiting_;  // Has an entry for each folder that is being synced.
  Scope scope_;
};

}  // namespace neap::files
