#include "host/reports/rewrite_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/checksum.h"
#include "base/codec.h"
#include "catalog/partitions.h"
#include "files/common.h"

namespace neap::host {
namespace {

constexpr char kFolder[] = "rewrites";
constexpr std::string_view kMagic = "NEAPRWR\x01";

// Twelve whole intervals, wherever in one the reader starts.
constexpr int kKeptIntervals = 14;
constexpr std::size_t kMostUnwritten = 100'000;
constexpr Duration kWritePause = 20ms;
constexpr Duration kSyncPause = 1s;

struct Batch {
  std::uint64_t checksum = 0;
  Bytes rows;
};

std::string PathOf(std::uint64_t number) {
  return fmt::format("{}/{}", kFolder, files::NameOf<1>({number}));
}

}  // namespace

void RewriteLog::Add(RecordedRewrite row) {
  if (unwritten_.size() == kMostUnwritten) return;
  unwritten_.push_back(std::move(row));
  if (unwritten_.size() == 1) scope_.Spawn(WriteSoon());
}

Task<> RewriteLog::WriteSoon() {
  co_await io::Sleep(runtime_, kWritePause);
  const Semaphore::Permit lock = co_await lock_.Acquire();
  if (const Result<> written = co_await Write(); !written) {
    spdlog::warn("some rewrites are missing from the record: {}", written.error().message);
    if (!settling_) scope_.Spawn(SettleFolder());
  }
}

// A crash or a failure may have left a removal unsynced, and no more rows may ever come.
Task<> RewriteLog::SettleFolder() {
  settling_ = true;
  while (!co_await disk_.CreateFolder(kFolder) || !co_await disk_.SyncFolder(kFolder))
    co_await io::Sleep(runtime_, files::kDiskRetryDelay);
  settling_ = false;
}

Task<Result<>> RewriteLog::Write() {
  if (unwritten_.empty()) co_return {};
  const Bytes rows(Encode(std::exchange(unwritten_, {})));
  if (!last_ || sizes_.rbegin()->second >= limits_.file_bytes) NEAP_CO_TRY(co_await StartFile());

  std::uint64_t& size = sizes_.rbegin()->second;
  const Bytes bytes(std::string(size == 0 ? kMagic : "") +
                    Encode(Batch{Checksum(rows.view()), rows}));
  const bool sync = runtime_.Now() - synced_ >= kSyncPause;
  if (sync) synced_ = runtime_.Now();
  NEAP_CO_TRY(co_await (sync ? last_->WriteAndSync(size, bytes, io::Lane::kBulk)
                             : last_->Write(size, bytes, io::Lane::kBulk)));
  size += bytes.size();
  co_return {};
}

Task<Result<>> RewriteLog::Open() {
  if (opened_) co_return {};
  NEAP_CO_LET(const auto entries, co_await files::OpenFolder(disk_, kFolder));
  for (const io::FolderEntry& entry : entries) {
    if (const auto name = files::ParseName<1>(entry.name)) sizes_[(*name)[0]] = entry.size_bytes;
  }
  opened_ = true;
  co_return {};
}

Task<> RewriteLog::Reopen() {
  const Semaphore::Permit lock = co_await lock_.Acquire();
  last_.reset();
  sizes_.clear();
  opened_ = false;
}

Task<Result<>> RewriteLog::StartFile() {
  last_.reset();
  NEAP_CO_TRY(co_await Open());
  const std::uint64_t number = sizes_.empty() ? 0 : sizes_.rbegin()->first + 1;
  const auto wanted = [this](const RecordedRewrite& row) {
    return runtime_.WallTime() - row.rewrite.finished < kKeptIntervals * row.rewrite.interval;
  };
  while (!sizes_.empty()) {
    const std::uint64_t oldest = sizes_.begin()->first;
    const auto rows = co_await ReadFile(oldest);
    const bool kept =
        rows ? std::ranges::any_of(*rows, wanted) : rows.error().kind == ErrorKind::kSystem;
    if (kept && sizes_.size() < limits_.files) break;
    NEAP_CO_TRY(co_await files::RemoveIfThere(disk_, PathOf(oldest)));
    sizes_.erase(oldest);
  }
  NEAP_CO_LET(last_, co_await disk_.Create(PathOf(number)));
  sizes_[number] = 0;
  co_return co_await disk_.SyncFolder(kFolder);
}

// Returns the rows before the first torn or damaged batch.
Task<Result<std::vector<RecordedRewrite>>> RewriteLog::ReadFile(std::uint64_t number) {
  NEAP_CO_LET(const auto file, co_await disk_.Open(PathOf(number)));
  NEAP_CO_LET(const Bytes all, co_await file->Read(0, sizes_.at(number), io::Lane::kBulk));
  std::vector<RecordedRewrite> rows;
  if (!all.view().starts_with(kMagic)) co_return rows;
  const Bytes batches = all.Share(all.view().substr(kMagic.size()));
  for (Decoder decoder(batches); !decoder.rest().empty();) {
    const auto batch = decoder.Take<Batch>();
    auto more = Decode<std::vector<RecordedRewrite>>(batch.rows);
    if (!more || Checksum(batch.rows.view()) != batch.checksum) break;
    std::ranges::move(*more, std::back_inserter(rows));
  }
  co_return rows;
}

Task<Result<RewritePage>> RewriteLog::Read(ListRewrites request, Rows rows) {
  const Semaphore::Permit lock = co_await lock_.Acquire();
  std::ignore = co_await Write();  // A full disk can still be read.
  NEAP_CO_TRY(co_await Open());
  RewritePage page;
  auto file = sizes_.lower_bound(request.page);
  if (file == sizes_.end()) co_return page;
  NEAP_CO_LET(page.rows, co_await ReadFile(file->first));
  std::erase_if(page.rows, [&](const RecordedRewrite& row) {
    return (row.missed_deadline && rows == Rows::kRewrites) ||
           (!request.db.empty() && row.db != request.db &&
            catalog::WholeName(row.db) != request.db);
  });
  if (++file != sizes_.end()) page.next = file->first;
  co_return page;
}

}  // namespace neap::host
