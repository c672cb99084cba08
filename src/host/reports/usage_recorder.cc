#include "host/reports/usage_recorder.h"

#include "base/checksum.h"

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
  handlers.On<HandOverSheets>(
      [this](rpc::Channel&, HandOverSheets request) { return Answer(request); });
  scope_.Spawn(RecordForEver());
  copies_.Start();
}

Task<Result<std::vector<SheetId>>> UsageRecorder::Answer(ListSheets request) {
  using enum SheetStore::Copies;
  if (request.for_operator) co_await RecordAndSend(kMoment);
  co_return co_await store_.List(request.for_operator ? kAll : kWritten);
}

Task<Result<rpc::Done>> UsageRecorder::Answer(HandOverSheets /*request*/) {
  co_await Record();
  NEAP_CO_TRY(co_await copies_.HandOver());
  co_return rpc::Done{};
}

Task<> UsageRecorder::Finish() {
  co_await RecordAndSend(kMoment);
  std::ignore = co_await io::WithTimeout(runtime_, kMoment, store_.AwaitWritten());
}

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

Task<> UsageRecorder::RecordAndSend(Duration limit) {
  if (std::optional<Sheet> sheet = co_await Record())
    co_await copies_.Spread(*std::move(sheet), limit);
}

}  // namespace neap::host
