// host/custody/label.h: the file that says whose a data folder is. See docs/formats/label.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/format.h"
#include "base/ids.h"
#include "catalog/cluster_id.h"
#include "catalog/folders.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

inline constexpr const char* kLabelPath = "label";
// A second copy, since a folder that loses its id can't be told from a stranger.
inline constexpr const char* kSpareLabelPath = "label-spare";

using catalog::FolderId;
using catalog::ParseFolderId;

struct Label {
  Format format = Format::kV1;  // Nothing in the folder is newer.
  // Absent while the folder is older than labels, and nothing has shown which cluster it is of.
  std::optional<catalog::ClusterId> cluster;
  NodeName host;
  std::optional<FolderId> folder;  // Version 0.2 gave none to a host's only folder.
  std::vector<FolderId> folders;   // All of the host's, once it has had several.
  std::uint64_t place = 0;         // Where it lay when a start last took over. See catalog::Seat.

  bool operator==(const Label&) const = default;
};

[[nodiscard]] Result<Label> ParseLabel(std::string_view text);
// Waits out read errors. Fails with kDamaged if the label is missing or unsound, with kTooNew, or
// with kSystem if it cannot be opened.
Task<Result<Label>> ReadLabel(io::Runtime& runtime, io::Disk& disk, const char* path = kLabelPath);
// Atomic, and durable on return.
Task<Result<>> WriteLabel(io::Disk& disk, const Label& label, const char* path = kLabelPath);

}  // namespace neap::host
