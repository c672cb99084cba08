#include "archive/marker.h"

#include <algorithm>

#include "archive/newest.h"
#include "base/codec.h"
#include "catalog/partition_records.h"

namespace neap::archive {
namespace {

// One partition that is slow to answer holds up the others' writers for this long at most.
constexpr Duration kHold = 500ms;
constexpr Duration kCallLimit = 2s;

Failure Changing() { return Fail(ErrorKind::kUnavailable, "its partitions are changing"); }

// A store that is slow must still get marks.
Task<Result<>> AwaitShipped(replication::Context& context, NodeName host, CatchUp request) {
  for (const Uptime until = context.runtime.Now() + 1min;;) {
    const Uptime asked = context.runtime.Now();
    const auto shipped = co_await context.Call(host, request, CatchUp::kLongest + kCallLimit);
    if (shipped || asked >= until || context.runtime.Now() - asked < CatchUp::kLongest / 2)
      co_return shipped.map([](Instant) {});
  }
}

}  // namespace

template <class Ask>
Task<Result<>> Marker::ForEachPartition(Ask ask) {
  const auto step = [&](std::size_t i) -> Task<Result<>> {
    Result<> done = co_await ask(i, partitions_[i].config.primary, partitions_[i].id);
    if (!done) done.error().message = partitions_[i].name + ": " + done.error().message;
    co_return done;
  };
  co_return co_await ForEach(partitions_.size(), partitions_.size(), step, AfterFailure::kGoOn);
}

Task<Result<Instant>> Marker::Update(const Vault& vault, bool always) {
  const bool remembered = !partitions_.empty();
  Result<Instant> moment = co_await TryUpdate(vault, always);
  if (moment) co_return moment;
  partitions_.clear();
  if (remembered) moment = co_await Update(vault, always);
  co_return moment;
}

Task<Result<Instant>> Marker::TryUpdate(const Vault& vault, bool always) {
  NEAP_CO_TRY(co_await Learn(vault));
  NEAP_CO_LET(const bool changed, co_await Compare());
  const catalog::Database& record = first_.record();
  if (!always && !changed && name_ && record.partition == newest_.record.partition &&
      record.partitioning == newest_.record.partitioning && record.name == newest_.record.name)
    co_return name_->moment;

  Mark mark;
  MarkName name;
  NEAP_CO_TRY(co_await Cut(mark, name));
  NEAP_CO_TRY(co_await ForEachPartition([&](std::size_t i, NodeName host, DbId id) {
    return AwaitShipped(first_.context(), std::move(host), {id, mark.partitions[i].position});
  }));
  mark.record = first_.record();
  NEAP_CO_TRY(co_await vault.PutMark(mark.record.id, name, mark));
  NEAP_CO_TRY(co_await NoteNewest(vault, mark.record.id, ToString(name)));
  Rare<"archive: partitions were marked">();
  newest_ = std::move(mark);
  name_ = name;
  std::ignore = co_await Compare();
  co_return name.moment;
}

Task<Result<>> Marker::Learn(const Vault& vault) {
  if (!listed_) {
    NEAP_CO_LET(const Contents found, co_await vault.ListMarks(first_.record().id));
    if (!found.marks.empty() && found.marks.back().stamp.series == series_) {
      newest_ = (co_await vault.GetMark(first_.record().id, found.marks.back())).value_or(Mark{});
      name_ = found.marks.back();
    }
    listed_ = true;
  }
  const catalog::Database record = first_.record();
  if (!record.partitioning || !record.partitioning->created) co_return Changing();
  if (partitions_.size() == record.partitioning->slots.size()) co_return {};
  NEAP_CO_LET(partitions_, co_await ReadPartitions(first_.context().catalog, record));
  std::erase_if(partitions_, [](const auto& one) { return one.config.in_sync.empty(); });
  if (partitions_.empty() || partitions_.front().id != record.id) co_return Changing();
  co_return {};
}

Task<Result<bool>> Marker::Compare() {
  bool changed = false;
  NEAP_CO_TRY(co_await ForEachPartition([&](std::size_t, NodeName host, DbId id) -> Task<Result<>> {
    const CompareMark request{id, newest_.PositionOf(id)};
    NEAP_CO_LET(const bool more, co_await first_.context().Call(host, request, kCallLimit));
    changed = changed || more;
    co_return {};
  }));
  co_return changed;
}

Task<Result<>> Marker::Cut(Mark& mark, MarkName& name) {
  replication::Context& context = first_.context();
  const std::uint64_t caller = context.runtime.random().Next();
  const Result<> held =
      co_await ForEachPartition([&](std::size_t, NodeName host, DbId id) -> Task<Result<>> {
        NEAP_CO_TRY(co_await context.Call(host, HoldWrites{id, caller, kHold}, kHold));
        co_return {};
      });
  std::vector<Held> ends(partitions_.size());
  const Result<> released =
      co_await ForEachPartition([&](std::size_t i, NodeName host, DbId id) -> Task<Result<>> {
        NEAP_CO_LET(ends[i], co_await context.Call(host, ReleaseWrites{id, caller}, kCallLimit));
        co_return {};
      });
  NEAP_CO_TRY(held);
  NEAP_CO_TRY(released);
  // A partition gives up slots before another takes them, so none is counted twice.
  std::size_t slots = 0;
  for (std::size_t i = 0; i < ends.size(); ++i) {
    slots += ends[i].slots;
    mark.partitions.push_back({partitions_[i].id, ends[i].position});
  }
  if (slots != kHashSlots) co_return Changing();
  name = {{ends.front().position, series_, Instant::max()}, ends.front().moment};
  co_return {};
}

}  // namespace neap::archive
