#include "host/copies/loans.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "base/rare.h"
#include "host/copies/sealing.h"

namespace neap::host {
namespace {

constexpr Duration kReviewPause = 200ms;
// In intervals. It leaves most of the lateness that is allowed for freeing the file.
constexpr double kLongestAge = 1.02;
// The longer a copy has taken, the earlier its files are sealed, up to this share of the interval
// before a purge. So a quick one has next to nothing sealed, and a slow one time for a herd.
constexpr int kLongestLeadShare = 4;
constexpr int kTriesPerInterval = 200;
constexpr std::size_t kSealsAtOnce = 16;

// Whether `db purge` is waiting for this file, and only the loan keeps it.
bool HoldsUpARequest(const replication::Store& store, FileId file, Instant floor) {
  return floor < store.record().settings.purge_before && !store.holdings().needs(file);
}

}  // namespace

void Loans::Lend(rpc::Channel& borrower, DbId db, const engine::Snapshot& snapshot, Instant now) {
  Loan& loan = loans_.emplace_back(borrower.weak_from_this(), db,
                                   now.time_since_epoch() - runtime_.Now().time_since_epoch(),
                                   runtime_.Now());
  for (const files::FileRef& file : snapshot.files) loan.files[file->id()].file = file;
  for (const auto& [info, floor] : engine::OldestFirst(snapshot.manifest)) {
    if (const auto lent = loan.files.find(info.id); lent != loan.files.end())
      lent->second.floor = floor;
  }
  Review();
}

void Loans::OnBorrow(const rpc::Channel& borrower, Borrow message) {
  for (Loan& loan : loans_) {
    if (loan.borrower.lock().get() != &borrower) continue;
    for (auto& [file, key] : message.wanted) {
      if (const auto lent = loan.files.find(file); lent != loan.files.end())
        lent->second.key = std::move(key);
    }
    for (const FileId file : message.returned) {
      loan.files.erase(file);
      loan.sealed.erase(file);
    }
  }
}

Result<FileId> Loans::Find(const rpc::Channel& borrower, FindSealed request) const {
  for (const Loan& loan : loans_) {
    const auto sealed = loan.sealed.find(request.original);
    if (loan.borrower.lock().get() == &borrower && sealed != loan.sealed.end())
      return sealed->second->id();
  }
  return Fail(ErrorKind::kNotFound, "it has no sealed copy");
}

Instant Loans::TimeOf(const Loan& loan) const {
  return Instant(runtime_.Now().time_since_epoch() + loan.clock_offset);
}

void Loans::Review() {
  loans_.remove_if([this](Loan& loan) { return !Review(loan); });
  if (!loans_.empty()) timer_.Set(kReviewPause, [this] { Review(); });
}

bool Loans::Review(Loan& loan) {
  const std::shared_ptr<rpc::Channel> borrower = loan.borrower.lock();
  const replication::Replica* const replica = replicas_.Find(loan.db);
  // Neither a drop nor a drain waits for a copy.
  if (!borrower || borrower->closed() || replica == nullptr || !replica->store().member())
    return false;
  const std::uint64_t received = borrower->received_bytes();
  if (std::exchange(loan.received_bytes, received) != received) loan.heard = runtime_.Now();
  // Nothing more is sealed for a borrower that may have died.
  const Duration silence = runtime_.Now() - loan.heard;
  if (silence > 1min) loan.files.clear();
  if (silence > std::max<Duration>(replica->record().settings.interval, 2s)) return false;
  Recall(loan, replica->store());
  if (loan.sealing.empty()) SealInTime(loan, replica->store());
  return true;
}

void Loans::Recall(Loan& loan, const replication::Store& store) {
  Instant due = TimeOf(loan) - Scale(store.record().settings.interval, kLongestAge);
  // While the database's own files are as old, it is not the loan that makes it late.
  if (std::ranges::any_of(loan.files, [due](auto& entry) { return entry.second.floor < due; })) {
    due = std::min(due, engine::PurgedThrough(store.history().manifest()).value_or(due));
  }
  std::erase_if(loan.files, [&](const auto& entry) {
    const auto& [id, lent] = entry;
    return lent.floor < due || (lent.key.empty() && HoldsUpARequest(store, id, lent.floor));
  });
  // A file leaves the manifest with the floor of the whole database.
  for (const auto& [id, lent] : loan.files) lent.file->RaiseFloor(lent.floor);
}

void Loans::SealInTime(Loan& loan, const replication::Store& store) {
  const Duration interval = store.record().settings.interval;
  const Duration lead =
      kReviewPause + std::min(2 * (runtime_.Now() - loan.began), interval / kLongestLeadShare);
  const bool may_try = runtime_.Now() >= loan.next_try;
  std::vector<std::pair<Duration, FileId>> due;  // With the time that each has left.
  for (const auto& [id, lent] : loan.files) {
    if (lent.key.empty()) continue;
    const Duration left = lent.floor + interval - TimeOf(loan);
    if (HoldsUpARequest(store, id, lent.floor)) {
      due.emplace_back(std::min(left, files::Unhurried(interval).copy), id);
    } else if (may_try && left <= lead) {
      due.emplace_back(left, id);
    }
  }
  if (due.empty()) return;
  std::ranges::sort(due);
  loan.sealing.Spawn([](Loans& loans, Loan& its, auto files) -> Task<> {
    const auto seal = [&](std::size_t i) {
      return loans.Seal(its, files[i].second, files[i].first / (2 * std::ssize(files)));
    };
    std::ignore = co_await ForEach(files.size(), kSealsAtOnce, seal, AfterFailure::kGoOn);
  }(*this, loan, std::move(due)));
}

// One that fails is tried again, unless a request is waiting for it.
Task<Result<>> Loans::Seal(Loan& loan, FileId file, Duration within) {
  const auto before = loan.files.find(file);
  const replication::Replica* replica = replicas_.Find(loan.db);
  if (before == loan.files.end() || replica == nullptr) co_return {};
  Result<files::FileRef> sealed = co_await WriteSealed(replica->context().files, loan.db, file,
                                                       before->second.key, within, TimeOf(loan));
  const auto lent = loan.files.find(file);
  replica = replicas_.Find(loan.db);
  if (lent == loan.files.end() || replica == nullptr) co_return {};
  if (sealed) {
    Rare<"host: a file was sealed for a slow copy">();
    loan.sealed[file] = *std::move(sealed);
  } else if (!HoldsUpARequest(replica->store(), file, lent->second.floor)) {
    loan.next_try = runtime_.Now() + replica->record().settings.interval / kTriesPerInterval;
    co_return {};
  }
  OPENSSL_cleanse(lent->second.key.data(), lent->second.key.size());
  loan.files.erase(lent);
  co_return {};
}

}  // namespace neap::host
