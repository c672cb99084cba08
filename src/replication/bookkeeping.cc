// A replica's part in keeping its record true of its own disk: which folder it lies in, and how far
// that is purged. Nobody else can know that a disk has been replaced, or has gone back in time.
// Likewise only a primary can say what time a purge must reach.
#include <spdlog/spdlog.h>

#include "base/rare.h"
#include "io/patience.h"
#include "purge/former_folders.h"
#include "purge/grace.h"
#include "purge/holders.h"
#include "replication/relayed_swap.h"
#include "replication/replica.h"
#include "replication/timing.h"
#include "schedule/measures.h"

namespace neap::replication {
namespace {

// How far its disk is purged, if the record says much more. Were this host to go away again, its
// lateness would go by the record.
std::optional<Instant> Shortfall(const Store& store, const catalog::Database& record,
                                 const NodeName& self) {
  const auto holder = std::ranges::find(record.holders, self, &catalog::Holder::host);
  const std::optional<Instant> vouched = store.VouchedThrough();
  if (record.dropped || holder == record.holders.end() || !vouched) return std::nullopt;
  const Instant reached = std::max(store.setback().Discount(*vouched), purge::GraceFrom(record));
  if (reached >= holder->purged_through - schedule::Allowance(record.settings.interval))
    return std::nullopt;
  return reached;
}

}  // namespace

bool Replica::Superseded(const catalog::Database& record) const {
  return context_.id && purge::Superseded(record, {context_.self, *context_.id});
}

// Its host has acknowledged writes from another folder since. Two such could outvote a true copy.
void Replica::DisqualifyIfSuperseded(const catalog::Database& record) {
  if (store_.standing() == Standing::kUnsound || !Superseded(record)) return;
  Rare<"replication: a folder came back after it had been replaced">();
  spdlog::warn("{}: this host has run on another folder since, so this replica must catch up",
               record.name);
  store_.Disqualify();
}

Result<> Replica::CheckFolderIsNoted() {
  asked_to_take_part_ = true;
  if (record().removed.empty()) return {};
  catalog::Database next = record();
  purge::NoteSuperseded(next, context_.self, context_.id, context_.runtime.WallTime());
  if (next == record() && !Superseded(record())) return {};
  ReviewRecord();
  return Fail(ErrorKind::kUnavailable, "{} has yet to tell the catalog which folder it is on",
              context_.self);
}

std::optional<Instant> Replica::Uncounted() const {
  if (estranged_ || !context_.opened || Holds(record(), context_.self)) return std::nullopt;
  const std::optional<Instant> reached = store_.VouchedThrough();
  return reached ? std::optional(store_.setback().Discount(*reached)) : std::nullopt;
}

std::optional<catalog::Database> Replica::Correction() const {
  // This goes first, and alone, since it needs nothing of a disk that may have failed or be stuck.
  if (const std::optional<Instant> reached = Uncounted()) {
    catalog::Database next = record();
    purge::NoteFound(next, context_.self, *reached);
    return next;
  }
  if (primary_ && record().undated_purges > 0) {
    catalog::Database next = record();
    Instant& before = next.settings.purge_before;
    before = std::max(before, store_.history().time() + clock::kInstant);
    next.undated_purges = 0;
    if (Instant& wanted = next.archiving.erase_wanted; wanted == catalog::Archiving::kUndated)
      wanted = std::min(before, primary_->Now() + clock::kInstant);
    return next;
  }
  if (const auto wanted = primary_ ? primary_->clock().purge_wanted() : std::nullopt;
      wanted && *wanted > record().settings.purge_before) {
    catalog::Database next = record();
    next.settings.purge_before = *wanted;
    return next;
  }
  if (const auto reached = context_.opened && !estranged_
                               ? Shortfall(store_, record(), context_.self)
                               : std::nullopt) {
    catalog::Database next = record();
    purge::NoteFound(next, context_.self, *reached);
    return next;
  }
  if (context_.failure || estranged_ || record().removed.empty()) return std::nullopt;

  catalog::Database next = record();
  if (asked_to_take_part_) {
    purge::NoteSuperseded(next, context_.self, context_.id, context_.runtime.WallTime());
  }
  if (context_.id) {
    purge::NoteBackOnOriginal(next, context_.self, context_.seat);
    const purge::FormerFolder home{context_.self, *context_.id};
    if (!store_.PurgedThrough() || purge::WouldBeListedAgain(next, home)) purge::Unlist(next, home);
  }
  return next == record() ? std::nullopt : std::optional(std::move(next));
}

void Replica::ReviewRecord() {
  if (correcting_.empty() && Correction()) correcting_.Spawn(CorrectRecord());
}

Task<> Replica::CorrectRecord() {
  for (io::Patience patience(context_.runtime, kTick, 5s); Correction();) {
    const bool uncounted = Uncounted().has_value();
    // Until its host has rejoined, the controller would strike it off again and again.
    if (uncounted && !context_.directory.Find(context_.self)) {
      co_await io::Sleep(context_.runtime, kTick);
      continue;
    }
    // It must not forget in a crash what the record is about to stop saying.
    if (!uncounted && Superseded(record())) co_await store_.Synced();
    // An earlier start that still runs must not speak for the folder of a later one.
    const bool latest = co_await context_.incarnation.Confirm();
    if (uncounted && !Uncounted()) continue;
    std::optional<catalog::Database> next = Correction();
    if (next) {
      Rare<"replication: a replica corrected what its record said of its disk">();
      auto swap =
          latest ? context_.Swap(record(), *next) : SwapThroughPeer(context_, record(), *next);
      if (auto outcome = co_await swap) {
        Learn(*std::move(outcome));
        continue;
      }
    }
    co_await patience.Pause();
  }
}

}  // namespace neap::replication
