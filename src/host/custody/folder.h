// host/custody/folder.h: makes sure that a host's data folder is its own, and keeps it labelled so.
//
// A host erases what the catalog says it should not have. Given another's folder, that is
// everything.
#pragma once

#include <vector>

#include "catalog/catalog.h"
#include "host/custody/label.h"
#include "log/log.h"

namespace neap::host {

class Folder {
 public:
  // `held_up` is set if Open or Adopt finds the catalog out of reach.
  Folder(io::Runtime& runtime, io::Disk& disk, catalog::Catalog& catalog, NodeName host,
         catalog::ClusterId cluster, Promise<bool> held_up)
      : runtime_(runtime),
        disk_(disk),
        catalog_(catalog),
        host_(std::move(host)),
        cluster_(cluster),
        held_up_(std::move(held_up)) {}

  // Call it before anything else touches the folder. It changes nothing there, fails if the label
  // is another's or too new, or if the folder has a stranger's files, and raises the runtime's
  // format to the label's. If the credentials are not those that the label was written under, it
  // waits for the catalog. So it does if the folder is at a format that no longer runs, and then
  // it fails unless the cluster has been migrated. It waits for the disk no longer than `limit`.
  Task<Result<>> Open(std::optional<Duration> limit);
  // Call it with the records in the folder's log, before acting on any. They show whose a folder
  // without a label is, for which it waits for the catalog. Otherwise it returns at once.
  Task<Result<>> Adopt(std::vector<catalog::Database> records);
  // Once it is adopted: takes such a folder's label and log to the cluster's format.
  Task<Result<>> RaiseIfOld(log::Port& log);
  // Waits until Open or Adopt has shown that the host may use the folder.
  Task<> Accepted();
  // Writes the label, and again whenever it is lost or out of date. Returns if Check fails for
  // good.
  Task<Error> Keep(log::Port& log);
  // The runtime's format rises once Keep has stored this, in the label and in the log.
  void Raise(Format format);
  // Has Keep store where it lies. Until then the label shows whether it has been copied.
  void Settle(std::uint64_t place);
  // Has Keep store this list of the host's folders too.
  void Enrol(std::vector<FolderId> all);

  [[nodiscard]] const std::optional<Label>& stored() const { return stored_; }
  [[nodiscard]] std::optional<FolderId> id() const {
    return stored_ ? stored_->folder : std::nullopt;
  }
  // Notified when stored() changes.
  [[nodiscard]] Signal& written() { return written_; }
  // Why the label could not be written, until it has been.
  [[nodiscard]] const Result<>& writing() const { return writing_; }
  [[nodiscard]] bool up_to_date() const { return stored_ == Wanted(); }

  // Fails with kInvalid if another's folder has taken this one's place, with kNotFound if it has
  // gone from there in any other way, or with kSystem if the disk refuses. Otherwise it says
  // whether the label is still there, and sound.
  Task<Result<bool>> Check();

 private:
  Task<bool> Lacks(const char* path);
  Task<Result<std::optional<Label>>> Read();
  Task<Result<>> Admit(Format found);
  Task<Result<>> AdmitUnlabelled(std::optional<Duration> limit);
  [[nodiscard]] Result<> CheckHost(const Label& label) const;
  Task<Result<>> CheckWasOurs(catalog::ClusterId cluster);
  Task<bool> CopiesDiffer();
  Task<Result<>> FinishLastWrite();
  [[nodiscard]] Label Wanted() const;
  Task<Result<>> Write(Label label, log::Port& log);
  Task<Result<>> AskWhoseTheyAre(const std::vector<catalog::Database>& records);
  // Repeats `ask` until the catalog answers.
  template <class Ask>
  std::invoke_result_t<Ask&> Insist(Ask ask);

  io::Runtime& runtime_;
  io::Disk& disk_;
  catalog::Catalog& catalog_;
  const NodeName host_;
  const catalog::ClusterId cluster_;

  Promise<bool> held_up_;
  Promise<bool> accepted_;
  std::optional<Format> old_;  // The format that it was found at, if that no longer runs.
  bool proven_ = false;        // To be of this cluster.
  Format format_ = Format::kV1;
  std::optional<FolderId> id_;
  std::vector<FolderId> all_;
  std::uint64_t place_ = 0;
  std::optional<Label> stored_;
  Result<> writing_;
  Signal outdated_;
  Signal written_;
};

}  // namespace neap::host
