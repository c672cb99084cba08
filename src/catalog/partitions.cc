#include "catalog/partitions.h"

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/check.h"
#include "base/checksum.h"

namespace neap::catalog {
namespace {

constexpr char kSeparator = ':';

// A partition keeps its part of a limit that changes. Of a new one, it gets its part of the slots.
std::uint64_t NewShare(std::uint64_t share, std::uint64_t limit, std::uint64_t new_limit,
                       double part_of_slots) {
  if (new_limit == 0) return 0;
  if (new_limit == limit) return share;
  const double part =
      limit == 0 ? part_of_slots : static_cast<double>(share) / static_cast<double>(limit);
  if (part >= 1) return new_limit;
  return static_cast<std::uint64_t>(
      std::max(1.0, std::round(part * static_cast<double>(new_limit))));
}

}  // namespace

std::string PartitionName(std::string_view whole, std::uint32_t number) {
  return PartitionPrefix(whole) + std::to_string(number);
}

std::string PartitionPrefix(std::string_view whole) { return std::string(whole) + kSeparator; }

std::optional<std::uint32_t> NumberInName(std::string_view name) {
  const std::size_t separator = name.find(kSeparator);
  if (separator == std::string_view::npos) return std::nullopt;
  const std::string_view digits = name.substr(separator + 1);
  std::uint32_t number = 0;
  std::ignore = std::from_chars(digits.begin(), digits.end(), number);
  if (number >= kMostPartitions || digits != std::to_string(number)) return std::nullopt;
  return number;
}

DbId PartitionId(DbId first, std::uint32_t number) {
  if (number == 0) return first;
  return DbId{Checksum(fmt::format("{}:{}", static_cast<std::uint64_t>(first), number))};
}

std::string_view WholeName(std::string_view name) {
  return NumberInName(name) ? name.substr(0, name.find(kSeparator)) : name;
}

DbId WholeId(const Database& record) {
  return record.partition ? record.partition->first : record.id;
}

std::uint32_t PartitionNumber(const Database& record) {
  return record.partition ? record.partition->number : 0;
}

engine::Settings WholeSettings(const Database& record) {
  engine::Settings settings = record.settings;
  if (record.partition) {
    settings.max_bytes = record.partition->max_bytes;
    settings.max_operations_per_s = record.partition->max_operations_per_s;
  }
  return settings;
}

void SetWholeSettings(Database& record, engine::Settings settings) {
  if (record.partition) {
    const double part =
        static_cast<double>(settings.first_slots.value_or(SlotSet{}).Count()) / kHashSlots;
    const auto share_out = [&](std::uint64_t engine::Settings::* share, std::uint64_t& limit) {
      const std::uint64_t before = std::exchange(limit, settings.*share);
      settings.*share = NewShare(record.settings.*share, before, limit, part);
    };
    share_out(&engine::Settings::max_bytes, record.partition->max_bytes);
    share_out(&engine::Settings::max_operations_per_s, record.partition->max_operations_per_s);
  }
  record.settings = std::move(settings);
}

void MakeFirstPartition(Database& draft, Partitioning partitioning) {
  NEAP_CHECK(!partitioning.slots.empty() && partitioning.slots.size() <= kMostPartitions);
  draft.settings.first_slots = partitioning.slots.front();
  draft.partition = {.first = draft.id};
  partitioning.created = false;
  draft.partitioning = std::move(partitioning);
  SetWholeSettings(draft, draft.settings);
}

Partitioning EvenPartitioning(std::uint32_t count) {
  Partitioning partitioning{.wanted = count};
  for (std::uint32_t number = 0; number < count; ++number) {
    partitioning.slots.push_back(SlotSet::EvenShare(number, count));
  }
  return partitioning;
}

Database DraftOfPartition(const Database& first, std::uint32_t number) {
  NEAP_CHECK(first.partitioning && number > 0 && number < first.partitioning->slots.size());
  Database draft{
      .id = PartitionId(first.id, number),
      .name = PartitionName(first.name, number),
      .origin = first.origin,
      .partition = Partition{first.id, number},
      .archiving = {.state = first.archiving.state, .replaces = first.archiving.replaces}};
  engine::Settings settings = WholeSettings(first);
  settings.identity = schedule::IdentityOf(draft.name);
  settings.purge_before = {};
  settings.first_slots = first.partitioning->slots[number];
  SetWholeSettings(draft, std::move(settings));
  return draft;
}

void TakeEdition(Database& record, const Database& other) {
  NEAP_CHECK(record.partition && other.partition && WholeId(record) == WholeId(other));
  if (record.dropped || record.partition->edition >= other.partition->edition) return;
  record.partition->edition = other.partition->edition;
  record.passwords = other.passwords;
  record.archiving.state = other.archiving.state;
  engine::Settings settings = WholeSettings(other);
  settings.identity = record.settings.identity;
  settings.purge_before = record.settings.purge_before;  // It goes by the partition's own time.
  settings.first_slots = record.settings.first_slots;
  SetWholeSettings(record, std::move(settings));
}

std::vector<std::uint32_t> MissingPartitions(const Database& lowest,
                                             std::span<const std::uint32_t> present) {
  if (!lowest.partition) return {};
  if (!lowest.partitioning) return {0};
  std::vector<std::uint32_t> missing;
  for (std::uint32_t number = 0; number < lowest.partitioning->slots.size(); ++number) {
    if (!std::ranges::binary_search(present, number)) missing.push_back(number);
  }
  return missing;
}

}  // namespace neap::catalog
