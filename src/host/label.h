// host/label.h: the file that says whose a data folder is. See docs/formats/label.md.
#pragma once

#include <optional>

#include "base/format.h"
#include "base/ids.h"
#include "catalog/cluster_id.h"
#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

inline constexpr const char* kLabelPath = "label";

struct Label {
  Format format = Format::kV1;  // Nothing in the folder is newer.
  // Absent while the folder is older than labels, and nothing has shown which cluster it is of.
  std::optional<catalog::ClusterId> cluster;
  NodeName host;

  bool operator==(const Label&) const = default;
};

// Waits out read errors. Fails with kDamaged if the label is missing or unsound, with kTooNew, or
// with kSystem if it cannot be opened.
Task<Result<Label>> ReadLabel(io::Runtime& runtime, io::Disk& disk);
// Atomic, and durable on return.
Task<Result<>> WriteLabel(io::Disk& disk, const Label& label);

}  // namespace neap::host
