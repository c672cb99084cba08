// host/label.h: the file that says whose a data folder is. See docs/formats/label.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/format.h"
#include "base/ids.h"
#include "catalog/cluster_id.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

inline constexpr const char* kLabelPath = "label";

enum class FolderId : std::uint64_t {};

[[nodiscard]] std::string ToString(FolderId id);
[[nodiscard]] Result<FolderId> ParseFolderId(std::string_view text);

struct Label {
  Format format = Format::kV1;  // Nothing in the folder is newer.
  // Absent while the folder is older than labels, and nothing has shown which cluster it is of.
  std::optional<catalog::ClusterId> cluster;
  NodeName host;
  // Once the host has had several folders: this one, and all of them.
  std::optional<FolderId> folder;
  std::vector<FolderId> folders;

  bool operator==(const Label&) const = default;
};

[[nodiscard]] Result<Label> ParseLabel(std::string_view text);
// Waits out read errors. Fails with kDamaged if the label is missing or unsound, with kTooNew, or
// with kSystem if it cannot be opened.
Task<Result<Label>> ReadLabel(io::Runtime& runtime, io::Disk& disk);
// Atomic, and durable on return.
Task<Result<>> WriteLabel(io::Disk& disk, const Label& label);

}  // namespace neap::host
