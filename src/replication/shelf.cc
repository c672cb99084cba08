#include "replication/shelf.h"

#include <spdlog/spdlog.h>

#include <set>

#include "log/bar.h"
#include "replication/replicas.h"
#include "replication/timing.h"

namespace neap::replication {
namespace {

constexpr Duration kSetAsidePause = 500ms;
// Each try at wiping reads all that is set aside, so one that fails rests for longer than it took.
constexpr int kRestPerTry = 10;

std::set<DbId> IdsOf(const std::vector<Replica*>& replicas) {
  std::set<DbId> ids;
  for (const Replica* replica : replicas) ids.insert(replica->store().id());
  return ids;
}

// How long ago an earlier start set the files aside. If this one did, it notes the date.
Task<Duration> TimeSetAside(const Context& folder) {
  io::Disk& disk = folder.files.errands().disk();
  const Instant now = folder.runtime.WallTime();
  if (const std::optional<Instant> date = co_await log::DateOfBar(disk); date && *date <= now)
    co_return now - *date;
  if (const Result<> put = co_await log::PutBar(disk, now); !put)
    spdlog::warn("cannot date the log that was set aside: {}", put.error().message);
  co_return Duration::zero();
}

}  // namespace

Shelf::Shelf(Replicas& replicas, Commons& commons, Storage storage, std::uint32_t number,
             std::uint64_t log_bytes)
    : replicas_(replicas),
      log_bytes_(log_bytes),
      context_(commons, storage, MakeLog(commons.services, storage), number) {
  commons.folders.push_back(&context_);
}

Shelf::~Shelf() {
  context_.files.OnDamage([](DbId, FileId) {});
}

log::Port& Shelf::MakeLog(const Services& services, const Storage& storage) {
  if (storage.on_shard) return port_;
  log::Owner& owner = hub_ ? static_cast<log::Owner&>(*hub_) : *this;
  return log_.emplace(services.runtime, storage.files.errands(), owner,
                      log::Log::Options{.max_bytes = log_bytes_});
}

template <class Work>
auto Shelf::AskShards(Work work) {
  return context_.commons.shards.AskAll(
      [work = std::move(work), folder = context_.folder](Replicas& shard) mutable {
        return work(shard.shelves_[folder]);
      });
}

Task<> Shelf::ConnectShards() {
  const Shards& shards = context_.commons.shards;
  hub_.emplace(shards.loop(shards.main()), *log_, [this](const Error& error) { OnFailure(error); });
  MakeLog(context_, context_);
  hub_->Connect(co_await AskShards([hub = &*hub_, main = &context_.files.errands()](Shelf& shelf) {
    NEAP_CHECK(shelf.context_.on_shard);
    const Shards& own = shelf.context_.commons.shards;
    io::Loop& loop = own.loop(own.own());
    shelf.port_.Connect(loop, *hub);
    shelf.context_.files.errands().Join(loop, *main);
    return log::Hub::Shard{&loop, &shelf.port_};
  }));
  std::ignore = context_.files.Adopt({}, shards.stretch());
}

Task<Result<>> Shelf::Read() {
  std::vector<Task<Result<>>> halves;
  halves.push_back(FindFiles());
  halves.push_back(log_->Open());
  co_return co_await AllSucceed(std::move(halves));
}

Task<> Shelf::Open() {
  if (hub_) hub_->Start();
  co_await AskShards([erasing = log_->Erasing()](Shelf& shelf) { shelf.OnOpened(erasing); });
  context_.opened = true;
  if (log_->set_aside().any()) scope_.Spawn(RemoveSetAsideOnceReplaced());
}

// Listing removes half-written files, so it is done once, before any shard writes.
Task<Result<>> Shelf::FindFiles() {
  NEAP_CO_LET(const std::vector<files::Listed> files, co_await context_.files.List());
  const Shards& shards = context_.commons.shards;
  std::vector<std::vector<files::Listed>> dealt(shards.count());
  for (const files::Listed& file : files) dealt[shards.Of(file.db)].push_back(file);
  for (std::uint32_t index = 0; index < shards.count(); ++index) {
    shards.Tell(index, [folder = context_.folder, own = std::move(dealt[index])](Replicas& shard) {
      Shelf& shelf = shard.shelves_[folder];
      shelf.found_files_ = shelf.context_.files.Adopt(own, shard.commons_.shards.stretch());
    });
  }
  co_return {};
}

void Shelf::OnOpened(const std::vector<DbId>& erasing) {
  for (const auto& [id, found] : found_files_) Claim(id);
  // Their writes are still in the log, and a database with no replica here would count as gone.
  for (const DbId id : erasing) {
    if (context_.commons.shards.Owns(id)) Claim(id);
  }
  for (Replica* replica : replicas_.AllIn(context_)) {
    replica->store().OnOpened(std::move(found_files_[replica->store().id()]));
  }
  found_files_.clear();
  context_.files.OnDamage([this](DbId db, FileId file) {
    if (Replica* replica = Find(db)) replica->store().holdings().OnDamage(file);
  });
  context_.opened = true;
  if (context_.log.set_aside().any()) found_ = IdsOf(replicas_.AllIn(context_));
}

// Those that a log which was set aside here may hold.
std::vector<Replica*> Shelf::Concerned() const {
  std::vector<Replica*> concerned = replicas_.AllIn(context_);
  for (const DbId id : context_.commons.unfound) {
    Replica* const elsewhere = Find(id) == nullptr ? replicas_.Find(id) : nullptr;
    if (elsewhere != nullptr) concerned.push_back(elsewhere);
  }
  return concerned;
}

Task<> Shelf::AwaitListing() {
  while (!replicas_.listed()) co_await io::Sleep(context_.runtime, kTick);
  listed_ = IdsOf(Concerned());
}

Shelf::Replacement Shelf::CheckReplacement() const {
  Replacement replacement;
  for (const Replica* replica : Concerned()) {
    const Store& store = replica->store();
    // All that the folder had of one that was not found may be in a segment that can't be read.
    if (found_.contains(store.id()) ? store.awaits_replacement()
                                    : store.member() && !store.sound()) {
      replacement.awaited |= listed_.contains(store.id());
      continue;
    }
    replacement.gone_on.insert(store.id());
    // Its old values may be there too. They stay no longer than they could in any segment.
    if (const Duration interval = replica->record().settings.interval; interval > 0s)
      replacement.keep_at_most = std::min(replacement.keep_at_most, interval / 4);
  }
  return replacement;
}

// Each replica has then caught up with a peer, been let lead by `db accept-loss`, or been erased.
// Until then the files may be its only copy, so they are only rid of those that have gone on.
Task<> Shelf::RemoveSetAsideOnceReplaced() {
  log::SetAside& set_aside = log_->set_aside();
  const Duration earlier = co_await TimeSetAside(context_);
  const Uptime since = context_.runtime.Now() - earlier;
  co_await AskShards([](Shelf& shelf) { return shelf.AwaitListing(); });
  Uptime next_ridding = since;
  while (set_aside.any()) {
    co_await io::Sleep(context_.runtime, kSetAsidePause);
    std::vector<Replacement> shards =
        co_await AskShards([](Shelf& shelf) { return shelf.CheckReplacement(); });
    if (context_.failure) co_return;
    bool awaited = false;
    bool overdue = false;
    std::set<DbId> gone_on;
    for (Replacement& shard : shards) {
      awaited |= shard.awaited;
      overdue |= context_.runtime.Now() - since > shard.keep_at_most;
      gone_on.merge(shard.gone_on);
    }
    if (!awaited || co_await set_aside.Vanished()) {
      if (const Result<> removed = co_await set_aside.Remove(); !removed) {
        spdlog::warn("cannot remove the log that was set aside yet: {}", removed.error().message);
      }
    } else if (overdue && context_.runtime.Now() >= next_ridding) {
      const Uptime began = context_.runtime.Now();
      if (const Result<> rid = co_await set_aside.RidOf(context_.runtime, gone_on); !rid) {
        spdlog::warn("cannot wipe the log that was set aside yet: {}", rid.error().message);
        next_ridding = context_.runtime.Now() + (context_.runtime.Now() - began) * kRestPerTry;
      }
    }
    if (hub_) hub_->Publish();
  }
}

// A log that was open would go on to store summaries of replicas that are no longer there.
void Shelf::Abandon() {
  MakeLog(context_, context_);
  if (hub_) hub_->Publish();
}

Replica* Shelf::Find(DbId db) const { return replicas_.FindIn(context_, db); }

Replica& Shelf::Claim(DbId db) { return replicas_.EnsureIn(context_, db); }

Result<> Shelf::Replay(DbId db, Bytes record) { return Claim(db).store().Replay(record); }

void Shelf::OnLost(std::optional<DbId> db) {
  if (db || context_.commons.shards.own() == 0)
    spdlog::error("part of this host's log is damaged; replicas will catch up from their peers");
  if (db) return Claim(*db).store().OnRecordsLost();
  for (Replica* replica : replicas_.AllIn(context_)) replica->store().OnRecordsLost();
}

Task<log::Summary> Shelf::Summarize(DbId db) { co_return Claim(db).store().Summarize(); }

std::uint64_t Shelf::UnflushedBytes(DbId db) const {
  const Replica* const replica = Find(db);
  return replica == nullptr ? 0 : replica->store().history().memory_bytes();
}

void Shelf::WantFlush(DbId db) {
  if (Replica* replica = Find(db)) replica->FlushSoon();
}

void Shelf::OnDurable(DbId db) {
  if (Replica* replica = Find(db)) replica->store().OnDurable();
}

void Shelf::OnFailure(const Error& error) { replicas_.GiveUp(context_, error); }

}  // namespace neap::replication
