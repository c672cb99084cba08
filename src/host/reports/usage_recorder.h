// host/reports/usage_recorder.h: notes what each tenant uses of this host, in sheets of which
// other hosts keep copies. See journal/usage.md.
#pragma once

#include "host/reports/sheet_copies.h"
#include "replication/context.h"

namespace neap::host {

class UsageRecorder {
 public:
  static constexpr Duration kPeriod = 20s;

  // The few tenants with the most requests in the last period.
  struct Busiest {
    Duration period{};
    std::vector<UsageRow> rows;
  };

  // Gives UsageCounter::Take of each shard.
  using Counting = std::function<Task<std::vector<std::map<DbId, UsageRow>>>(Duration elapsed)>;

  UsageRecorder(replication::Context& context, Counting count, io::Disk& disk)
      : context_(context), count_(std::move(count)), store_(runtime_, disk) {}

  void Start(rpc::Handlers& handlers);
  // For a host that is about to stop. It waits only a moment for the disk and for others.
  Task<> Finish();

  [[nodiscard]] const Busiest& busiest() const { return busiest_; }
  [[nodiscard]] SheetStore& sheets() { return store_; }

 private:
  [[nodiscard]] bool stores() const { return runtime_.format() >= Format::kV6; }

  Task<> RecordForEver();
  // Returns the sheet's new version, if it has one, once the store has it.
  Task<std::optional<Sheet>> Record();
  Task<std::map<DbId, UsageRow>> Count(Duration elapsed);
  Task<> RecordAndSend(Duration limit);
  Task<Result<std::vector<SheetId>>> Answer(ListSheets request);
  Task<Result<rpc::Done>> Answer(HandOverSheets request);

  replication::Context& context_;
  io::Runtime& runtime_ = context_.runtime;
  Counting count_;
  SheetStore store_;
  SheetCopies copies_{context_, store_};

  Semaphore recording_{1};
  Uptime recorded_ = runtime_.Now();
  std::optional<SheetId> sheet_;
  std::map<DbId, UsageRow> rows_;  // Of that sheet.
  Busiest busiest_;
  Scope scope_;
};

}  // namespace neap::host
