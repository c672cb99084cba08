// host/custody/absent_disk.h: stands in for a data folder that could not be opened. Every call
// fails.
#pragma once

#include <functional>

#include "io/disk.h"

namespace neap::host {

class AbsentDisk final : public io::Disk {
 public:
  using Opened = std::shared_ptr<io::File>;

  // `appeared` says, without waiting, whether the folder could be opened now.
  AbsentDisk(std::string why, std::function<bool()> appeared)
      : why_(std::move(why)), appeared_(std::move(appeared)) {}

  Task<Result<Opened>> Create(std::string) override { return Refuse<Opened>(); }
  Task<Result<Opened>> Open(std::string) override { return Refuse<Opened>(); }
  Task<Result<Opened>> Edit(std::string) override { return Refuse<Opened>(); }
  Task<std::vector<Result<std::string>>> ReadFiles(std::vector<std::string> paths) override {
    co_return std::vector(paths.size(), co_await Refuse<std::string>());
  }
  Task<Result<>> Rename(std::string, std::string) override { return Refuse<void>(); }
  Task<Result<>> Link(std::string, std::string) override { return Refuse<void>(); }
  Task<Result<>> Remove(std::string) override { return Refuse<void>(); }
  Task<Result<>> CreateFolder(std::string) override { return Refuse<void>(); }
  Task<Result<>> SyncFolder(std::string) override { return Refuse<void>(); }
  Task<Result<std::vector<io::FolderEntry>>> List(std::string) override {
    return Refuse<std::vector<io::FolderEntry>>();
  }
  Task<Result<io::DiskSpace>> Space() override { return Refuse<io::DiskSpace>(); }
  Task<Result<>> CheckInPlace() override {
    co_return Fail(appeared_() ? ErrorKind::kNotFound : ErrorKind::kSystem, "{}", why_);
  }
  [[nodiscard]] Oldest OldestCalls() const override { return {}; }

 private:
  template <class T>
  Task<Result<T>> Refuse() {
    co_return Fail(ErrorKind::kSystem, "{}", why_);
  }

  std::string why_;
  std::function<bool()> appeared_;
};

}  // namespace neap::host
