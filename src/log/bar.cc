#include "log/bar.h"

#include "files/common.h"
#include "log/log_format.h"

namespace neap::log {

Task<Result<>> PutBar(io::Disk& disk, std::optional<Instant> date) {
  const Bytes bar(EncodeCheckpoint(Format::kV4, {.db = kBar, .data_from = date}, ""));
  NEAP_CO_TRY(co_await files::ReplaceFile(disk, CheckpointPath(kBar), bar, io::Lane::kCold));
  co_return co_await disk.SyncFolder(kCheckpointFolder);
}

Task<std::optional<Instant>> DateOfBar(io::Disk& disk) {
  std::vector<Result<std::string>> read =
      co_await disk.ReadFiles(std::vector(1, CheckpointPath(kBar)));
  if (!read.front()) co_return std::nullopt;
  const Result<Checkpoint> bar = ParseCheckpoint(Bytes(*std::move(read.front())), kBar);
  co_return bar ? bar->data_from : std::nullopt;
}

}  // namespace neap::log
