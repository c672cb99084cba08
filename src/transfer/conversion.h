// transfer/conversion.h: turns a snapshot of Redis into the run files of a database.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/format.h"
#include "engine/manifest.h"
#include "engine/settings.h"
#include "rdb/input.h"
#include "transfer/position.h"
#include "transfer/sorter.h"

namespace neap::transfer {

struct ConversionPlan {
  engine::Settings settings;  // The database has at least these families.
  std::uint8_t most_families = 0;
  Instant now{};  // Keys and fields that have expired by then are left out.
  SortOptions sort;
  // For a snapshot that commands will follow. Expired keys are then kept: those may renew them.
  std::optional<Position> position;
  std::uint16_t partitions = 1;   // Each gets the keys of its SlotSet::EvenShare.
  Format format = kNewestFormat;  // The cluster's.
};

// Another thread may watch it.
struct ConversionProgress {
  std::atomic<std::uint64_t> read_bytes = 0;
  std::atomic<std::uint64_t> written_bytes = 0;
};

struct SnapshotCounts {
  std::uint64_t keys = 0;
  std::uint64_t expired_keys = 0;
  std::uint64_t expired_fields = 0;
  std::map<std::string, std::uint64_t> omitted;  // See rdb::Sink::OnOmitted.
};

struct Converted {
  SnapshotCounts counts;
  std::uint64_t checksum = 0;               // Of the snapshot.
  std::vector<engine::Manifest> manifests;  // By partition. The last family is the hidden one.
  // A file's id follows from its bytes, so a host can keep what an earlier run sent it.
  ScratchFiles files;
};

// It blocks. An error names the offset or the key.
Result<Converted> Convert(rdb::Source source, Scratch& scratch, const ConversionPlan& plan,
                          ConversionProgress& progress);

}  // namespace neap::transfer
