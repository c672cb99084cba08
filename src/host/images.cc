#include "host/images.h"

namespace neap::host {
namespace {

constexpr Duration kExportLimit = 90s;
constexpr Duration kReviewPause = 200ms;
constexpr std::size_t kFilesAtOnce = 16;

}  // namespace

Task<Result<std::vector<files::FileRef>>> CopyFiles(files::FileStore& store, rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into, Duration interval) {
  const Instant floor = engine::PurgedThrough(manifest).value_or(Instant{});
  const std::vector<FileInfo> infos = engine::Files(manifest);
  files::Terms terms{
      .purpose = files::Purpose::kCopy, .within = files::Unhurried(interval).copy, .db = into};
  for (const FileInfo& info : infos) terms.write_bytes += info.size_bytes;
  const files::ErrandRef errand = store.errands().Begin(terms);
  NEAP_CO_TRY(co_await errand->Reserve());

  std::vector<files::FileRef> files(infos.size());
  const files::Supply supply{from, {"the source"}, &channel};
  NEAP_CO_TRY(co_await ForEach(infos.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(files[i], co_await store.FetchFrom(into, infos[i], supply, floor, errand));
    co_return {};
  }));
  co_return files;
}

Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval, Task<Result<>> vet) {
  const auto channel = rpc::Channel::Dial(runtime, network, primary, nullptr);
  NEAP_CO_TRY(co_await channel->Greeted(2s));
  CopiedImage copy;
  NEAP_CO_LET(copy.image, co_await channel->Call(Export{from}, kExportLimit));
  NEAP_CO_TRY(co_await vet);
  NEAP_CO_LET(copy.files,
              co_await CopyFiles(store, *channel, copy.image.manifest, from, into, interval));
  co_return copy;
}

Task<Result<>> MatchFamilies(catalog::Catalog& catalog, catalog::Database copy, DbId source) {
  NEAP_CO_LET(const catalog::Database original, co_await catalog.Get(source));
  const engine::Settings& own = copy.settings;
  std::vector<std::string> families = original.settings.families;
  if (std::ranges::mismatch(families, own.families).in1 == families.end()) co_return {};
  const auto lacks = [](const std::vector<std::string>& names, const std::string& name) {
    return std::ranges::count(names, name) == 0;
  };
  for (const std::string& name : own.families) {
    if (lacks(families, name)) families.push_back(name);
  }
  catalog::Database next = copy;
  engine::Settings& settings = next.settings;
  settings.retention.clear();
  for (const std::string& name : families) {
    settings.retention.push_back(
        (lacks(own.families, name) ? original.settings : own).RetentionOf(name));
  }
  while (!settings.retention.empty() && settings.retention.back() == engine::Retention{}) {
    settings.retention.pop_back();
  }
  settings.added_families += families.size() - own.families.size();
  settings.families = std::move(families);
  if (copy.config.in_sync.empty()) NEAP_CO_TRY(co_await catalog.Swap(copy, std::move(next)));
  co_return Fail(ErrorKind::kUnavailable, "its source, {}, has new column families", original.name);
}

void Loans::Lend(rpc::Channel& borrower, std::vector<files::FileRef> files,
                 std::function<Duration()> interval) {
  loans_.push_back(
      {borrower.weak_from_this(), std::move(files), std::move(interval), runtime_.Now()});
  Review();
}

void Loans::Review() {
  const Uptime now = runtime_.Now();
  loans_.remove_if([now](Loan& loan) {
    const std::shared_ptr<rpc::Channel> borrower = loan.borrower.lock();
    if (!borrower || borrower->closed()) return true;
    const std::uint64_t received = borrower->received_bytes();
    if (std::exchange(loan.received_bytes, received) != received) loan.heard = now;
    // A borrower that has died must not put off a purge.
    return now - loan.heard > std::clamp<Duration>(loan.interval() / 4, 2s, 1min);
  });
  if (!loans_.empty()) timer_.Set(kReviewPause, [this] { Review(); });
}

}  // namespace neap::host
