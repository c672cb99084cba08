// host/custody/volumes.h: a host's data folders, and their labels.
//
// A mount point whose disk is missing looks like an empty folder. If it were taken for one, the
// host would say that it had purged what still lies on that disk. So when there are several, each
// label lists them all, and one that is listed and not found is away until an operator gives it up.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "catalog/folder_history.h"
#include "host/custody/folder.h"
#include "replication/replicas.h"

namespace neap::host {

struct DataFolder {
  io::Disk& disk;
  std::string path;         // For people.
  std::uint64_t place = 0;  // See catalog::Seat.
};

struct Volume {
  // What each is made from.
  struct Parts {
    io::Runtime& runtime;
    catalog::Catalog& catalog;
    NodeName host;
    catalog::ClusterId cluster{};
  };

  Volume(const DataFolder& given, const Parts& parts, Promise<bool> held_up);

  io::Disk& disk;
  const std::string path;
  const std::uint64_t place;
  Folder folder;
  bool stranger = false;  // It stands where one of the host's folders is missing.
};

class Volumes {
 public:
  Volumes(const std::vector<DataFolder>& folders, const Volume::Parts& parts,
          std::vector<FolderId> given_up);

  [[nodiscard]] std::deque<Volume>& all() { return volumes_; }
  [[nodiscard]] const std::deque<Volume>& all() const { return volumes_; }
  [[nodiscard]] Volume& of(const replication::Context& context) { return volumes_[context.folder]; }

  // These do for all what Folder's do for one. `replicas` is told of each that is away.
  Task<Result<>> Open(replication::Replicas& replicas);
  Task<Result<>> Adopt(replication::Replicas& replicas);
  Task<> Accepted();
  [[nodiscard]] const Promise<bool>& held_up() const { return held_up_; }
  Task<Error> Keep(replication::Replicas& replicas);
  void Raise(Format format);
  void Settle();

  // Once they are accepted: where they lie, and where their labels say that they lay.
  [[nodiscard]] std::vector<catalog::Seat> labelled_seats() const;
  // Those that the labels list, that were not found at the start, and that nobody has given up.
  [[nodiscard]] const std::vector<FolderId>& missing() const { return missing_; }
  [[nodiscard]] const std::vector<FolderId>& given_up() const { return given_up_; }

 private:
  [[nodiscard]] bool several() const { return volumes_.size() > 1; }
  [[nodiscard]] Result<> CallRoll();
  Task<bool> MayBeUnlisted(replication::Replicas& replicas);
  Task<Result<>> CheckDoubles(replication::Replicas& replicas);
  Task<> KeepOne(replication::Replicas& replicas, replication::Context& context);
  Task<> Enrol(replication::Replicas& replicas);
  Task<> AwaitLabels();

  io::Runtime& runtime_;
  const std::vector<FolderId> given_up_;
  Promise<bool> held_up_;
  Promise<Error> usurped_;
  std::deque<Volume> volumes_;
  std::vector<FolderId> missing_;
};

}  // namespace neap::host
