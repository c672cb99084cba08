#include "feed/importer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/rare.h"
#include "feed/backlog.h"
#include "feed/source_link.h"
#include "feed/source_times.h"
#include "replication/hopeless.h"
#include "transfer/family_names.h"

namespace neap::feed {
namespace {

// The source's backlog fills while a new primary has yet to notice its duty.
constexpr Duration kLookPause = 50ms;
constexpr Duration kRetryPause = 500ms;
constexpr Duration kSearchPause = 2s;
constexpr Duration kSilenceLimit = 12s;  // Connecting again costs little.
// After this, the command that was relaying is taken to have been killed.
constexpr Duration kRelayPatience = 30s;
// And after this, the one that set a seal.
constexpr Duration kSealPatience = 2s;

}  // namespace

Importer::Importer(replication::Replicas& replicas, tenancy::Shares& shares, DbId id)
    : replicas_(replicas),
      context_(replicas.context()),
      shares_(shares),
      id_(id),
      relay_due_(context_.runtime.Now() + kRelayPatience) {
  scope_.Spawn(Run());
  scope_.Spawn(PublishTrouble());
}

const catalog::LiveImport* Importer::wish() const {
  const replication::Replica* const replica = replicas_.Find(id_);
  if (replica == nullptr || replica->record().dropped) return nullptr;
  const std::optional<catalog::LiveImport>& wish = replica->record().live_import;
  return wish ? &*wish : nullptr;
}

bool Importer::active() const {
  return wish() != nullptr && !wish()->stopped && !stop_ && replicas_.PrimaryOf(id_) != nullptr;
}

void Importer::Stop(std::string why) {
  if (stop_ || wish() == nullptr) return;
  spdlog::warn("the import into {} has stopped: {}", replicas_.Find(id_)->record().name, why);
  stop_ = std::move(why);
}

Standing Importer::StandingAt(Position position) const {
  if (wish() != nullptr && wish()->stopped) return {std::move(position), wish()->trouble, true};
  return {std::move(position), stop_.value_or(trouble_.value_or("")), stop_.has_value()};
}

Task<Result<Position>> Importer::Transact(Step step) {
  const Failure moved = Fail(ErrorKind::kUnavailable, "its primary is changing");
  replication::Primary* const primary = replicas_.PrimaryOf(id_);
  if (primary == nullptr || wish() == nullptr) co_return moved;
  tenancy::Tab tab(shares_.Of(replicas_.Find(id_)->record().name, id_));
  Replayed state;
  Position before;
  const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
    state = {};
    const FamilyIndex hidden = transaction.hidden_family();
    NEAP_CO_LET(const auto stored, co_await transaction.Get(hidden, transfer::kPositionKey));
    if (stored) {
      NEAP_CO_LET(state.position, Decode<Position>(stored->bytes));
    } else {
      state.obstacle = "the database has lost its record of how far it had got";
    }
    before = state.position;
    if (step) NEAP_CO_TRY(co_await step(transaction, state));
    if (state.position != before)
      transaction.Put(hidden, transfer::kPositionKey, Encode(state.position), std::nullopt);
    co_return {};
  };
  const bool writes = step != nullptr;
  const Result<replication::Served> served =
      co_await primary->Serve({.writes = writes, .grows = writes, .meter = &tab}, body);
  if (!served) {
    const Error error = replication::FinalIfHopeless(served.error(), tab);
    if (error.kind == served.error().kind) co_return Failure(error);
    if (state.position.offset > before.offset) {
      cut_at_ = state.position.offset;
      co_return Failure(served.error());
    }
    Stop(fmt::format("the source ran a command that is past a limit here: {}", error.message));
    co_return before;
  }
  if (*served != replication::Served::kDone) co_return moved;
  if (!state.position.sealed) sealed_since_.reset();
  if (state.position.sealed && !sealed_since_) sealed_since_ = context_.runtime.Now();
  if (!state.obstacle.empty()) Stop(state.obstacle);
  if (state.wanted_families > 0) NEAP_CO_TRY(co_await AddFamilies(state.wanted_families));
  co_return state.position;
}

Task<Result<Position>> Importer::Apply(Piece piece) {
  if (const auto cut = std::exchange(cut_at_, std::nullopt); cut && *cut > piece.offset)
    piece.commands = piece.commands.Share(piece.commands.view().substr(0, *cut - piece.offset));
  co_return co_await Transact([&piece](engine::Transaction& transaction, Replayed& state) {
    return Replay(transaction, piece, state);
  });
}

Task<Result<>> Importer::AddFamilies(std::size_t count) {
  if (count > transfer::kMostFamilies) {
    Stop(fmt::format("the source wrote to its database {}, and the last one here is {}", count - 1,
                     transfer::kMostFamilies - 1));
    co_return {};
  }
  Rare<"feed: the source's commands need another family">();
  NEAP_CO_TRY(co_await context_.catalog.Update(id_, [count](catalog::Database& record) {
    std::vector<std::string>& families = record.settings.families;
    const std::size_t before = families.size();
    transfer::AddFamiliesUpTo(families, count);
    record.settings.added_families += families.size() - before;
    return Result<>();
  }));
  co_await io::Sleep(context_.runtime, kLookPause);
  co_return {};
}

Task<> Importer::Run() {
  for (;; co_await io::Sleep(context_.runtime, kLookPause)) {
    if (!active()) {
      trouble_.reset();
      relay_due_ = context_.runtime.Now() + kRelayPatience;
    } else if (const Result<> followed = co_await Follow(); !followed && active()) {
      trouble_ = followed.error().message;
      co_await io::Sleep(context_.runtime, kRetryPause);
    }
  }
}

Task<Result<>> Importer::Reopen() {
  if (!sealed_since_ || context_.runtime.Now() - *sealed_since_ < kSealPatience) co_return {};
  reopening_ = true;
  const absl::Cleanup done = [this] { reopening_ = false; };
  NEAP_CO_LET(const catalog::Database record, co_await context_.catalog.Get(id_));
  if (!record.live_import) co_return {};
  // From here on, no command can end the import by that seal.
  NEAP_CO_LET(const auto raised, co_await context_.catalog.Swap(record, record));
  if (!raised.applied) co_return {};
  Rare<"feed: a seal lapsed">();
  const auto lift = [](engine::Transaction& transaction, Replayed& state) -> Task<Result<>> {
    transaction.NoteStep(/*grows=*/false);
    state.position.sealed = false;
    co_return {};
  };
  NEAP_CO_TRY(co_await Transact(lift));
  co_return {};
}

Task<Result<>> Importer::Follow() {
  const catalog::SourceServer server = wish()->source;
  const Result<Position> stored = co_await Transact(nullptr);
  if (!stored) relay_due_ = context_.runtime.Now() + kRelayPatience;
  NEAP_CO_LET(const Position from, stored);
  if (from.sealed) co_return co_await Reopen();
  if (stop_ || (!from.direct && context_.runtime.Now() < relay_due_)) co_return {};

  SourceLink link(context_.runtime, context_.network, server);
  NEAP_CO_TRY(co_await link.LogIn());
  NEAP_CO_LET(const SourceInfo info, co_await link.Describe());
  NEAP_CO_LET(const std::optional<std::string> history, co_await link.Resume(from));
  if (!history) {
    // A relay or another primary may have got further meanwhile.
    NEAP_CO_LET(const Position now, co_await Transact(nullptr));
    if (now != from) co_return {};
    Stop(info.history == from.history
             ? "the source no longer has the commands that come next: its repl-backlog-size is too "
               "small for the time that it was out of touch"
             : "the source has restarted or been replaced, and can't go on from where it was");
    co_return {};
  }
  // A source that has failed over goes on under a new name, from exactly that offset.
  const auto attach = [&](engine::Transaction& transaction, Replayed& state) -> Task<Result<>> {
    transaction.NoteStep(/*grows=*/false);
    if (state.position == from) state.position.history = *history;
    if (state.position.history == *history) state.position.direct = true;
    co_return {};
  };
  NEAP_CO_LET(const Position attached, co_await Transact(attach));
  if (attached.history != *history) co_return {};
  co_return co_await Pump(link, {*history, from.offset}, info.before_redis_7);
}

Task<Result<>> Importer::Pump(SourceLink& link, Position from, bool before_redis_7) {
  link.KeepAlive();
  trouble_.emplace();
  std::optional<SourceTimes> times;
  if (before_redis_7 && active()) times.emplace(context_.runtime, context_.network, wish()->source);
  for (Backlog backlog(from.offset); active() && !sealed_since_;) {
    const Result<std::string_view> whole = backlog.Whole();
    if (!whole) {
      Stop(whole.error().message);
    } else if (whole->empty()) {
      NEAP_CO_LET(const std::string more, co_await link.Read(kSilenceLimit));
      backlog.Append(more);
    } else {
      Piece piece{from.history, backlog.offset(), Bytes(nullptr, *whole), before_redis_7};
      if (times) piece.ages = times->AgesOf(piece.offset, whole->size());
      const Result<Position> reached = co_await Apply(std::move(piece));
      trouble_ = reached ? "" : reached.error().message;
      // The source holds far more for a replica that stays connected than for one that comes back.
      if (!reached) {
        co_await io::Sleep(context_.runtime, kLookPause);
        continue;
      }
      if (reached->history != from.history || reached->offset < backlog.offset()) break;
      backlog.DropThrough(reached->offset);
    }
  }
  co_return {};
}

Task<> Importer::PublishTrouble() {
  for (;; co_await io::Sleep(context_.runtime, kRetryPause)) {
    if (wish() == nullptr || wish()->stopped) continue;
    if (!stop_ && (!active() || !trouble_ || *trouble_ == wish()->trouble)) continue;
    const Standing standing = StandingAt({});
    std::ignore = co_await context_.catalog.Update(id_, [&standing](catalog::Database& record) {
      if (record.live_import && !record.live_import->stopped) {
        record.live_import->trouble = standing.trouble;
        record.live_import->stopped = standing.stopped;
      }
      return Result<>();
    });
  }
}

Task<Result<Standing>> Importer::Answer(Relay request) {
  NEAP_CO_LET(Position position, co_await Apply(std::move(request.piece)));
  relay_due_ = context_.runtime.Now() + (request.take_over ? 0s : kRelayPatience);
  co_return StandingAt(std::move(position));
}

Task<Result<Standing>> Importer::Answer(Inquire request) {
  if (request.take_over) relay_due_ = context_.runtime.Now();
  NEAP_CO_LET(Position position, co_await Transact(nullptr));
  co_return StandingAt(std::move(position));
}

Task<Result<Standing>> Importer::Answer(Seal request) {
  // Its sender may have read the record after its version was raised.
  if (reopening_) co_return Fail(ErrorKind::kUnavailable, "it is taking up the import again");
  const auto seal = [&](engine::Transaction& transaction, Replayed& state) -> Task<Result<>> {
    transaction.NoteStep(/*grows=*/false);
    if (!request.changes || request.changes == state.position.changes) state.position.sealed = true;
    co_return {};
  };
  NEAP_CO_LET(Position position, co_await Transact(seal));
  co_return StandingAt(std::move(position));
}

std::shared_ptr<Importer> Importers::Of(DbId id) {
  const replication::Replica* const replica = replicas_.Find(id);
  if (replica == nullptr || !replica->record().live_import || replica->record().dropped)
    return nullptr;
  std::shared_ptr<Importer>& importer = all_[id];
  if (!importer) importer = std::make_shared<Importer>(replicas_, shares_, id);
  return importer;
}

template <class Message>
Task<Result<Standing>> Importers::Answer(Message request) {
  const std::shared_ptr<Importer> importer = Of(request.id);
  if (!importer) co_return Fail(ErrorKind::kUnavailable, "it knows of no such import");
  co_return co_await importer->Answer(std::move(request));
}

void Importers::Start(rpc::Handlers& handlers) {
  const auto answer = [this](rpc::Channel&, auto request) { return Answer(std::move(request)); };
  handlers.On<Relay>(answer);
  handlers.On<Inquire>(answer);
  handlers.On<Seal>(answer);
  scope_.Spawn(Run());
}

Task<> Importers::Run() {
  for (;; co_await io::Sleep(replicas_.context().runtime, kSearchPause)) {
    std::erase_if(all_, [](const auto& entry) { return entry.second->wish() == nullptr; });
    for (const auto& [id, replica] : replicas_.all()) {
      if (replica->record().live_import) Of(id);
    }
  }
}

}  // namespace neap::feed
