// cli/operate/receipt.h: the signed record of an erasure, for an auditor.
#pragma once

#include <optional>
#include <string>

#include "admin/erasing.h"
#include "cli/operate/operating.h"

namespace neap::cli {

// Where to write one, if at all.
using ReceiptFile = std::optional<std::string>;

CLI::Option* AddReceiptFlag(CLI::App& command, ReceiptFile& file);
// Before anything is erased.
Result<> CheckCanWrite(const ReceiptFile& file);

Task<Result<>> WritePurgeReceipt(admin::Cluster& cluster, const OperatingOptions& options,
                                 const ReceiptFile& file, const admin::Purge& purge);
// `before` is the record as it was before the drop.
Task<Result<>> WriteDropReceipt(admin::Cluster& cluster, const OperatingOptions& options,
                                const ReceiptFile& file, const admin::Partitions& before,
                                std::span<const admin::DatabaseView> after,
                                const purge::Elsewhere& elsewhere);

}  // namespace neap::cli
