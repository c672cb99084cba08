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

log::Log& Shelf::MakeLog(const Services& services, const Storage& storage) {
  return log_.emplace(services.runtime, storage.files.errands(), static_cast<log::Owner&>(*this),
                      log::Log::Options{.max_bytes = log_bytes_});
}

Task<Result<>> Shelf::Open() {
  std::vector<Task<Result<>>> halves;
  halves.push_back(FindFiles());
  halves.push_back(log_->Open());
  NEAP_CO_TRY(co_await AllSucceed(std::move(halves)));
  for (const auto& [id, found] : found_files_) Claim(id);
  // Their writes are still in the log, and a database with no replica here would count as gone.
  for (const DbId id : log_->Erasing()) Claim(id);
  for (Replica* replica : replicas_.AllIn(context_)) {
    replica->store().OnOpened(std::move(found_files_[replica->store().id()]));
  }
  found_files_.clear();
  context_.files.OnDamage([this](DbId db, FileId file) {
    if (Replica* replica = Find(db)) replica->store().holdings().OnDamage(file);
  });
  context_.opened = true;
  if (log_->set_aside().any()) scope_.Spawn(RemoveSetAsideOnceReplaced());
  co_return {};
}

Task<Result<>> Shelf::FindFiles() {
  NEAP_CO_LET(found_files_, co_await context_.files.Open());
  co_return {};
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

// Each replica has then caught up with a peer, been let lead by `db accept-loss`, or been erased.
// Until then the files may be its only copy, so they are only rid of those that have gone on.
Task<> Shelf::RemoveSetAsideOnceReplaced() {
  log::SetAside& set_aside = log_->set_aside();
  const std::set<DbId> found = IdsOf(replicas_.AllIn(context_));
  const Duration earlier = co_await TimeSetAside(context_);
  const Uptime since = context_.runtime.Now() - earlier;
  while (!replicas_.listed()) co_await io::Sleep(context_.runtime, kTick);
  const std::set<DbId> listed = IdsOf(Concerned());
  Uptime next_ridding = since;
  while (set_aside.any()) {
    co_await io::Sleep(context_.runtime, kSetAsidePause);
    if (context_.failure) co_return;
    bool awaited = false;
    bool overdue = false;
    std::set<DbId> gone_on;
    for (const Replica* replica : Concerned()) {
      const Store& store = replica->store();
      // All that the folder had of one that was not found may be in a segment that can't be read.
      if (found.contains(store.id()) ? store.awaits_replacement()
                                     : store.member() && !store.sound()) {
        awaited |= listed.contains(store.id());
        continue;
      }
      gone_on.insert(store.id());
      // Its old values may be there too. They stay no longer than they could in any segment.
      const Duration interval = replica->record().settings.interval;
      overdue |= interval > 0s && context_.runtime.Now() - since > interval / 4;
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
  }
}

// A log that was open would go on to store summaries of replicas that are no longer there.
void Shelf::Abandon() { MakeLog(context_, context_); }

Replica* Shelf::Find(DbId db) const { return replicas_.FindIn(context_, db); }

Replica& Shelf::Claim(DbId db) { return replicas_.EnsureIn(context_, db); }

Result<> Shelf::Replay(DbId db, Bytes record) { return Claim(db).store().Replay(record); }

void Shelf::OnLost(std::optional<DbId> db) {
  spdlog::error("part of this host's log is damaged; replicas will catch up from their peers");
  if (db) return Claim(*db).store().OnRecordsLost();
  for (Replica* replica : replicas_.AllIn(context_)) replica->store().OnRecordsLost();
}

log::Summary Shelf::Summarize(DbId db) { return Claim(db).store().Summarize(); }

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
