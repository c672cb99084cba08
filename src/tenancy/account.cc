#include "tenancy/account.h"

#include "base/rare.h"

namespace neap::tenancy {
namespace {

// However many others are greedy, a tenant has this part of the host's.
constexpr std::size_t kLeastShareDivisor = 256;
// Ordinary commands are not held up by the large ones that are waiting.
constexpr std::size_t kSmallBytes = 64 * kKiB;
// Only the first in line looks, for what other tenants have freed.
constexpr Duration kLookPause = 10ms;

}  // namespace

std::size_t Account::limit_bytes(Use use) const {
  const auto [capacity, held_by_all] = *treasury_;
  const std::size_t share =
      std::max(FairShare(capacity, held_by_all, held_bytes_), capacity / kLeastShareDivisor);
  return share / 4 * (2 + static_cast<std::size_t>(use));
}

std::size_t Account::greatest_share_bytes() const {
  return FairShare(treasury_->capacity_bytes, 0, 0);
}

std::size_t Account::free_bytes(Use use) const {
  std::size_t free = SIZE_MAX;
  std::size_t held = 0;
  for (const Use each : {Use::kRequests, Use::kReplies, Use::kWork}) {
    held += kinds_.at(static_cast<std::size_t>(each)).held_bytes;
    const std::size_t limit = limit_bytes(each);
    if (each >= use) free = std::min(free, limit - std::min(limit, held));
  }
  return free;
}

Account::Record& Account::Note(Want want) {
  const Uptime now = runtime_.Now();
  Record& record = records_[want];
  if (now - record.last > kShortageMemory) record = {};
  record.last = now;
  return record;
}

std::vector<Shortage> Account::Shortages(const std::string& tenant) const {
  std::vector<Shortage> shortages;
  for (const auto& [want, record] : records_) {
    const Duration ago = runtime_.Now() - record.last;
    if (ago > kShortageMemory) continue;
    shortages.push_back({tenant, want, record.waits, record.refusals, ago, held_bytes_});
  }
  return shortages;
}

Claim& Claim::operator=(Claim&& other) noexcept {
  std::swap(use_, other.use_);
  std::swap(account_, other.account_);
  std::swap(bytes_, other.bytes_);
  return *this;
}

std::size_t Claim::most_bytes() const { return account_ ? bytes_ + account_->free_bytes(use_) : 0; }

bool Claim::Fits(std::size_t bytes) const {
  if (bytes <= bytes_) return true;
  return bytes <= most_bytes() && (bytes <= kSmallBytes || account_->kind(use_).line.idle());
}

bool Claim::TryResize(std::size_t bytes) {
  if (!Fits(bytes)) return false;
  Resize(bytes);
  return true;
}

Task<Result<>> Claim::AwaitResize(std::size_t bytes) {
  if (TryResize(bytes)) co_return {};
  if (!account_) co_return Refusal(bytes);
  // No wait would help a transaction that does not fit on an idle host.
  if (const std::size_t most = FairShare(account_->treasury_->capacity_bytes, 0, 0);
      use_ == Use::kWork && bytes > most) {
    account_->NoteRefusal(Want::kMemory);
    co_return Fail(ErrorKind::kInvalid,
                   "it needs too much memory: the limit on this host is {} MiB", most / kMiB);
  }
  Rare<"tenancy: a claim waits for memory">();
  Account& account = *account_;
  Account::Kind& kind = account.kind(use_);
  io::Runtime& runtime = account.runtime_;
  account.NoteWait(Lack(bytes));
  const Uptime began = runtime.Now();
  const Semaphore::Permit first = co_await kind.line.Acquire();
  const Uptime first_since = runtime.Now();
  // A request that has yet to be read may wait for as long as the line moves.
  const Uptime deadline = (use_ == Use::kRequests ? first_since : began) + kMemoryPatience;
  while (bytes > most_bytes()) {
    const Uptime now = runtime.Now();
    // Clients that hoard would otherwise have each new request wait in vain in its turn.
    if (now - first_since >= kMemoryPatience / 2 && now >= deadline) {
      kind.hopeless_until = now + kMemoryPatience;
    }
    if (now >= deadline || now < kind.hopeless_until) co_return Refusal(bytes);
    co_await io::WaitAtMost(runtime, kLookPause, account.freed_);
  }
  Resize(bytes);
  co_return {};
}

void Claim::Resize(std::size_t bytes) {
  if (bytes == bytes_ || !account_) return;
  const std::size_t change = bytes - bytes_;  // It may wrap around, and so may the sums.
  account_->kind(use_).held_bytes += change;
  account_->held_bytes_ += change;
  account_->treasury_->held_bytes += change;
  if (std::exchange(bytes_, bytes) > bytes) account_->freed_.NotifyAll();
}

// It is the others' doing if they are why the claim would not fit even in an empty account.
Want Claim::Lack(std::size_t bytes) const {
  const bool others_hold = account_->treasury_->held_bytes > 2 * account_->held_bytes_;
  return others_hold && bytes > account_->limit_bytes(use_) ? Want::kHostsMemory : Want::kMemory;
}

Failure Claim::Refusal(std::size_t bytes) const {
  if (!account_) return Fail(ErrorKind::kUnavailable, "a connection must log in first");
  const Want want = Lack(bytes);
  account_->NoteRefusal(want);
  return Fail(ErrorKind::kUnavailable, "{}",
              want == Want::kMemory
                  ? "this database has used up its share of the host's memory for requests, "
                    "transactions and unread replies"
                  : "other databases have left too little of the host's memory for a request or "
                    "a reply this large");
}

}  // namespace neap::tenancy
