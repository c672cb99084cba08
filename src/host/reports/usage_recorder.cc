#include "host/reports/usage_recorder.h"

#include "base/checksum.h"
#include "base/rare.h"

namespace neap::host {
namespace {

constexpr Duration kCallLimit = 10s;
constexpr Duration kMoment = 500ms;
constexpr std::size_t kRowsAtOnce = 1024;
constexpr std::size_t kBusiestTenants = 10;

}  // namespace

void UsageRecorder::Start(rpc::Handlers& handlers) {
  handlers.On<ListSheets>([this](rpc::Channel&, ListSheets request) { return Answer(request); });
  handlers.On<ReadSheet>(
      [this](rpc::Channel&, ReadSheet request) { return store_.Read(request.id); });
  handlers.On<KeepSheet>([this](rpc::Channel&, KeepSheet request) -> Task<Result<rpc::Done>> {
    if (!request.sheet.sound()) co_return Fail(ErrorKind::kInvalid, "the sheet is damaged");
    store_.Keep(std::move(request.sheet));
    co_return rpc::Done{};
  });
  scope_.Spawn(RecordForEver());
  scope_.Spawn(RepairForEver());
}

Task<Result<std::vector<SheetId>>> UsageRecorder::Answer(ListSheets request) {
  using enum SheetStore::Copies;
  if (request.for_operator) co_await RecordAndSend(kMoment);
  co_return co_await store_.List(request.for_operator ? kAll : kSound);
}

Task<> UsageRecorder::Finish() {
  co_await RecordAndSend(kMoment);
  std::ignore = co_await io::WithTimeout(runtime_, kMoment, store_.AwaitWritten());
}

// ---- Counting

Task<std::map<DbId, UsageRow>> UsageRecorder::Count(Duration elapsed) {
  std::map<DbId, UsageRow> all;
  for (const std::map<DbId, UsageRow>& some : co_await count_(elapsed)) {
    for (const auto& [id, row] : some)
      all.try_emplace(id, id, row.name).first->second.usage.Add(row.usage);
  }
  std::vector<UsageRow> rows;
  for (const auto& [id, row] : all) {
    if (row.usage.requests > 0) rows.push_back(row);
  }
  const auto end = rows.begin() + std::min<std::ptrdiff_t>(kBusiestTenants, std::ssize(rows));
  std::ranges::partial_sort(rows, end, std::greater(),
                            [](const UsageRow& row) { return row.usage.requests; });
  busiest_ = {elapsed, {rows.begin(), end}};
  co_return all;
}

Task<std::optional<Sheet>> UsageRecorder::Record() {
  const Semaphore::Permit alone = co_await recording_.Acquire();
  const Uptime now = runtime_.Now();
  const Duration elapsed = now - std::exchange(recorded_, now);
  const std::map<DbId, UsageRow> fresh = co_await Count(elapsed);
  if (fresh.empty() || !stores()) co_return std::nullopt;

  if (const Day today = DayOf(runtime_.WallTime()); !sheet_ || sheet_->day != today) {
    sheet_ = {today, Checksum(context_.self), runtime_.random().Next()};
    rows_.clear();
  }
  ++sheet_->version;
  const SheetId id = *sheet_;
  std::size_t handled = 0;
  for (const auto& [db, row] : fresh) {
    rows_.try_emplace(db, db, row.name).first->second.usage.Add(row.usage);
    if (++handled % kRowsAtOnce == 0) co_await io::Yield(runtime_);
  }
  std::string rows;
  for (const auto& [db, row] : rows_) {
    Encoder(rows).Put(row);
    if (++handled % kRowsAtOnce == 0) co_await io::Yield(runtime_);
  }
  Sheet sheet = Sheet::Of(id, Bytes(std::move(rows)));
  store_.Keep(sheet);
  co_return sheet;
}

Task<> UsageRecorder::RecordForEver() {
  for (;;) {
    co_await io::Sleep(runtime_, std::max(recorded_ + kPeriod - runtime_.Now(), Duration{}));
    co_await RecordAndSend(kCallLimit);
  }
}

// ---- Copies

UsageRecorder::Ring UsageRecorder::CurrentRing() const {
  Ring ring;
  for (const auto& [name, node] : context_.directory.nodes()) {
    if (node.role == catalog::Role::kHost && !node.draining) ring.emplace(Checksum(name), name);
  }
  return ring;
}

std::vector<NodeName> UsageRecorder::KeepersOf(SheetId id, const Ring& ring) const {
  std::vector<NodeName> keepers;
  auto next = ring.lower_bound(id.author);
  for (std::size_t left = std::min(kSheetCopies, ring.size()); left > 0; --left, ++next) {
    if (next == ring.end()) next = ring.begin();
    if (next->second != context_.self) keepers.push_back(next->second);
  }
  return keepers;
}

Task<> UsageRecorder::RecordAndSend(Duration limit) {
  const std::optional<Sheet> sheet = co_await Record();
  if (!sheet) co_return;
  std::vector<Task<Result<>>> sendings;
  for (const NodeName& keeper : KeepersOf(sheet->id, CurrentRing()))
    sendings.push_back(Send(keeper, *sheet, limit));
  if (!co_await AllSucceed(std::move(sendings))) next_repair_ = {};
}

Task<Result<>> UsageRecorder::Send(NodeName keeper, Sheet sheet, Duration limit) {
  NEAP_CO_LET(const rpc::Peer peer, PeerOf(keeper));
  NEAP_CO_TRY(co_await dialer_.Call(peer, KeepSheet{std::move(sheet)}, limit));
  co_return {};
}

Result<rpc::Peer> UsageRecorder::PeerOf(const NodeName& host) const {
  const catalog::Node* const node = context_.directory.Find(host);
  if (node == nullptr) return Fail(ErrorKind::kUnavailable, "{} is not registered", host);
  return rpc::Peer{node->peer, host};
}

Task<> UsageRecorder::RepairForEver() {
  for (Ring repaired_for;;) {
    co_await io::Sleep(runtime_, kPeriod);
    const Ring ring = CurrentRing();
    if (!stores() || (ring == repaired_for && runtime_.Now() < next_repair_)) continue;
    next_repair_ = runtime_.Now() + kRepairPause;
    repaired_for = co_await Repair(ring) ? ring : Ring();
  }
}

Task<Result<>> UsageRecorder::Repair(const Ring& ring) {
  NEAP_CO_LET(const std::vector<SheetId> ids, co_await store_.List(SheetStore::Copies::kSound));
  std::map<NodeName, std::vector<SheetId>> by_keeper;
  for (const SheetId id : ids) {
    for (const NodeName& keeper : KeepersOf(id, ring)) by_keeper[keeper].push_back(id);
  }
  std::vector<Task<Result<>>> sendings;
  sendings.reserve(by_keeper.size());
  for (auto& [keeper, its] : by_keeper) sendings.push_back(SendMissing(keeper, std::move(its)));
  co_return co_await AllSucceed(std::move(sendings));
}

Task<Result<>> UsageRecorder::SendMissing(NodeName keeper, std::vector<SheetId> ids) {
  NEAP_CO_LET(const rpc::Peer peer, PeerOf(keeper));
  NEAP_CO_LET(const auto kept, co_await dialer_.Call(peer, ListSheets{}, kCallLimit));
  for (const SheetId id : ids) {
    const auto as_late = std::ranges::lower_bound(kept, id);
    if (as_late != kept.end() && as_late->Unversioned() == id.Unversioned()) continue;
    Result<Sheet> sheet = co_await store_.Read(id);
    if (!sheet) continue;
    Rare<"host: a sheet of usage got another copy">();
    NEAP_CO_TRY(co_await Send(keeper, *std::move(sheet), kCallLimit));
  }
  co_return {};
}

}  // namespace neap::host
