// catalog/partitions.h: how the records of a partitioned database belong together, as pure rules.
//
// Each partition is an ordinary database with a set of slots. Partition 0, the *first*, has the
// name and the id of the whole, and lists the others. Their names and ids follow from its own:
// those of "big" are "big:1", "big:2" and so on, which no other database can be called.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records.h"

namespace neap::catalog {

inline constexpr std::uint32_t kMostPartitions = 1024;
// Enough for etcd and the hosts' logs to commit many with each sync.
inline constexpr std::size_t kPartitionsAtOnce = 64;

// What operators call a partition. It is the name in its record too, except for the first.
[[nodiscard]] std::string PartitionName(std::string_view whole, std::uint32_t number);
// How all of those begin.
[[nodiscard]] std::string PartitionPrefix(std::string_view whole);
// Absent unless PartitionName could have made the name.
[[nodiscard]] std::optional<std::uint32_t> NumberInName(std::string_view name);
[[nodiscard]] DbId PartitionId(DbId first, std::uint32_t number);

// These take an ordinary database too, which is its own whole.
[[nodiscard]] std::string_view WholeName(std::string_view name);
[[nodiscard]] DbId WholeId(const Database& record);
[[nodiscard]] std::uint32_t PartitionNumber(const Database& record);
// With the whole database's limits in place of the partition's shares.
[[nodiscard]] engine::Settings WholeSettings(const Database& record);
// The reverse of that.
void SetWholeSettings(Database& record, engine::Settings settings);

// Turns the draft of an ordinary database into that of its first partition.
void MakeFirstPartition(Database& draft, Partitioning partitioning);
[[nodiscard]] Partitioning EvenPartitioning(std::uint32_t count);
// Another of its partitions, with phases of its own, and as yet no hosts.
[[nodiscard]] Database DraftOfPartition(const Database& first, std::uint32_t number);

// Gives `record` what all partitions have in common, if `other` has a later edition of that.
void TakeEdition(Database& record, const Database& other);

// Those that should be among the `present`, and are not. `lowest` has the lowest number of them.
[[nodiscard]] std::vector<std::uint32_t> MissingPartitions(const Database& lowest,
                                                           std::span<const std::uint32_t> present);

}  // namespace neap::catalog
