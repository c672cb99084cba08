// host/reports/usage_archive.h: keeps the sheets of usage in the archive, so that they outlive the
// site. See docs/formats/archive.md.
#pragma once

#include "archive/vault.h"
#include "host/reports/sheet_store.h"

namespace neap::host {

// Stored bytes are counted even while all tenants are idle, so it is not the archive's `every`.
inline constexpr Duration kUsageArchivedEvery = 1h;

// Uploads each sheet of which this host has a later version, whichever host counted it.
Task<> ArchiveUsageForEver(io::Runtime& runtime, SheetStore& sheets,
                           std::function<Result<archive::Vault>()> open);

// The latest version of each.
Task<Result<std::vector<SheetId>>> ListArchivedSheets(const archive::Vault& vault);
Task<Result<Sheet>> ReadArchivedSheet(const archive::Vault& vault, SheetId id);

}  // namespace neap::host
