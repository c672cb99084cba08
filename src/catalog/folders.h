// catalog/folders.h: the data folders that each host last ran on. See host/custody/roll_call.h.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "io/consensus.h"

namespace neap::catalog {

// Random, and in the folder's label.
enum class FolderId : std::uint64_t {};

// Stands for whatever folder a host had before the catalog knew its ids.
inline constexpr FolderId kUnnamedFolder{};

[[nodiscard]] std::string ToString(FolderId id);
[[nodiscard]] Result<FolderId> ParseFolderId(std::string_view text);

// Both lists are sorted.
struct Folders {
  // Any of them may hold the host's replicas, with no word of that in the databases' records.
  std::vector<FolderId> used;
  // The records have been told that these were wiped.
  std::vector<FolderId> given_up;
  // The host came to this catalog with nothing. So it has lost any older replica that it lacks.
  bool came_empty = false;

  bool operator==(const Folders&) const = default;
};

Task<Result<std::optional<Folders>>> ReadFolders(io::Consensus& consensus, NodeName host);
// Fails unless `current` is what was stored.
Task<Result<>> ReplaceFolders(io::Consensus& consensus, NodeName host,
                              std::optional<Folders> current, Folders next);

}  // namespace neap::catalog
