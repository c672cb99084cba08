// archive/inventory.h: which databases an archive has, for someone who lacks its cluster's catalog.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "archive/vault.h"

namespace neap::archive {

// The last database to have had one name.
struct Bearer {
  Result<catalog::Database> record;  // The last that was stored, of its first partition.
  Instant newest{};
  bool dropped = false;
  // It lived on outside the archive, so its record may be out of date.
  bool left = false;
  bool excluded = false;  // That was by its own switch.
  // The last that can be read, if damage to its newest objects is all that is wrong.
  std::optional<catalog::Database> readable;
};

// By name. One whose name can't be read goes by its folder.
using Inventory = std::map<std::string, Bearer>;

Task<Result<Inventory>> TakeInventory(const Vault& vault, std::function<void()> on_folder);

}  // namespace neap::archive
