#include "host/custody/folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
#include "files/common.h"
#include "host/custody/old_folder.h"
#include "host/custody/vacancy.h"
#include "io/patience.h"

namespace neap::host {
namespace {

using catalog::Database;

constexpr Duration kCheckPause = 1s;

bool Lost(const Result<Label>& label) {
  return !label && label.error().kind == ErrorKind::kDamaged;
}

// A host stores a database's record only while it holds a replica.
Result<> CheckHolds(const std::vector<Database>& records, const NodeName& host) {
  const auto foreign = std::ranges::find_if(
      records, [&](const Database& record) { return !record.dropped && !Holds(record, host); });
  if (foreign == records.end()) return {};
  std::vector<NodeName> owners;
  for (const catalog::Holder& holder : foreign->holders) {
    const auto held = [&](const Database& other) {
      return other.dropped || Holds(other, holder.host);
    };
    if (std::ranges::all_of(records, held)) owners.push_back(holder.host);
  }
  return Fail(ErrorKind::kInvalid,
              "the data folder belongs to {}, not to {}, which never had its database '{}'. Give "
              "this host its own folder, or an empty one",
              owners.empty() ? "another host" : fmt::to_string(fmt::join(owners, " or ")), host,
              foreign->name);
}

}  // namespace

template <class Ask>
std::invoke_result_t<Ask&> Folder::Insist(Ask ask) {
  io::Patience patience(runtime_, 100ms, 2s);
  for (bool warned = false;; warned = true) {
    auto answer = co_await ask();
    const bool heard = answer || (answer.error().kind != ErrorKind::kUnavailable &&
                                  answer.error().kind != ErrorKind::kUnknown);
    if (heard) co_return answer;
    if (!warned) {
      held_up_.Set(true);
      spdlog::warn("waiting for the catalog to say whose the data folder is: {}",
                   answer.error().message);
    }
    co_await patience.Pause();
  }
}

Task<bool> Folder::Lacks(const char* path) {
  const auto file = co_await disk_.Open(path);
  co_return !file && file.error().kind == ErrorKind::kNotFound;
}

// An operator deletes the label to have the folder judged by its records. It keeps its id even so.
Task<Result<std::optional<Label>>> Folder::Read() {
  Result<Label> label = co_await ReadLabel(runtime_, disk_);
  if (!Lost(label)) co_return label;
  label = co_await ReadLabel(runtime_, disk_, kSpareLabelPath);
  if (label && co_await Lacks(kLabelPath)) {
    if (label->host != host_) co_return std::nullopt;
    label->cluster.reset();
  }
  if (!Lost(label)) co_return label;
  NEAP_CO_TRY(co_await CheckVacant(runtime_, disk_));
  co_return std::nullopt;
}

Task<Result<>> Folder::Open(std::optional<Duration> limit) {
  Task<Result<std::optional<Label>>> reading = Read();
  if (limit) reading = io::WithTimeout(runtime_, *limit, std::move(reading));
  NEAP_CO_LET(const std::optional<Label> label, co_await reading);
  if (!label) co_return co_await AdmitUnlabelled(limit);
  const Label& found = *label;
  if (found.cluster.value_or(cluster_) != cluster_) {
    NEAP_CO_TRY(co_await Insist([&] { return CheckWasOurs(*found.cluster); }));
  }
  NEAP_CO_TRY(CheckHost(found));
  NEAP_CO_TRY(co_await Admit(found.format));
  if (found.place == 0) NEAP_CO_TRY(co_await RefuseOldCatalog(runtime_, catalog_.consensus()));
  proven_ = found.cluster.has_value();
  stored_ = found;
  id_ = found.folder ? *found.folder : FolderId{runtime_.random().Next()};
  if (proven_) accepted_.Set(true);
  all_ = found.folders;
  place_ = found.place;
  runtime_.set_format(std::max(runtime_.format(), found.format));
  co_return {};
}

Task<Result<>> Folder::Admit(Format found) {
  if (found >= kOldestLiveFormat) co_return {};
  NEAP_CO_LET(const Format format,
              co_await Insist([&] { return AdmitOldFolder(catalog_.consensus(), found); }));
  old_ = found;
  Raise(format);
  co_return {};
}

// It is from version 0.1, has lost its label, or is new.
Task<Result<>> Folder::AdmitUnlabelled(std::optional<Duration> limit) {
  Task<Result<std::optional<Format>>> reading = ReadLogFormat(disk_);
  if (limit) reading = io::WithTimeout(runtime_, *limit, std::move(reading));
  NEAP_CO_LET(const std::optional<Format> found, co_await reading);
  if (found) co_return co_await Admit(*found);
  co_return co_await RefuseOldCatalog(runtime_, catalog_.consensus());
}

Task<Result<>> Folder::RaiseIfOld(log::Port& log) {
  if (!old_) co_return {};
  Rare<"host: it raised a folder from an old format">();
  co_return co_await Write(Wanted(), log);
}

Result<> Folder::CheckHost(const Label& label) const {
  if (label.host == host_) return {};
  return Fail(ErrorKind::kInvalid,
              "the data folder belongs to {}, not to {}. Give this host its own folder, or an "
              "empty one",
              label.host, host_);
}

Task<Result<>> Folder::CheckWasOurs(catalog::ClusterId cluster) {
  NEAP_CO_LET(const bool ours, co_await catalog_.HasHadId(cluster));
  if (ours) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "the data folder belongs to another cluster, {}; this one is {}. Give this host "
                 "its own folder, or an empty one",
                 ToString(cluster), ToString(cluster_));
}

Task<Result<>> Folder::Adopt(std::vector<Database> records) {
  if (!stored_) NEAP_CO_TRY(CheckHolds(records, host_));
  proven_ = proven_ || records.empty();
  if (!proven_) {
    Rare<"host: a folder without a label was adopted">();
    NEAP_CO_TRY(co_await Insist([&] { return AskWhoseTheyAre(records); }));
  }
  // Version 0.1 notes no backups, and may have run since a migration that found no catalog to bar
  // it from.
  if (old_ == Format::kV1 && !records.empty()) {
    const Instant latest = std::ranges::max(records, {}, &Database::created).created;
    NEAP_CO_TRY(co_await Insist([&] { return catalog_.MarkUpgraded(latest); }));
  }
  if (!id_) id_ = FolderId{runtime_.random().Next()};
  accepted_.Set(true);
  co_return {};
}

Task<> Folder::Accepted() { co_await accepted_.Get(); }

// Ids are random and the catalog forgets none, so knowing one is proof. Knowing none proves the
// opposite only if the catalog was never lost.
Task<Result<>> Folder::AskWhoseTheyAre(const std::vector<Database>& records) {
  NEAP_CO_LET(const std::vector<Database> held, co_await catalog_.ListHeldBy(host_));
  for (const Database& record : records) {
    const Result<Database> known = co_await catalog_.Get(record.id);
    proven_ = known.has_value();
    if (proven_) co_return {};
    if (known.error().kind != ErrorKind::kNotFound) co_return Failure(known.error());
  }
  // In this order, since a rebuild that ends meanwhile releases its names and then leaves its mark.
  NEAP_CO_LET(const auto reserved, co_await catalog_.ReservedNames());
  NEAP_CO_LET(const bool rebuilt, co_await catalog_.WasRebuilt());
  if (held.empty() || !reserved.empty() || rebuilt) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "the data folder belongs to another cluster: this one has never had its database "
                 "'{}', nor any other there. Give this host its own folder, or an empty one",
                 records.front().name);
}

Task<Result<bool>> Folder::Check() {
  NEAP_CO_TRY(co_await disk_.CheckInPlace());
  const std::optional<Label> expected = stored_;
  Result<Label> label = co_await ReadLabel(runtime_, disk_);
  if (Lost(label) && expected && expected->folders.size() > 1 && co_await Lacks(kLabelPath) &&
      co_await Lacks(kSpareLabelPath)) {
    co_return Fail(ErrorKind::kNotFound, "its label has vanished, as if it had been unmounted");
  }
  if (Lost(label)) co_return false;
  NEAP_CO_LET(const Label found, std::move(label));
  NEAP_CO_TRY(CheckHost(found));
  if (found.cluster.value_or(cluster_) != cluster_ && expected != found) {
    co_return Fail(ErrorKind::kInvalid, "the data folder now belongs to another cluster, {}",
                   ToString(*found.cluster));
  }
  if (expected && expected->folder && found.folder != expected->folder) {
    co_return Fail(ErrorKind::kNotFound,
                   "the files of another folder have been put in the data folder. Restart to use "
                   "what is there now");
  }
  co_return true;
}

// A read that fails shows nothing.
Task<bool> Folder::CopiesDiffer() {
  for (const char* path : {kLabelPath, kSpareLabelPath}) {
    const Result<Label> copy = co_await ReadLabel(runtime_, disk_, path);
    if (copy ? *copy != stored_ : Lost(copy)) co_return true;
  }
  co_return false;
}

void Folder::Raise(Format format) {
  format_ = std::max(format_, format);
  outdated_.NotifyAll();
}

void Folder::Enrol(std::vector<FolderId> all) {
  all_ = std::move(all);
  outdated_.NotifyAll();
}

void Folder::Settle(std::uint64_t place) {
  if (std::exchange(place_, place) != place) outdated_.NotifyAll();
}

Label Folder::Wanted() const {
  return {std::max(runtime_.format(), format_),
          proven_ ? std::optional(cluster_) : std::nullopt,
          host_,
          id_,
          all_,
          place_};
}

// The log keeps an earlier release away even if the labels are lost. Another
// folder may have raised the format further meanwhile.
Task<Result<>> Folder::Write(Label label, log::Port& log) {
  NEAP_CO_TRY(co_await WriteLabel(disk_, label));
  stored_ = label;
  written_.NotifyAll();
  NEAP_CO_TRY(co_await log.RaiseFormat(label.format));
  runtime_.set_format(std::max(runtime_.format(), label.format));
  co_return co_await WriteLabel(disk_, label, kSpareLabelPath);
}

// The last process may have been killed as it wrote a label, or before it synced the new name.
Task<Result<>> Folder::FinishLastWrite() {
  for (const char* path : {kLabelPath, kSpareLabelPath}) {
    NEAP_CO_TRY(
        co_await files::RemoveIfThere(disk_, fmt::format("{}{}", path, files::kPartSuffix)));
  }
  co_return co_await disk_.SyncFolder("");
}

Task<Error> Folder::Keep(log::Port& log) {
  for (bool due = !co_await FinishLastWrite();;) {
    const Result<bool> labelled = co_await Check();
    if (!labelled && labelled.error().kind != ErrorKind::kSystem) co_return labelled.error();
    due = due || stored_ != Wanted() || co_await CopiesDiffer();
    if (labelled && due) {
      writing_ = co_await Write(Wanted(), log);
      if (!writing_) spdlog::warn("cannot label the data folder: {}", writing_.error().message);
      due = !writing_;
    }
    if (due || stored_ == Wanted()) co_await io::WaitAtMost(runtime_, kCheckPause, outdated_);
  }
}

}  // namespace neap::host
