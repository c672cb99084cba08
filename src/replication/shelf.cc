#include "replication/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replication/replicas.h"

namespace neap::replication {
namespace {

constexpr Duration kSetAsidePause = 500ms;

}  // namespace

Shelf::Shelf(Replicas& replicas, Commons& commons, Storage storage, std::uint32_t number,
             std::uint64_t log_bytes)
    : replicas_(replicas),
      log_bytes_(log_bytes),
      context_(commons, storage, MakeLog(commons.services, storage), number) {}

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

// Each replica has then caught up with a peer, been let lead by `db accept-loss`, or been erased.
Task<> Shelf::RemoveSetAsideOnceReplaced() {
  log::SetAside& set_aside = log_->set_aside();
  const auto awaits = [](const Replica* replica) { return replica->store().awaits_replacement(); };
  while (set_aside.any()) {
    co_await io::Sleep(context_.runtime, kSetAsidePause);
    if (context_.failure) co_return;
    const bool needed =
        !replicas_.listed() || std::ranges::any_of(replicas_.AllIn(context_), awaits);
    if (needed && !co_await set_aside.Vanished()) continue;
    if (const Result<> removed = co_await set_aside.Remove(); !removed) {
      spdlog::warn("cannot remove the log that was set aside yet: {}", removed.error().message);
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
