#include "insight/splits.h"

#include "base/units.h"
#include "catalog/partitions.h"
#include "control/cpu_use.h"

namespace neap::insight {

std::vector<Finding> ExplainSplits(const admin::WholeView& whole) {
  const std::optional<catalog::Partitioning>& map = whole.front().record.partitioning;
  if (!map || whole.dropped()) return {};
  std::vector<Finding> findings;
  if (map->slots.size() < map->wanted) {
    findings.push_back(
        {Severity::kNote, "splitting",
         fmt::format("It is being split, and has {} of {} partitions.", map->slots.size(),
                     map->wanted),
         fmt::format("`neap db set {} --partitions {}` shows what that is waiting for.",
                     whole.name(), map->wanted)});
  }
  std::vector<std::string> oversized;
  for (const admin::DatabaseView* view : whole.partitions) {
    if (view->Bytes() <= map->partition_bytes) continue;
    const SlotSet slots = view->record.settings.first_slots.value_or(SlotSet{});
    std::string name = catalog::PartitionName(whole.name(), PartitionNumber(view->record));
    if (slots.Count() != 1) {
      oversized.push_back(std::move(name));
      continue;
    }
    findings.push_back(
        {Severity::kWarning,
         "slot-too-large",
         fmt::format("Slot {} alone holds {}, which is too large for the partition size of {}. "
                     "A slot can't be split.",
                     slots.ranges.front().first, FormatSize(view->Bytes()),
                     FormatSize(map->partition_bytes)),
         "Have the tenant spread those keys over more hash tags.",
         {std::move(name)}});
  }
  if (map->automatic && !oversized.empty()) {
    const bool at_most = map->slots.size() >= catalog::kMostPartitions;
    findings.push_back(
        {Severity::kNote, "partition-too-large",
         fmt::format("{} is over the partition size of {}. {}", oversized.front(),
                     FormatSize(map->partition_bytes),
                     at_most ? "The database has as many partitions as it may."
                             : "It is split once each of its hosts has room for half of it."),
         "", oversized});
  }
  return findings;
}

// Such a slot would still be worth splitting if it had a partition to itself.
std::vector<Finding> FindHotSlots(const admin::WholeView& whole,
                                  std::span<const admin::HotPartition> hot) {
  constexpr std::uint64_t kLeastCommands = 20;  // Fewer might share a slot by chance.
  std::vector<Finding> findings;
  for (const admin::DatabaseView* view : whole.partitions) {
    const auto found = std::ranges::find(hot, view->record.id, &admin::HotPartition::id);
    if (found == hot.end() || found->slots.commands < kLeastCommands) continue;
    const auto [commands, slot, of_slot] = found->slots;
    const double share = static_cast<double>(of_slot) / static_cast<double>(commands);
    if (share * found->cores < control::kSplitCores) continue;
    const std::string name = catalog::PartitionName(whole.name(), PartitionNumber(view->record));
    findings.push_back(
        {Severity::kWarning,
         "slot-too-hot",
         fmt::format("Slot {} is too hot: it gets {:.0f}% of the commands of {}, which takes "
                     "{:.0f}% of {}'s main thread. A slot can't be split.",
                     slot, 100 * share, name, 100 * found->cores, view->record.config.primary),
         "Have the tenant spread those commands over more keys and hash tags. `CLUSTER KEYSLOT` "
         "gives a key's slot.",
         {name}});
  }
  return findings;
}

}  // namespace neap::insight
