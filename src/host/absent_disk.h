// host/absent_disk.h: stands in for a data folder that could not be opened. Every call fails.
#pragma once

#include "io/disk.h"

namespace neap::host {

class AbsentDisk final : public io::Disk {
 public:
  using Opened = std::shared_ptr<io::File>;

  explicit AbsentDisk(std::string why) : why_(std::move(why)) {}

  Task<Result<Opened>> Create(std::string) override { return Refuse<Opened>(); }
  Task<Result<Opened>> Open(std::string) override { return Refuse<Opened>(); }
  Task<Result<Opened>> Edit(std::string) override { return Refuse<Opened>(); }
  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override {
    co_return std::vector(paths.size(), co_await Refuse<std::string>());
  }
  Task<Result<>> Rename(std::string, std::string) override { return Refuse<void>(); }
  Task<Result<>> Remove(std::string) override { return Refuse<void>(); }
  Task<Result<>> CreateFolder(std::string) override { return Refuse<void>(); }
  Task<Result<>> SyncFolder(std::string) override { return Refuse<void>(); }
  Task<Result<std::vector<io::FolderEntry>>> List(std::string) override {
    return Refuse<std::vector<io::FolderEntry>>();
  }
  Task<Result<io::DiskSpace>> Space() override { return Refuse<io::DiskSpace>(); }
  Task<Result<>> CheckInPlace() override { return Refuse<void>(); }
  [[nodiscard]] Oldest OldestCalls() const override { return {}; }

 private:
  template <class T>
  Task<Result<T>> Refuse() {
    co_return Fail(ErrorKind::kSystem, "{}", why_);
  }

  std::string why_;
};

}  // namespace neap::host
