#include "host/images.h"

#include <map>
#include <set>

#include "host/sealing.h"

namespace neap::host {
namespace {

constexpr Duration kExportLimit = 90s;
constexpr Duration kReviewPause = 200ms;
constexpr std::size_t kFilesAtOnce = 16;
// In intervals. It leaves most of the lateness that is allowed for freeing the file.
constexpr double kLongestAge = 1.02;

// The source's come first, and then any others that the copy has been given.
void TakeFamilies(engine::Settings& copy, const engine::Settings& source) {
  std::vector<std::string> families = source.families;
  if (std::ranges::mismatch(families, copy.families).in1 == families.end()) return;
  const auto lacks = [](const std::vector<std::string>& names, const std::string& name) {
    return std::ranges::count(names, name) == 0;
  };
  for (const std::string& name : copy.families) {
    if (lacks(families, name)) families.push_back(name);
  }
  std::vector<engine::Retention> retention;
  retention.reserve(families.size());
  for (const std::string& name : families) {
    retention.push_back((lacks(copy.families, name) ? source : copy).RetentionOf(name));
  }
  while (!retention.empty() && retention.back() == engine::Retention{}) retention.pop_back();
  copy.added_families += families.size() - copy.families.size();
  copy.families = std::move(families);
  copy.retention = std::move(retention);
}

// `files` has what earlier tries copied, and gains what this one does. `borrower` may be null.
Task<Result<>> CopyMissing(files::FileStore& store, rpc::Channel& channel,
                           const engine::Manifest& manifest, DbId from, DbId into,
                           Duration interval, Borrower* borrower,
                           std::vector<files::FileRef>& files) {
  const auto have = [borrower](FileId file) {
    if (borrower != nullptr) borrower->Have(file);
  };
  const auto read = [&](files::ReadChunk request, Duration limit) {
    return borrower != nullptr ? borrower->Read(request, limit) : channel.Call(request, limit);
  };
  const Instant floor = engine::PurgedThrough(manifest).value_or(Instant{});
  std::vector<FileInfo> missing;
  std::vector<files::FileRef> kept;
  files::Terms terms{
      .purpose = files::Purpose::kCopy, .within = files::Unhurried(interval).copy, .db = into};
  for (const auto& [info, unused] : engine::OldestFirst(manifest)) {
    if (files::FileRef file = store.Find(into, info.id)) {
      have(info.id);
      file->RaiseFloor(floor);
      kept.push_back(std::move(file));
    } else {
      missing.push_back(info);
      terms.write_bytes += info.size_bytes;
    }
  }
  files = std::move(kept);
  const files::ErrandRef errand = store.errands().Begin(terms);
  NEAP_CO_TRY(co_await errand->Reserve());
  const files::Supply supply{from, {"the source"}, read};
  co_return co_await ForEach(missing.size(), kFilesAtOnce, [&](std::size_t i) -> Task<Result<>> {
    NEAP_CO_LET(auto file, co_await store.FetchFrom(into, missing[i], supply, floor, errand));
    have(file->id());
    files.push_back(std::move(file));
    co_return {};
  });
}

}  // namespace

Task<Result<std::vector<files::FileRef>>> CopyFiles(files::FileStore& store, rpc::Channel& channel,
                                                    const engine::Manifest& manifest, DbId from,
                                                    DbId into, Duration interval) {
  std::vector<files::FileRef> files;
  NEAP_CO_TRY(co_await CopyMissing(store, channel, manifest, from, into, interval, nullptr, files));
  co_return files;
}

Task<Result<CopiedImage>> CopyImage(io::Runtime& runtime, io::Network& network,
                                    files::FileStore& store, rpc::Peer primary, DbId from,
                                    DbId into, Duration interval,
                                    std::function<Task<Result<>>()> vet) {
  for (CopiedImage copy;;) {
    const auto channel = rpc::Channel::Dial(runtime, network, primary, nullptr);
    NEAP_CO_TRY(co_await channel->Greeted(2s));
    NEAP_CO_LET(copy.image, co_await channel->Call(Export{from}, kExportLimit));
    Borrower borrower(runtime, *channel, from, copy.image, interval);
    NEAP_CO_TRY(co_await vet());
    std::set<FileId> earlier;
    for (const files::FileRef& file : copy.files) earlier.insert(file->id());
    const Result<> copied = co_await CopyMissing(store, *channel, copy.image.manifest, from, into,
                                                 interval, &borrower, copy.files);
    if (copied) co_return copy;
    if (copy.files.empty() || earlier.contains(copy.files.back()->id())) {
      co_return Failure(copied.error());
    }
  }
}

Task<Result<>> MatchSource(catalog::Catalog& catalog, catalog::Database copy, DbId source) {
  NEAP_CO_LET(const catalog::Database original, co_await catalog.Get(source));
  catalog::Database next = copy;
  TakeFamilies(next.settings, original.settings);
  // A database that is made from a template has phases and a password of its own.
  if (copy.settings.identity.phase_seed == original.settings.identity.phase_seed &&
      copy.templates == original.templates && !original.dropped) {
    next.passwords = original.passwords;
  }
  if (next.settings == copy.settings && next.passwords == copy.passwords) co_return {};
  if (copy.config.in_sync.empty()) NEAP_CO_TRY(co_await catalog.Swap(copy, std::move(next)));
  co_return Fail(ErrorKind::kUnavailable, "its source, {}, has changed", original.name);
}

void Loans::Lend(rpc::Channel& borrower, const engine::Snapshot& snapshot, Instant now,
                 std::function<Lender()> lender) {
  std::map<FileId, files::FileRef> files;
  for (const files::FileRef& file : snapshot.files) files[file->id()] = file;
  std::deque<Lent> lent;
  for (const auto& [info, floor] : engine::OldestFirst(snapshot.manifest)) {
    if (files.contains(info.id)) lent.push_back({files[info.id], floor});
  }
  const Uptime uptime = runtime_.Now();
  loans_.push_back({borrower.weak_from_this(), std::move(lent),
                    now.time_since_epoch() - uptime.time_since_epoch(), std::move(lender), uptime});
  Review();
}

Result<> Loans::AddSealed(const rpc::Channel& borrower, FileId original, files::FileRef sealed) {
  const auto loan = std::ranges::find(loans_, &borrower,
                                      [](const Loan& each) { return each.borrower.lock().get(); });
  if (loan == loans_.end()) return Fail(ErrorKind::kNotFound, "the loan has ended");
  loan->sealed[original] = std::move(sealed);
  return {};
}

void Loans::Recall(Loan& loan, const Lender& lender) {
  // Neither a drop nor a drain waits for a copy.
  if (lender.manifest == nullptr) loan.sealed.clear();
  Instant due(runtime_.Now().time_since_epoch() + loan.clock_offset -
              Scale(lender.interval, kLongestAge));
  // While the database's own files are as old, it is not the loan that makes it late.
  if (lender.manifest != nullptr && !loan.files.empty() && loan.files.front().floor < due) {
    due = std::min(due, engine::PurgedThrough(*lender.manifest).value_or(due));
  }
  while (!loan.files.empty() && loan.files.front().floor < due) loan.files.pop_front();
  // A file leaves the manifest with the floor of the whole database.
  for (const auto& [file, floor] : loan.files) file->RaiseFloor(floor);
}

void Loans::Review() {
  const Uptime now = runtime_.Now();
  loans_.remove_if([this, now](Loan& loan) {
    const std::shared_ptr<rpc::Channel> borrower = loan.borrower.lock();
    if (!borrower || borrower->closed()) return true;
    const std::uint64_t received = borrower->received_bytes();
    if (std::exchange(loan.received_bytes, received) != received) loan.heard = now;
    const Lender lender = loan.lender();
    Recall(loan, lender);
    // A borrower that has died must not put off a purge. What it has had sealed puts off none.
    const Duration silence = now - loan.heard;
    if (silence > std::clamp<Duration>(lender.interval / 4, 2s, 1min)) loan.files.clear();
    return silence > std::max<Duration>(lender.interval, 2s);
  });
  if (!loans_.empty()) timer_.Set(kReviewPause, [this] { Review(); });
}

}  // namespace neap::host
