// archive/vault.h: one cluster's part of an object store, seen through its key.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "archive/snapshot.h"
#include "io/runtime.h"

namespace neap::archive {

// It sends nothing.
using OpenStore =
    std::function<Result<std::shared_ptr<io::ObjectStore>>(const catalog::ArchiveStore&)>;

// Each call is tried a few times, and fails as io::ObjectStore's do. A copy is cheap.
class Vault {
 public:
  Vault(io::Runtime& runtime, std::shared_ptr<io::ObjectStore> store, catalog::Archive settings,
        std::uint64_t* requests = nullptr)
      : runtime_(runtime),
        store_(std::move(store)),
        settings_(std::move(settings)),
        requests_(requests) {}

  [[nodiscard]] const catalog::Archive& settings() const { return settings_; }
  // A command has no later round, so it tries each call for this long.
  void set_patience(Duration patience) { patience_ = patience; }
  // For people.
  [[nodiscard]] std::string Url() const { return settings_.store.url + "/" + Top(); }
  [[nodiscard]] std::string UrlOf(DbId db) const {
    return settings_.store.url + "/" + FolderOf(db);
  }

  // Unless there is one, even under another key.
  Task<Result<>> PutLabel() const;
  // An empty mount point, or a bucket of the same name elsewhere, must not pass for the archive.
  Task<Result<>> CheckLabel() const;
  // That, and puts it again, so that a bucket's rule for expiry never finds it old.
  Task<Result<>> RenewLabel() const;
  // That the label fits, and that the store keeps no versions. Only then does a listing show what
  // is gone.
  Task<Result<>> CheckErases() const;
  // Some servers ignore the conditions that reservations rest on.
  Task<Result<>> CheckReserves() const;

  // The ids of all in the store, whatever their keys.
  Task<Result<std::set<std::uint64_t>>> ListArchives() const;
  // Some may have no objects.
  Task<Result<std::set<DbId>>> ListDatabases() const;
  Task<Result<Contents>> List(DbId db) const { return ListAt(FolderOf(db)); }
  Task<Result<Contents>> ListMarks(DbId first) const;
  // It asks for the contents only once listings show the name. From then on a sweep either counts
  // the object or stops it for ever. So `contents` must fail if they may have been claimed erased
  // before. kDamaged if the store has other contents under that name.
  using Produce = std::function<Task<Result<Bytes>>()>;
  Task<Result<>> Put(DbId db, std::string name, Produce contents) const;
  // These two have none of a tenant's data, and so may arrive at any time.
  Task<Result<>> PutMark(DbId first, MarkName name, const Mark& mark) const;
  Task<Result<>> PutDrop(DbId db, Drop drop) const;
  // These fail with kDamaged if the object is missing or wrong.
  Task<Result<Bytes>> Get(DbId db, std::string_view name) const;
  // A copy that was uploaded again, under a later stamp, does as well.
  Task<Result<Bytes>> GetPart(DbId db, PartName name) const;
  Task<Result<Snapshot>> GetSnapshot(DbId db, SnapshotName name) const;
  Task<Result<Segment>> GetSegment(DbId db, SegmentName name) const;
  Task<Result<Mark>> GetMark(DbId first, MarkName name) const;
  Task<Result<Drop>> GetDrop(DbId db) const;
  Task<Result<>> Delete(DbId db, std::vector<std::string> names) const;
  Task<Result<>> DeleteMarks(DbId first, std::vector<std::string> names) const;

  // The hosts' sheets of usage, in a folder of their own. They have none of a tenant's data.
  Task<Result<std::vector<std::string>>> ListUsage() const;
  Task<Result<>> PutUsage(std::string name, Bytes sheet) const;
  Task<Result<Bytes>> GetUsage(std::string name) const;
  Task<Result<>> DeleteUsage(std::string name) const;

 private:
  template <class Call>
  std::invoke_result_t<Call> Retry(Call call) const;
  // For one request, which it counts.
  [[nodiscard]] io::ObjectStore& Store() const;
  [[nodiscard]] std::string Top() const;
  [[nodiscard]] std::string FolderOf(DbId db) const;
  Task<Result<Contents>> ListAt(std::string folder) const;
  template <class Object>
  Task<Result<Object>> GetAs(DbId db, std::string name) const;
  Task<Result<Bytes>> Seal(std::string path, Bytes contents) const;
  Task<Result<>> PutAt(std::string path, Bytes contents) const;
  Task<Result<Bytes>> GetAt(std::string path) const;

  io::Runtime& runtime_;
  std::shared_ptr<io::ObjectStore> store_;
  catalog::Archive settings_;
  std::uint64_t* requests_;
  Duration patience_{};
};

}  // namespace neap::archive
