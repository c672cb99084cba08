#include "host/folder.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare.h"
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

Task<Result<>> Folder::Open(std::optional<Duration> limit) {
  Task<Result<Label>> reading = ReadLabel(runtime_, disk_);
  if (limit) reading = io::WithTimeout(runtime_, *limit, std::move(reading));
  Result<Label> label = co_await reading;
  if (Lost(label)) co_return {};
  NEAP_CO_LET(const Label found, std::move(label));
  if (found.cluster.value_or(cluster_) != cluster_) {
    NEAP_CO_TRY(co_await Insist([&] { return CheckWasOurs(*found.cluster); }));
  }
  NEAP_CO_TRY(CheckHost(found));
  proven_ = found.cluster.has_value();
  if (proven_) accepted_.Set(true);
  stored_ = found;
  id_ = found.folder;
  all_ = found.folders;
  runtime_.set_format(std::max(runtime_.format(), found.format));
  co_return {};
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
  const std::optional<Label> expected = stored_;
  Result<Label> label = co_await ReadLabel(runtime_, disk_);
  if (Lost(label) && expected && expected->folders.size() > 1) {
    const auto file = co_await disk_.Open(kLabelPath);
    if (!file && file.error().kind == ErrorKind::kNotFound) {
      co_return Fail(ErrorKind::kNotFound, "its label has vanished, as if it had been unmounted");
    }
  }
  if (Lost(label)) co_return false;
  NEAP_CO_LET(const Label found, std::move(label));
  NEAP_CO_TRY(CheckHost(found));
  if (found.cluster.value_or(cluster_) == cluster_ || expected == found) co_return true;
  co_return Fail(ErrorKind::kInvalid, "the data folder now belongs to another cluster, {}",
                 ToString(*found.cluster));
}

void Folder::Raise(Format format) {
  format_ = std::max(format_, format);
  outdated_.NotifyAll();
}

void Folder::Enrol(FolderId id, std::vector<FolderId> all) {
  id_ = id;
  all_ = std::move(all);
  outdated_.NotifyAll();
}

Label Folder::Wanted() const {
  return {std::max(runtime_.format(), format_), proven_ ? std::optional(cluster_) : std::nullopt,
          host_, id_, all_};
}

Task<Result<>> Folder::Write(Label label) {
  NEAP_CO_TRY(co_await WriteLabel(disk_, label));
  runtime_.set_format(label.format);
  stored_ = std::move(label);
  co_return {};
}

Task<Error> Folder::Keep() {
  for (bool due = false;;) {
    const Result<bool> labelled = co_await Check();
    if (!labelled && labelled.error().kind != ErrorKind::kSystem) co_return labelled.error();
    due = due || !labelled.value_or(true) || stored_ != Wanted();
    if (labelled && due) {
      const Result<> written = co_await Write(Wanted());
      if (!written) spdlog::warn("cannot label the data folder: {}", written.error().message);
      due = !written;
    }
    if (due || stored_ == Wanted()) co_await io::WaitAtMost(runtime_, kCheckPause, outdated_);
  }
}

}  // namespace neap::host
