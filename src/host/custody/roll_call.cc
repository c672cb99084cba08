#include "host/custody/roll_call.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>

#include "base/rare.h"
#include "io/patience.h"
#include "purge/former_folders.h"

namespace neap::host {
namespace {

using catalog::Database;
using catalog::Folders;
using Ids = std::vector<FolderId>;

constexpr Duration kFirstPause = 100ms;
constexpr Duration kLongestPause = 2s;
constexpr std::size_t kUpdatesAtOnce = 32;

Ids Sorted(Ids ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

Ids Without(Ids ids, const Ids& others) {
  std::erase_if(ids, [&](FolderId id) { return std::ranges::count(others, id) > 0; });
  return ids;
}

}  // namespace

// The host itself answers for a folder that its other labels list: it counts as away.
Folders RollCall::Wanted() const {
  Ids used = volumes_.missing();
  for (const Volume& volume : volumes_.all()) {
    if (const std::optional<FolderId> id = volume.folder.id()) used.push_back(*id);
  }
  return {Sorted(std::move(used)), Sorted(volumes_.given_up()), noted_.came_empty};
}

Task<> RollCall::Call(Promise<bool> opened) {
  io::Patience patience(context_.runtime, kFirstPause, kLongestPause);
  // First, since the call takes a folder's id off the records when a copy of it has come back.
  while (!co_await historian_.NoteChanges()) co_await patience.Pause();
  volumes_.Settle();
  while (!co_await TryToCall(opened) || !co_await historian_.NoteChanges()) {
    co_await patience.Pause();
  }
  PassOnIds();
  context_.commons.roll_called = true;
  replicas_.ShareFolders();
}

void RollCall::PassOnIds() {
  for (replication::Context& context : replicas_.contexts()) {
    const std::optional<FolderId> id = volumes_.of(context).folder.id();
    if (!id || std::ranges::count(noted_.used, *id) == 0) continue;
    context.id = id;
    context.seat = catalog::HashOf({*id, volumes_.of(context).place});
  }
}

Task<Result<>> RollCall::TryToCall(Promise<bool> opened) {
  NEAP_CO_LET(std::optional<Folders> known,
              co_await catalog::ReadFolders(context_.catalog.consensus(), context_.self));
  noted_.came_empty = known && known->came_empty;
  noted_ = Wanted();
  const auto identified = [](const Volume& volume) { return volume.folder.id().has_value(); };
  if (known == noted_ && std::ranges::all_of(volumes_.all(), identified)) co_return {};
  co_await opened.Get();
  co_await AwaitIds();
  co_await directory_.WaitReady();
  co_return co_await Note(std::move(known), true);
}

// A folder has its id on disk, and then in the catalog, before it is given a replica.
Task<> RollCall::AwaitIds() {
  for (replication::Context& context : replicas_.contexts()) {
    Folder& folder = volumes_.of(context).folder;
    while (context.takes_replicas && !context.failure && !folder.id()) {
      co_await io::WaitAtMost(context_.runtime, kFirstPause, folder.written());
    }
  }
}

Task<> RollCall::Keep() {
  for (std::uint64_t listings = std::max<std::uint64_t>(directory_.listings(), 1);;) {
    co_await io::Sleep(context_.runtime, kLongestPause);
    co_await historian_.Store();
    const std::uint64_t now = directory_.listings();
    if (noted_ == Wanted() && now <= listings) continue;
    if (!co_await historian_.Note()) continue;
    const auto known = co_await catalog::ReadFolders(context_.catalog.consensus(), context_.self);
    if (known && co_await Note(*known, false)) listings = now;
    PassOnIds();
    replicas_.ShareFolders();
  }
}

Task<Result<>> RollCall::Note(std::optional<Folders> known, bool starting) {
  Folders next = Wanted();
  Folders before = known.value_or(Folders{});
  const auto has_record = [](const auto& entry) { return entry.second.has_record; };
  bool empty = false;
  if (starting) empty = std::ranges::none_of(co_await ListHeld(), has_record);
  next.came_empty = known ? known->came_empty : empty;
  if (!known && starting && directory_.Knows(context_.self)) {
    NEAP_CO_LET(const bool stale, co_await HasRunElsewhere(next.used));
    if (empty || stale) before.used = {catalog::kUnnamedFolder};
  }
  const Ids left = Without(Without(before.used, next.used), next.given_up);
  if (known != next && !co_await context_.incarnation.Confirm()) {
    co_return Fail(ErrorKind::kUnavailable, "a later start may have noted its own");
  }
  if (!left.empty() || !Without(next.given_up, before.given_up).empty() ||
      (known && starting && !Without(next.used, before.used).empty())) {
    NEAP_CO_TRY(co_await TellRecords(before, left));
  }
  if (known != next) {
    NEAP_CO_TRY(
        co_await catalog::ReplaceFolders(context_.catalog.consensus(), context_.self, known, next));
  }
  noted_ = std::move(next);
  co_return {};
}

Task<Result<bool>> RollCall::HasRunElsewhere(Ids used) {
  NEAP_CO_LET(const auto held, co_await context_.catalog.ListHeldBy(context_.self));
  co_return std::ranges::any_of(held, [&](const Database& record) {
    return purge::AnySuperseded(record, context_.self, used);
  });
}

// Every record, since a host that was removed is a holder of none.
Task<Result<>> RollCall::TellRecords(const Folders& known, const Ids& left) {
  NEAP_CO_LET(std::vector<Database> records, co_await context_.catalog.List());
  const Holdings held = co_await ListHeld();
  Ids strangers = Without(Wanted().used, known.used);
  std::erase_if(strangers, [&](FolderId id) {
    return std::ranges::any_of(records, [&](const Database& record) {
      return purge::EntryOf(record, {context_.self, id}) != nullptr;
    });
  });
  std::erase_if(records, [&](const Database& record) {
    Database amended = record;
    Amend(amended, held, left, strangers);
    return amended == record;
  });
  NEAP_CO_TRY(
      co_await ForEach(records.size(), kUpdatesAtOnce, [&](std::size_t i) -> Task<Result<>> {
        NEAP_CO_TRY(
            co_await context_.catalog.Update(records[i].id, [&](Database& record) -> Result<> {
              Amend(record, held, left, strangers);
              return {};
            }));
        co_return {};
      }));
  for (const FolderId id : records.empty() ? Ids() : left) {
    Rare<"host: it started without the folder that it had">();
    spdlog::warn(
        "this host no longer finds its data folder {0}. If that is a mistake, stop the host, mount "
        "or name the folder, and start it again. If the folder has been wiped or destroyed, say so "
        "with --give-up-folder {0}",
        ToString(id));
  }
  co_return {};
}

Task<RollCall::Holdings> RollCall::ListHeld() {
  const auto list = [](replication::Replicas& shard) {
    Holdings held;
    for (const auto& [id, replica] : shard.all()) {
      const Database& record = replica->record();
      held[id] = {
          replica->context().folder, record.version > 0,
          purge::EntryOf(record, {shard.context().self, catalog::kUnnamedFolder}) != nullptr};
    }
    return held;
  };
  Holdings all;
  for (Holdings& some : co_await replicas_.shards().AskAll(list)) all.merge(some);
  co_return all;
}

// `strangers` are the folders here that the catalog has never heard of.
void RollCall::Amend(Database& record, const Holdings& held, const Ids& left,
                     const Ids& strangers) const {
  const NodeName& self = context_.self;
  for (const FolderId id : volumes_.given_up()) purge::Unlist(record, {self, id});
  const auto replica = held.find(record.id);
  const std::optional<FolderId> home =
      replica == held.end() ? std::nullopt : volumes_.all()[replica->second.folder].folder.id();
  // One that has heard of the unnamed folder's leaving has only lost its own label.
  if (home && std::ranges::count(strangers, *home) > 0 && replica->second.has_record &&
      !replica->second.knows_unnamed_left) {
    purge::NoteIdentified(record, {self, *home});
  }
  purge::NoteLeft(record, self, left, context_.runtime.WallTime());
  // One that is back with nothing of the database has no replica to see to this.
  for (const replication::Context& context : replicas_.contexts()) {
    const std::optional<FolderId> id = volumes_.of(context).folder.id();
    if (id && id != home && !context.failure) purge::Unlist(record, {self, *id});
  }
}

}  // namespace neap::host
