#include "host/reports/sheet_copies.h"

#include "base/checksum.h"
#include "base/rare.h"
#include "host/reports/sheet_index.h"

namespace neap::host {
namespace {

constexpr Duration kCallLimit = 10s;
// For a host to list its sheets, or to write one more.
constexpr Duration kDiskLimit = 3s;
constexpr Duration kWritePause = 50ms;
// A sheet's version in the index may be this old. Each change is a write to the catalog.
constexpr Duration kIndexPause = 1h;
constexpr std::size_t kLeastKeepers = 2;
// So each is read a few times a day.
constexpr std::size_t kScrubbedAtOnce = 8;

}  // namespace

SheetRing SheetCopies::CurrentRing(Duration patience) const {
  std::set<NodeName> given_up;
  for (const auto& [host, failing] : failing_) {
    if (failing.last - failing.since >= patience && runtime_.Now() - failing.last < kRepairPause)
      given_up.insert(host);
  }
  SheetRing ring(context_.directory.nodes(), given_up);
  return ring.size() >= kLeastKeepers ? ring : SheetRing(context_.directory.nodes());
}

template <class Message>
Task<Result<typename Message::Reply>> SheetCopies::Call(NodeName host, Message message,
                                                        Duration limit) {
  const catalog::Node* const node = context_.directory.Find(host);
  if (node == nullptr) co_return Fail(ErrorKind::kUnavailable, "it is not registered");
  const rpc::Peer peer{node->peer, host};
  co_return co_await dialer_.Call(peer, std::move(message), limit);
}

Task<> SheetCopies::Spread(Sheet sheet, Duration limit) {
  const auto send = [&](NodeName keeper) -> Task<Result<>> {
    NEAP_CO_TRY(co_await Call(std::move(keeper), KeepSheet{sheet}, limit));
    co_return {};
  };
  std::vector<Task<Result<>>> sendings;
  for (const NodeName& keeper : CurrentRing().KeepersOf(sheet.id.author)) {
    if (keeper != context_.self) sendings.push_back(send(keeper));
  }
  const Result<> sent = co_await AllSucceed(std::move(sendings));
  const auto indexed = indexed_.find(sheet.id.Unversioned());
  const bool outdates = indexed != indexed_.end() && indexed->second.stale_through;
  if (!sent || sheet.id.version == 1 || outdates) next_repair_ = {};
}

Task<Result<>> SheetCopies::HandOver() {
  const catalog::Node* const self = context_.directory.Find(context_.self);
  if (self != nullptr && !self->draining)
    co_return Fail(ErrorKind::kUnavailable, "it has yet to hear that it is draining");
  // What lies in a folder that has failed is away, like a host that is down.
  if (!co_await store_.List(SheetStore::Copies::kSound)) co_return {};
  const SheetRing ring = CurrentRing(/*patience=*/{});
  co_return co_await Repair(ring);
}

Task<> SheetCopies::RepairForEver() {
  // A new disk may be in the place of one that had a third of the copies of some sheets.
  const bool is_new = co_await store_.IsNew();
  while (!context_.directory.ready()) co_await io::Sleep(runtime_, 1s);
  Duration pause = is_new ? 1s : kLookPause;
  for (SheetRing repaired_for;; pause = kLookPause) {
    co_await io::Sleep(runtime_, pause);
    const SheetRing ring = CurrentRing();
    if (runtime_.format() < Format::kV6) continue;
    if (ring == repaired_for && runtime_.Now() < next_repair_) continue;
    next_repair_ = runtime_.Now() + kRepairPause;
    co_await Scrub();
    repaired_for = co_await Repair(ring) ? ring : SheetRing();
  }
}

Task<> SheetCopies::Scrub() {
  const auto ids = co_await store_.List(SheetStore::Copies::kWritten);
  for (std::size_t i = 0; ids && i < std::min(kScrubbedAtOnce, ids->size()); ++i)
    std::ignore = co_await store_.Read((*ids)[scrubbed_++ % ids->size()]);
}

Task<Result<>> SheetCopies::Repair(const SheetRing& ring) {
  const Semaphore::Permit alone = co_await repairing_.Acquire();
  NEAP_CO_LET(const std::vector<SheetId> ids, co_await store_.List(SheetStore::Copies::kSound));
  std::map<NodeName, std::vector<SheetId>> by_host;
  for (const NodeName& partner : ring.PartnersOf(context_.self)) by_host.try_emplace(partner);
  for (const SheetId id : ids) {
    for (const NodeName& keeper : ring.KeepersOf(id.author)) by_host[keeper].push_back(id);
  }
  by_host.erase(context_.self);

  std::set<SheetId> stored;
  Result<> outcome;
  const auto compare = [&](NodeName host) -> Task<Result<>> {
    const Result<> done = co_await Compare(ring, host, by_host.at(host), stored);
    if (done) {
      failing_.erase(host);
      co_return {};
    }
    failing_.try_emplace(host, runtime_.Now()).first->second.last = runtime_.Now();
    outcome = Fail(ErrorKind::kUnavailable, "{}: {}", host, done.error().message);
    co_return {};
  };
  std::vector<Task<Result<>>> comparisons;
  comparisons.reserve(by_host.size());
  for (const auto& [host, its] : by_host) comparisons.push_back(compare(host));
  std::ignore = co_await AllSucceed(std::move(comparisons));
  // What could not be listed now is listed by the next repair.
  std::ignore = co_await io::WithTimeout(runtime_, kDiskLimit, Index(ring, stored));
  co_return outcome;
}

Task<Result<>> SheetCopies::Compare(const SheetRing& ring, NodeName host, std::vector<SheetId> ids,
                                    std::set<SheetId>& stored) {
  const auto list = [&]() -> Task<Result<SheetList>> {
    NEAP_CO_LET(auto written, co_await Call(host, ListSheets{}, kDiskLimit));
    SheetList theirs(std::move(written));
    std::erase_if(ids, [&](SheetId id) {
      if (!theirs.Lacks(id)) stored.insert(id);
      return !theirs.Lacks(id);
    });
    co_return theirs;
  };
  NEAP_CO_LET(const SheetList theirs, co_await list());
  NEAP_CO_TRY(co_await FetchMissing(ring, host, theirs));
  for (const SheetId id : std::exchange(ids, {})) {
    Result<Sheet> sheet = co_await store_.Read(id);
    if (!sheet) continue;
    Rare<"host: a sheet of usage got another copy">();
    NEAP_CO_TRY(co_await Call(host, KeepSheet{*std::move(sheet)}, kCallLimit));
    ids.push_back(id);
  }
  for (Uptime progressed = runtime_.Now(); !ids.empty();) {
    if (runtime_.Now() - progressed >= kDiskLimit)
      co_return Fail(ErrorKind::kUnavailable, "it does not write them to its disk");
    co_await io::Sleep(runtime_, kWritePause);
    const std::size_t before = ids.size();
    NEAP_CO_TRY(co_await list());
    if (ids.size() < before) progressed = runtime_.Now();
  }
  co_return {};
}

Task<Result<>> SheetCopies::FetchMissing(const SheetRing& ring, NodeName host,
                                         const SheetList& theirs) {
  NEAP_CO_LET(auto held, co_await store_.List(SheetStore::Copies::kSound));
  const SheetList own(std::move(held));
  for (const SheetId id : theirs.ids()) {
    if (!own.Lacks(id) || std::ranges::count(ring.KeepersOf(id.author), context_.self) == 0)
      continue;
    Result<Sheet> sheet = co_await Call(host, ReadSheet{id}, kCallLimit);
    if (!sheet && sheet.error().kind != ErrorKind::kDamaged) co_return Failure(sheet.error());
    Rare<"host: a sheet of usage was fetched">();
    if (sheet && sheet->sound()) store_.Keep(*std::move(sheet));
  }
  co_return {};
}

Task<Result<>> SheetCopies::Index(const SheetRing& ring, const std::set<SheetId>& stored) {
  if (runtime_.format() < Format::kV7) co_return {};
  const std::uint64_t listings = context_.directory.listings();
  if (std::exchange(indexed_listings_, listings) != listings) indexed_.clear();
  std::map<std::uint64_t, std::vector<SheetId>> by_author;
  for (const SheetId id : stored) {
    const std::vector<NodeName> keepers = ring.KeepersOf(id.author);
    if (id.author != Checksum(context_.self) && keepers.front() != context_.self) continue;
    if (const auto found = indexed_.find(id.Unversioned()); found != indexed_.end()) {
      Indexed& last = found->second;
      if (std::exchange(last.keepers, keepers) != keepers) last.stale_through = id.version;
      const bool due = last.stale_through || runtime_.Now() - last.when >= kIndexPause;
      if (!due || id.version <= last.version) continue;
    }
    by_author[id.author].push_back(id);
  }
  for (const auto& [author, ids] : by_author) {
    NEAP_CO_TRY(co_await AddToSheetIndex(context_.catalog.consensus(), ids));
    for (const SheetId id : ids) {
      Indexed& last = indexed_[id.Unversioned()];
      const bool may_be_stale = last.stale_through >= id.version;
      last = {id.version, runtime_.Now(), ring.KeepersOf(author),
              may_be_stale ? last.stale_through : std::nullopt};
    }
  }
  co_return {};
}

}  // namespace neap::host
