#include "host/copies/splits.h"

#include <algorithm>

#include "base/rare.h"
#include "catalog/partitions.h"
#include "catalog/splits.h"
#include "control/messages.h"
#include "engine/cessions.h"
#include "host/copies/image_clock.h"
#include "host/copies/images.h"
#include "replication/timing.h"

namespace neap::host {
namespace {

using catalog::Database;
using replication::Parent;
using replication::Replica;

constexpr Duration kLook = 5ms;
// A preparation that takes longer goes on, and is asked about again.
constexpr Duration kPrepareLimit = 1s;
constexpr Duration kStayPrepared = 1min;
constexpr Duration kCedeLimit = 1min;
constexpr double kCopyBytesPerSecond = 128 * kMiB;

// For a folder that takes no links, or that is not the parent's.
Task<Result<files::FileRef>> CopyLocally(const Parent& parent, FileInfo file,
                                         files::FileStore& into, DbId child, Instant floor) {
  Rare<"host: a child copied a file that it could not link">();
  const files::ErrandRef errand = into.errands().Begin(
      {.purpose = files::Purpose::kCopy,
       .within = Scale(1s, static_cast<double>(file.size_bytes) / kCopyBytesPerSecond),
       .write_bytes = file.size_bytes,
       .db = child,
       .priority = files::Priority::kCopy});
  NEAP_CO_TRY(co_await errand->Reserve());
  const auto read = [&parent](files::ReadChunk request, Duration) { return parent.Read(request); };
  const files::Supply supply{parent.id(), {"its parent"}, read};
  co_return co_await into.FetchFrom(child, file, supply, floor, errand);
}

// A silent channel hides that its host has restarted.
Task<Result<CededImage>> WhileItAnswers(io::Runtime& runtime, rpc::Channel& channel) {
  for (;;) {
    co_await io::Sleep(runtime, replication::kSilence / 2);
    NEAP_CO_TRY(co_await channel.Call(control::Ping{}, replication::kSilence));
  }
}

Task<Result<CededImage>> AskToCede(io::Runtime& runtime, rpc::Channel& channel, CedeSlots request) {
  if (runtime.format() >= Format::kV7)
    co_return co_await channel.Call(CedeWithLines{request}, kCedeLimit);
  NEAP_CO_LET(Image image, co_await channel.Call(request, kCedeLimit));
  co_return CededImage{std::move(image)};
}

Task<Result<Image>> ImageAlone(Task<Result<CededImage>> ceding) {
  NEAP_CO_LET(CededImage ceded, co_await std::move(ceding));
  co_return std::move(ceded.image);
}

KeptSlots SlotsAtEnd(const replication::History& history) {
  KeptSlots kept{history.manifest().slots, history.manifest().cession};
  for (LogIndex index = history.committed() + 1; index <= history.last().index; ++index) {
    if (!history.at(index).is_edit) continue;
    const engine::Edit edit = EditOf(history.at(index));
    if (edit.slots) kept.own = edit.slots;
    if (edit.cession || edit.shared_through) kept.cession = edit.cession;
  }
  return kept;
}

}  // namespace

void Splits::Serve(rpc::Handlers& handlers) {
  handlers.On<PrepareChild>(
      [this](rpc::Channel&, PrepareChild request) { return Prepare(request.child); });
  handlers.On<CedeSlots>([this](rpc::Channel& channel, CedeSlots request) {
    return ImageAlone(Cede(channel, std::move(request)));
  });
  handlers.On<CedeWithLines>([this](rpc::Channel& channel, CedeWithLines message) {
    return Cede(channel, std::move(message.request));
  });
  handlers.On<DescribeSlots>(
      [this](rpc::Channel&, DescribeSlots request) -> Task<Result<KeptSlots>> {
        NEAP_CO_TRY(replicas_.Require(request.id));
        co_return SlotsAtEnd(replicas_.Find(request.id)->store().history());
      });
}

Task<Result<replication::Seed>> Splits::Seed(Database child) {
  NEAP_CO_TRY(co_await PrepareMembers(child));
  // The child can't begin without the catalog, so this shows too that it is worth trying.
  NEAP_CO_LET(const Database parent,
              co_await context_.catalog.Get(ParentOf(child).value_or(child.id)));
  if (!context_.commons.wound_back.empty() || context_.catalog.consensus().frozen())
    co_return Fail(ErrorKind::kUnavailable, "it is waiting for the catalog to be rebuilt");
  const catalog::Node* const primary = context_.directory.Find(parent.config.primary);
  if (primary == nullptr || parent.dropped)
    co_return Fail(ErrorKind::kUnavailable, "its parent, {}, is not serving", parent.name);

  io::Runtime& runtime = context_.runtime;
  const auto channel =
      rpc::Channel::Dial(runtime, context_.network, {primary->peer, primary->name}, nullptr);
  NEAP_CO_TRY(co_await channel->Greeted(2 * replication::kSilence));
  const CedeSlots request{parent.id, {child.id, child.settings.first_slots.value_or(SlotSet{})}};
  NEAP_CO_LET(CededImage ceded, co_await WhenEither(AskToCede(runtime, *channel, request),
                                                    WhileItAnswers(runtime, *channel)));
  Image& image = ceded.image;
  NEAP_CO_TRY(engine::CheckManifest(image.manifest, SIZE_MAX, replication::kMaxIndex));
  if (!Satisfies(image.manifest.cession, request.cession))
    co_return Fail(ErrorKind::kInvalid, "its parent gave an image that has other slots");
  scope_.Spawn(CorrectMap(child));

  // The replica owns this task, which must not keep it alive in turn.
  NEAP_CO_TRY(replicas_.Require(child.id));
  replication::Context& folder = replicas_.Find(child.id)->context();
  const std::vector<FileInfo> needed = Files(image.manifest);
  const Parent here(context_.commons, parent.id);
  std::vector<Parent::Kept> kept = co_await here.Keep(needed);
  std::vector<files::FileRef> files = co_await Parent::Link(
      std::move(kept), folder, child.id, PurgedThrough(image.manifest).value_or(Instant{}));
  if (files.size() < needed.size()) {
    NEAP_CO_LET(files, co_await CopyFiles(runtime, folder.files, *channel, image.manifest,
                                          parent.id, child.id, Duration::zero()));
  }
  image.manifest = ManifestOfChild(std::move(image.manifest), image.time);
  replication::Seed seed = SeedOf(std::move(image), std::move(files));
  if (ceded.lines) seed.lines = std::make_shared<engine::LinesUpdate>(*std::move(ceded.lines));
  co_return seed;
}

Task<Result<>> Splits::PrepareMembers(Database child) {
  std::vector<Task<Result<rpc::Done>>> calls;
  calls.push_back(Prepare(child.id));
  for (const NodeName& member : Members(child)) {
    if (member != context_.self)
      calls.push_back(context_.Call(member, PrepareChild{child.id}, kPrepareLimit * 3 / 2));
  }
  const std::vector<Result<rpc::Done>> replies = co_await WhenAll(std::move(calls));
  NEAP_CO_TRY(replies.front());
  const auto ready = [](const Result<rpc::Done>& reply) { return reply.has_value(); };
  if (std::cmp_greater_equal(std::ranges::count_if(replies, ready), catalog::kLeastReplicas))
    co_return {};
  co_return Failure(std::ranges::find_if_not(replies, ready)->error());
}

Task<Result<rpc::Done>> Splits::Prepare(DbId child) {
  io::Runtime& runtime = context_.runtime;
  context_.catalog.consensus().CheckWatches();
  for (const Uptime until = runtime.Now() + kPrepareLimit; runtime.Now() < until;
       co_await io::Sleep(runtime, kLook)) {
    const Replica* const replica = ChildAtHand(child);
    if (replica == nullptr) continue;
    const Parent parent(context_.commons, ParentOf(replica->record()).value_or(child));
    const auto known = preparations_.find(child);
    const auto edits = known != preparations_.end() ? known->second.edits : std::nullopt;
    if (!co_await parent.Look(edits) || ChildAtHand(child) == nullptr) continue;
    const auto [entry, added] = preparations_.try_emplace(child);
    entry->second.until = runtime.Now() + kStayPrepared;
    if (added) scope_.Spawn(KeepPrepared(child, parent));
    if (!entry->second.edits) continue;
    // If the catalog is lost once the parent has ceded, a rebuild must find the child.
    if (replicas_.Find(child)->store().stored_version() > 0) co_return rpc::Done{};
  }
  co_return Fail(ErrorKind::kUnavailable, "{} does not have its parent's files yet", context_.self);
}

const Replica* Splits::ChildAtHand(DbId child) const {
  const Replica* const replica = replicas_.Find(child);
  if (replica == nullptr || !replica->confirmed() || !replica->store().member() ||
      !IsSplittingOff(replica->record()) || replica->context().stalled()) {
    return nullptr;
  }
  return replica;
}

Task<> Splits::KeepPrepared(DbId child, Parent parent) {
  Preparation& preparation = preparations_.at(child);
  while (context_.runtime.Now() < preparation.until) {
    std::optional<Parent::Moment> moment = co_await parent.Look(preparation.edits);
    const Replica* const replica = ChildAtHand(child);
    if (!moment || replica == nullptr) break;
    if (preparation.edits == moment->edits ||
        !co_await FollowParent(replica->context(), child, parent, *moment, preparation))
      co_await io::Sleep(context_.runtime, replication::kTick / 2);
  }
  preparations_.erase(child);
}

Task<bool> Splits::FollowParent(replication::Context& folder, DbId child, const Parent& parent,
                                const Parent::Moment& moment, Preparation& preparation) {
  std::map<FileId, Preparation::Names> named;
  std::vector<FileInfo> missing;
  for (const FileInfo& file : moment.files) {
    const Preparation::Names& names = named[file.id] = std::move(preparation.files[file.id]);
    if (!names.childs) missing.push_back(file);
  }
  preparation.files = std::move(named);

  std::vector<Parent::Kept> kept = co_await parent.Keep(missing);
  for (const Parent::Kept& file : kept)
    preparation.files[file.source.id].parents = file.source.keeper;
  for (files::FileRef& file : co_await Parent::Link(std::move(kept), folder, child, moment.floor))
    preparation.files[file->id()].childs = file;
  std::erase_if(missing,
                [&](const FileInfo& file) { return preparation.files[file.id].childs != nullptr; });
  // It looks again after each batch, so that no file is kept long after the parent has dropped it.
  for (const Uptime until = context_.runtime.Now() + kPrepareLimit;
       const FileInfo& file : missing) {
    Result<files::FileRef> copy =
        co_await CopyLocally(parent, file, folder.files, child, moment.floor);
    if (!copy) co_return false;
    preparation.files[file.id].childs = *std::move(copy);
    if (context_.runtime.Now() > until) co_return true;
  }
  preparation.edits = moment.edits;
  co_return false;
}

Task<Result<CededImage>> Splits::Cede(rpc::Channel& channel, CedeSlots request) {
  CededImage ceded;
  replication::Served served = replication::Served::kMoved;
  if (replication::Primary* const primary = replicas_.PrimaryOf(request.parent)) {
    const auto cede = [&](engine::Engine& engine) -> Task<Result<>> {
      NEAP_CO_LET(engine::Snapshot snapshot, co_await engine.Cede(request.cession));
      loans_.Lend(channel, request.parent, snapshot, primary->logged_time());
      ceded = {ImageOf(*replicas_.Find(request.parent), std::move(snapshot.manifest)),
               engine.ceded_lines()};
      co_return {};
    };
    NEAP_CO_LET(served, co_await primary->Use(cede));
  }
  if (served == replication::Served::kDone) co_return ceded;
  co_return Fail(ErrorKind::kUnavailable, "{} is not its parent's primary", context_.self);
}

// Routers are waiting for this. If it fails, the controller does it.
Task<> Splits::CorrectMap(Database child) {
  const auto correct = [&child](Database& first) -> Result<> {
    if (first.partitioning && !first.dropped) MapChild(*first.partitioning, child);
    return {};
  };
  std::ignore = co_await context_.catalog.Update(WholeId(child), correct);
}

}  // namespace neap::host
