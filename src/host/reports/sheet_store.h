// host/reports/sheet_store.h: the sheets of usage that one host keeps, its own and others'. Nobody
// waits for its disk to write: a sheet stays in memory until that has been done.
#pragma once

#include <map>

#include "host/reports/usage_api.h"
#include "io/disk.h"

namespace neap::host {

class SheetStore {
 public:
  SheetStore(io::Runtime& runtime, io::Disk& disk) : runtime_(runtime), disk_(disk) {}

  // Does nothing if it has a later version, or a sound copy of this one.
  void Keep(Sheet sheet);
  Task<Result<>> AwaitWritten();

  // Whether no host has run on this disk. Only the first call can tell.
  Task<bool> IsNew();

  enum class Copies : std::uint8_t { kWritten, kSound, kAll };
  Task<Result<std::vector<SheetId>>> List(Copies copies);
  Task<Result<Sheet>> Read(SheetId id);

 private:
  struct Held {
    SheetId id;
    std::optional<Sheet> unwritten;
    bool damaged = false;
  };

  Task<Result<>> Open();
  // Returns null if it has a later version.
  Held* Note(SheetId id);
  void ForgetOldDays();
  Task<> WriteUntilDone();
  Task<Result<>> Write();
  Task<Result<>> WriteOne(Sheet sheet);

  io::Runtime& runtime_;
  io::Disk& disk_;
  Semaphore opening_{1};
  bool opened_ = false;
  std::map<SheetId, Held> held_;   // By the id without its version.
  std::vector<SheetId> outdated_;  // Their files go once all that is held has been written.
  bool changed_ = false;
  bool writing_ = false;
  Signal written_;
  Scope scope_;
};

}  // namespace neap::host
