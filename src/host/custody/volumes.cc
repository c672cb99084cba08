#include "host/custody/volumes.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/rare.h"
#include "catalog/folder_history.h"

namespace neap::host {
namespace {

using replication::Context;
using replication::Replicas;

// One disk that does not answer must not keep the others' replicas from starting.
constexpr Duration kLabelLimit = 10s;
constexpr Duration kEnrolPause = 100ms;

bool Lists(const Label& label, std::optional<FolderId> id) {
  return id && std::ranges::count(label.folders, *id) > 0;
}

// If not, it may be the bare mount point of one that is missing.
bool Enrolled(const std::deque<Volume>& volumes, const Volume& volume) {
  return std::ranges::any_of(volumes, [&](const Volume& lister) {
    return lister.folder.stored() && Lists(*lister.folder.stored(), volume.folder.id());
  });
}

struct Double {
  DbId id{};
  std::uint32_t spare_folder = 0;
  std::uint32_t chosen_folder = 0;
};

std::vector<Double> ListDoubles(Replicas& shard) {
  std::vector<Double> doubles;
  for (const auto& [key, replica] : shard.doubles())
    doubles.push_back({key.first, key.second, shard.Find(key.first)->context().folder});
  return doubles;
}

Task<std::vector<catalog::Database>> StoredRecords(Replicas& replicas, std::uint32_t folder) {
  const auto list = [folder](Replicas& shard) {
    std::vector<catalog::Database> records;
    for (const auto& [id, replica] : shard.In(shard.contexts()[folder])) {
      if (replica->record().version > 0) records.push_back(replica->record());
    }
    return records;
  };
  std::vector<catalog::Database> all;
  for (std::vector<catalog::Database>& some : co_await replicas.shards().AskAll(list))
    std::ranges::move(some, std::back_inserter(all));
  co_return all;
}

}  // namespace

Volume::Volume(const DataFolder& given, const Parts& parts, Promise<bool> held_up)
    : disk(given.disk),
      path(given.path),
      place(given.place),
      folder(parts.runtime, disk, parts.catalog, parts.host, parts.cluster, std::move(held_up)) {}

Volumes::Volumes(const std::vector<DataFolder>& folders, const Volume::Parts& parts,
                 std::vector<FolderId> given_up)
    : runtime_(parts.runtime), given_up_(std::move(given_up)) {
  for (const DataFolder& folder : folders) volumes_.emplace_back(folder, parts, held_up_);
}

std::vector<catalog::Seat> Volumes::labelled_seats() const {
  std::vector<catalog::Seat> seats;
  for (const Volume& volume : volumes_) {
    const std::optional<Label>& label = volume.folder.stored();
    if (label && label->folder) seats.push_back({*label->folder, label->place});
  }
  return seats;
}

Task<Result<>> Volumes::Open(Replicas& replicas) {
  std::vector<Task<Result<>>> readings;
  readings.reserve(volumes_.size());
  for (Volume& volume : volumes_) {
    readings.push_back(volume.folder.Open(several() ? std::optional(kLabelLimit) : std::nullopt));
  }
  const std::vector<Result<>> read = co_await WhenAll(std::move(readings));
  for (Context& context : replicas.contexts()) {
    const Result<>& outcome = read[context.folder];
    if (outcome) continue;
    if (!several()) co_return outcome;
    if (!replication::IsDisksFault(outcome.error())) {
      co_return Fail(outcome.error().kind, "{}: {}", context.path, outcome.error().message);
    }
    replicas.GiveUp(context, outcome.error());
  }
  NEAP_CO_TRY(CallRoll());
  if (co_await MayBeUnlisted(replicas)) {
    co_return Fail(
        ErrorKind::kSystem,
        "each data folder either can't be read or has no label, so none can be shown to be this "
        "host's. Mend those that fail or, if they are gone for good, leave them out of `dir`");
  }
  for (Context& context : replicas.contexts()) {
    if (missing_.empty() || Enrolled(volumes_, of(context))) continue;
    Rare<"host: a data folder was missing">();
    of(context).stranger = !context.failure;
    replicas.GiveUp(context,
                    {ErrorKind::kSystem, "it is not the folder that this host had before"});
  }
  co_return {};
}

// Whether the only labels are in folders that can't be read. Those list the host's folders, and
// would disown a new one at the next start, with all that it had confirmed meanwhile.
Task<bool> Volumes::MayBeUnlisted(Replicas& replicas) {
  const auto labelled = [](const Volume& volume) { return volume.folder.stored().has_value(); };
  const auto away = [](const Context& context) { return context.failure.has_value(); };
  if (std::ranges::any_of(volumes_, labelled) || std::ranges::none_of(replicas.contexts(), away))
    co_return false;
  const Context& any = replicas.context();
  const auto known = co_await catalog::ReadFolders(any.catalog.consensus(), any.self);
  // A host that the catalog does not know may be new, or the catalog may have been lost.
  if (!known || !known->has_value()) co_return true;
  const auto kept = [this](FolderId id) { return std::ranges::count(given_up_, id) == 0; };
  co_return std::ranges::count_if((*known)->used, kept) > 1;
}

Result<> Volumes::CallRoll() {
  std::set<FolderId> listed;
  std::map<FolderId, std::string> found;
  for (const Volume& volume : volumes_) {
    const std::optional<FolderId> id = volume.folder.id();
    if (!id) continue;
    // An original goes by another name once its host has run on a copy of it.
    for (const FolderId name : {*id, FolderId{catalog::HashOf({*id, volume.place})}}) {
      if (std::ranges::count(given_up_, name) == 0) continue;
      return Fail(ErrorKind::kInvalid,
                  "{} is folder {}, which was given up. If that is the wrong id, take it out of "
                  "--give-up-folder. If not, what it has is out of date: empty it",
                  volume.path, ToString(name));
    }
    if (const auto [first, is_new] = found.try_emplace(*id, volume.path); !is_new) {
      return Fail(ErrorKind::kInvalid, "one of {} and {} is a copy of the other", first->second,
                  volume.path);
    }
    const std::vector<FolderId>& folders = volume.folder.stored()->folders;
    listed.insert(folders.begin(), folders.end());
  }
  std::ranges::copy_if(listed, std::back_inserter(missing_), [&](FolderId id) {
    return !found.contains(id) && std::ranges::count(given_up_, id) == 0;
  });
  const auto enrolled = [this](const Volume& volume) { return Enrolled(volumes_, volume); };
  if (missing_.empty() || !std::ranges::all_of(volumes_, enrolled)) return {};
  return Fail(ErrorKind::kInvalid,
              "this host has another data folder, {0}. Name it with --dir, even if its disk has "
              "failed. If that has been wiped or destroyed, say so with --give-up-folder {0}",
              ToString(missing_.front()));
}

// A folder that has gone back in time lists some of what the others do. If each lists one that the
// other does not, one of them was given up, and its disk may be about to be wiped.
Task<Result<>> Volumes::CheckDoubles(Replicas& replicas) {
  const auto lists_more = [](const Volume& one, const Volume& other) {
    const std::optional<Label>& its = one.folder.stored();
    const std::optional<Label>& theirs = other.folder.stored();
    return its && theirs && its->folders.size() > 1 &&
           std::ranges::any_of(its->folders, [&](FolderId id) { return !Lists(*theirs, id); });
  };
  for (const std::vector<Double>& doubles : co_await replicas.shards().AskAll(ListDoubles)) {
    for (const auto& [id, spare, chosen] : doubles) {
      const Volume& one = volumes_[spare];
      const Volume& other = volumes_[chosen];
      if (!lists_more(one, other) || !lists_more(other, one)) continue;
      co_return Fail(
          ErrorKind::kInvalid,
          "{} and {} both have database {:016x}, and one of them was given up, so it is an old "
          "copy. Start this host without it",
          one.path, other.path, static_cast<std::uint64_t>(id));
    }
  }
  co_return {};
}

Task<Result<>> Volumes::Adopt(Replicas& replicas) {
  NEAP_CO_TRY(co_await CheckDoubles(replicas));
  bool any_takes = false;
  for (Context& context : replicas.contexts()) {
    std::vector<catalog::Database> records = co_await StoredRecords(replicas, context.folder);
    const Folder& folder = of(context).folder;
    const auto knows_it = [&](const Volume& other) {
      return !other.folder.id() || Lists(*other.folder.stored(), folder.id());
    };
    context.takes_replicas =
        !records.empty() || (folder.id() && std::ranges::all_of(volumes_, knows_it));
    any_takes = any_takes || context.takes_replicas;
    NEAP_CO_TRY(co_await of(context).folder.Adopt(std::move(records)));
  }
  if (!any_takes) replicas.context().takes_replicas = true;
  // If a disk refuses, Keep tries again. The log that was opened already keeps old programs away.
  for (Context& context : replicas.contexts()) {
    if (context.failure) continue;
    std::ignore =
        co_await io::WithTimeout(runtime_, kLabelLimit, of(context).folder.RaiseIfOld(context.log));
  }
  co_return {};
}

Task<> Volumes::Accepted() {
  for (Volume& volume : volumes_) co_await volume.folder.Accepted();
}

void Volumes::Raise(Format format) {
  for (Volume& volume : volumes_) volume.folder.Raise(format);
}

void Volumes::Settle() {
  for (Volume& volume : volumes_) volume.folder.Settle(volume.place);
}

Task<Error> Volumes::Keep(Replicas& replicas) {
  Scope chores;
  for (Context& context : replicas.contexts()) {
    if (!context.failure) chores.Spawn(KeepOne(replicas, context));
  }
  // It would take the place of one that is away in the others' lists.
  const auto away = [](const Context& context) { return context.failure.has_value(); };
  const std::optional<Label>& first = volumes_.front().folder.stored();
  if ((several() || (first && !first->folders.empty())) &&
      std::ranges::none_of(replicas.contexts(), away)) {
    chores.Spawn(Enrol(replicas));
  }
  co_return co_await usurped_.Get();
}

Task<> Volumes::KeepOne(Replicas& replicas, Context& context) {
  const Error error = co_await of(context).folder.Keep(context.log);
  error.kind == ErrorKind::kNotFound ? replicas.GiveUp(context, error) : usurped_.Set(error);
}

// A folder has its id before any lists it, and is in every list before it has a replica.
Task<> Volumes::Enrol(Replicas& replicas) {
  co_await AwaitLabels();
  std::vector<FolderId> ids;
  ids.reserve(volumes_.size());
  for (const Volume& volume : volumes_) ids.push_back(*volume.folder.id());
  for (Volume& volume : volumes_) volume.folder.Enrol(ids);
  co_await AwaitLabels();
  // One whose id the catalog lacks could leave without any purge naming it.
  for (Context& context : replicas.contexts()) {
    while (!context.id) co_await io::Sleep(runtime_, kEnrolPause);
    context.takes_replicas = true;
    replicas.ShareFolders();
  }
}

Task<> Volumes::AwaitLabels() {
  const auto stored = [](const Volume& volume) { return volume.folder.up_to_date(); };
  while (!std::ranges::all_of(volumes_, stored)) co_await io::Sleep(runtime_, kEnrolPause);
}

}  // namespace neap::host
