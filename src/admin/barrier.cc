#include "admin/barrier.h"

#include <algorithm>
#include <array>

#include "admin/partitions.h"
#include "admin/waiting.h"
#include "control/partition_keeper.h"
#include "host/copies/barrier.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr Duration kRenewalPause = 500ms;

class Barrier {
 public:
  explicit Barrier(std::size_t partitions) : partitions_(partitions) {
    handlers_.On<host::Arrive>([this](rpc::Channel&, host::Arrive stage) {
      return AwaitAll(arrived_[stage.holding ? 1 : 0]);
    });
  }

  [[nodiscard]] const rpc::Handlers& handlers() const { return handlers_; }
  [[nodiscard]] const Result<>& outcome() const { return outcome_; }

  // A loan ends if its borrower falls silent, and a silent channel hides that its host has
  // restarted.
  void KeepAlive(io::Runtime& runtime, std::weak_ptr<rpc::Channel> channel) {
    renewing_.Spawn(Renew(runtime, std::move(channel)));
  }

  // The others let go at once. Their errors follow from the first.
  void Break(const Error& error) {
    if (outcome_) outcome_ = Failure(error);
    changed_.NotifyAll();
  }

 private:
  static Task<> Renew(io::Runtime& runtime, std::weak_ptr<rpc::Channel> channel) {
    for (; !channel.expired(); co_await io::Sleep(runtime, kRenewalPause))
      channel.lock()->Send(host::Borrow{});
  }

  Task<Result<rpc::Done>> AwaitAll(std::size_t& arrived) {
    if (++arrived == partitions_) changed_.NotifyAll();
    while (outcome_ && arrived < partitions_) co_await changed_.Wait();
    NEAP_CO_TRY(outcome_);
    co_return rpc::Done{};
  }

  std::size_t partitions_;
  std::array<std::size_t, 2> arrived_{};  // At each stage.
  Result<> outcome_;
  Signal changed_;
  rpc::Handlers handlers_;
  Scope renewing_;
};

Task<Result<std::vector<Database>>> ReadAligned(Cluster& cluster, DbId first) {
  NEAP_CO_LET(std::vector<Database> records,
              co_await control::AlignPartitions(cluster.runtime(), cluster.catalog(), first));
  NEAP_CO_TRY(StillThere(records.front()));
  NEAP_CO_TRY(CheckComplete(records));
  // If its parent has given up the slots already, the moment is found to lack them.
  std::erase_if(
      records, [](const Database& record) { return record.partition && record.partition->parent; });
  co_return records;
}

}  // namespace

Task<Result<ExportedPartitions>> ExportPartitions(Cluster& cluster, DbId first) {
  NEAP_CO_LET(const std::vector<Database> before, co_await ReadAligned(cluster, first));
  const std::size_t count = before.size();
  const auto barrier = std::make_shared<Barrier>(count);
  ExportedPartitions all{barrier, std::vector<Exported>(count)};
  NEAP_CO_TRY(co_await ForEach(count, kCallsAtOnce, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(all.partitions[i].channel,
                co_await Dial(cluster, before[i].config.primary, &barrier->handlers()));
    barrier->KeepAlive(cluster.runtime(), all.partitions[i].channel);
    co_return {};
  }));
  std::ignore = co_await ForEach(count, count, [&](std::size_t i) -> Task<Result<>> {
    Exported& one = all.partitions[i];
    Result<host::Image> image =
        co_await WhileAlive(cluster, before[i].config.primary,
                            one.channel->Call(host::ExportAtBarrier{before[i].id}, kLongCall));
    if (image) {
      one.image = *std::move(image);
    } else {
      barrier->Break(image.error());
    }
    co_return {};
  });
  NEAP_CO_TRY(barrier->outcome());

  // The moment lies between the two readings.
  NEAP_CO_LET(const std::vector<Database> after, co_await ReadAligned(cluster, first));
  const Database& decided = before.front();
  const auto same_edition = [&](const Database& record) {
    return record.partition && decided.partition &&
           record.partition->edition == decided.partition->edition;
  };
  if (!decided.partitioning || !std::ranges::all_of(after, same_edition))
    co_return NotYet("{} was changed as it was being copied", decided.name);
  std::vector<SlotSet> slots;
  for (std::size_t i = 0; i < count; ++i) {
    all.partitions[i].record = before[i];
    slots.push_back(SlotsOfImage(all.partitions[i].image, before[i].settings));
  }
  if (!CoverEachSlotOnce(slots)) co_return NotYet("{} is being split", decided.name);
  all.partitioning = MapOfCopy(*decided.partitioning, std::move(slots));
  co_return all;
}

Task<Result<ExportedPartitions>> ExportWhole(Cluster& cluster, DbId id) {
  NEAP_CO_LET(Database record, co_await cluster.catalog().Get(id));
  if (record.partition) co_return co_await ExportPartitions(cluster, id);
  ExportedPartitions all;
  NEAP_CO_LET(all.partitions.emplace_back(), co_await Export(cluster, std::move(record)));
  co_return all;
}

SlotSet SlotsOfImage(const host::Image& image, const engine::Settings& settings) {
  return image.manifest.slots.value_or(settings.first_slots.value_or(SlotSet::EvenShare(0, 1)));
}

bool CoverEachSlotOnce(std::span<const SlotSet> partitions) {
  std::vector<SlotRange> ranges;
  for (const SlotSet& slots : partitions) {
    if (!slots.Sound()) return false;
    ranges.insert(ranges.end(), slots.ranges.begin(), slots.ranges.end());
  }
  std::ranges::sort(ranges, {}, &SlotRange::first);
  std::size_t next = 0;
  for (const SlotRange& range : ranges) {
    if (range.first != std::exchange(next, std::size_t{range.last} + 1)) return false;
  }
  return next == kHashSlots;
}

catalog::Partitioning MapOfCopy(const catalog::Partitioning& original, std::vector<SlotSet> slots) {
  return {.slots = std::move(slots),
          .wanted = original.wanted,
          .automatic = original.automatic,
          .partition_bytes = original.partition_bytes};
}

}  // namespace neap::admin
