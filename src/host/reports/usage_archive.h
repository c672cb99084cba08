// host/reports/usage_archive.h: keeps the sheets of usage in the archive, so that they outlive the
// site. See docs/formats/archive.md.
#pragma once

#include "archive/vault.h"
#include "host/reports/sheet_store.h"

namespace neap::host {

// Stored bytes are counted even while all tenants are idle, and then the store is left in peace.
inline constexpr Duration kUsageArchivedEvery = 1h;

// Uploads this host's own sheet within the archive's `every` of anything that a tenant has done.
// Once an hour it uploads each of which it has a later version, whichever host counted it.
Task<> ArchiveUsageForEver(io::Runtime& runtime, NodeName self, SheetStore& sheets,
                           std::function<Result<archive::Vault>()> open);

// The latest version of each.
Task<Result<std::vector<SheetId>>> ListArchivedSheets(const archive::Vault& vault);
// That version, or a later one.
Task<Result<Sheet>> ReadArchivedSheet(const archive::Vault& vault, SheetId id);

}  // namespace neap::host
