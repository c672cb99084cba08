#include "host/images.h"

namespace neap::host {
namespace {

constexpr Duration kExportLimit = 90s;
constexpr Duration kReviewPause = 200ms;

}  // namespace

Task<Result<std::vector<files::FileRef>>> CopyFiles(files::FileStore& store, rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into) {
  const Instant floor = engine::PurgedThrough(manifest).value_or(Instant{});
  std::vector<Task<Result<files::FileRef>>> fetches;
  for (const FileInfo& file : engine::Files(manifest)) {
    fetches.push_back(store.FetchFrom(into, file, {from, {"the source"}, &channel}, floor));
  }
  std::vector<files::FileRef> files;
  for (Result<files::FileRef>& fetched : co_await WhenAll(std::move(fetches))) {
    NEAP_CO_LET(files.emplace_back(), std::move(fetched));
  }
  co_return files;
}

Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into) {
  const auto channel = rpc::Channel::Dial(runtime, network, primary, nullptr);
  NEAP_CO_TRY(co_await channel->Greeted(2s));
  CopiedImage copy;
  NEAP_CO_LET(copy.image, co_await channel->Call(Export{from}, kExportLimit));
  NEAP_CO_LET(copy.files, co_await CopyFiles(store, *channel, copy.image.manifest, from, into));
  co_return copy;
}

void Loans::Lend(rpc::Channel& borrower, std::vector<files::FileRef> files, Duration idle_limit) {
  loans_.push_back({borrower.weak_from_this(), std::move(files), idle_limit, runtime_.Now()});
  Review();
}

void Loans::Review() {
  const Uptime now = runtime_.Now();
  loans_.remove_if([now](Loan& loan) {
    const std::shared_ptr<rpc::Channel> borrower = loan.borrower.lock();
    if (!borrower || borrower->closed()) return true;
    const std::uint64_t received = borrower->received_bytes();
    if (std::exchange(loan.received_bytes, received) != received) loan.heard = now;
    return now - loan.heard > loan.idle_limit;
  });
  if (!loans_.empty()) timer_.Set(kReviewPause, [this] { Review(); });
}

}  // namespace neap::host
