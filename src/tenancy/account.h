// tenancy/account.h: one tenant's part of the memory that a host has for requests and replies.
//
// Memory is claimed before it is taken. A tenant may hold half of what the others leave, so one can
// use an idle host well, and a few greedy ones still leave some for the rest.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "io/runtime.h"
#include "tenancy/shortage.h"

namespace neap::tenancy {

[[nodiscard]] constexpr std::size_t FairShare(std::size_t capacity, std::size_t held_by_all,
                                              std::size_t held_by_tenant) {
  return (capacity - std::min(capacity, held_by_all - held_by_tenant)) / 2;
}

// In the order in which a command needs them. Each leaves a quarter of the tenant's share to the
// next, so commands that hold the earlier kinds can always go on to finish.
enum class Use : std::uint8_t {
  kRequests,  // Unfinished or waiting requests, open transactions, watched keys and cursors.
  kReplies,   // Room for those that are coming, and those that have yet to be read.
  kWork,      // What a transaction reads and writes on the primary, until it is answered.
};

// A claim that does not fit waits this long at most.
inline constexpr Duration kMemoryPatience = 3s;

// All the accounts of a host.
struct Treasury {
  std::size_t capacity_bytes = 0;
  std::size_t held_bytes = 0;
};

class Account {
 public:
  Account(io::Runtime& runtime, std::shared_ptr<Treasury> treasury)
      : runtime_(runtime), treasury_(std::move(treasury)) {}

  [[nodiscard]] std::size_t held_bytes() const { return held_bytes_; }
  // The most that it could have for one use if it held nothing, and what it can have now.
  [[nodiscard]] std::size_t limit_bytes(Use use) const;
  [[nodiscard]] std::size_t free_bytes(Use use) const;
  // Its share while no other tenant holds anything.
  [[nodiscard]] std::size_t greatest_share_bytes() const;

  void NoteWait(Want want) { ++Note(want).waits; }
  void NoteRefusal(Want want) { ++Note(want).refusals; }
  // Those of the last kShortageMemory.
  [[nodiscard]] std::vector<Shortage> Shortages(const std::string& tenant) const;

 private:
  friend class Claim;

  struct Kind {
    std::size_t held_bytes = 0;
    Semaphore line{1};
    Uptime hopeless_until{};
  };
  struct Record {
    std::uint64_t waits = 0;
    std::uint64_t refusals = 0;
    Uptime last{};
  };

  [[nodiscard]] Kind& kind(Use use) { return kinds_.at(static_cast<std::size_t>(use)); }
  Record& Note(Want want);

  io::Runtime& runtime_;
  std::shared_ptr<Treasury> treasury_;
  std::size_t held_bytes_ = 0;
  std::array<Kind, 3> kinds_;
  Signal freed_;
  std::map<Want, Record> records_;
};

// Some of an account's memory. It may outlive the host, as bytes in a closing connection do.
// With no account it gets nothing.
class Claim {
 public:
  explicit Claim(Use use, std::shared_ptr<Account> account = nullptr)
      : use_(use), account_(std::move(account)) {}
  Claim(Claim&& other) noexcept
      : use_(other.use_),
        account_(std::move(other.account_)),
        bytes_(std::exchange(other.bytes_, 0)) {}
  Claim& operator=(Claim&& other) noexcept;
  ~Claim() { Resize(0); }

  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  // How large it could be now.
  [[nodiscard]] std::size_t most_bytes() const;

  // Whether it could be that large without waiting. Shrinking always works.
  [[nodiscard]] bool Fits(std::size_t bytes) const;
  [[nodiscard]] bool TryResize(std::size_t bytes);
  // Waits in line if need be. The error is kUnavailable, and says whose doing that is.
  Task<Result<>> AwaitResize(std::size_t bytes);
  // For memory that is in use already, whether or not it fits.
  void Resize(std::size_t bytes);
  // Why it can't have that many. It is recorded as a refusal.
  [[nodiscard]] Failure Refusal(std::size_t bytes) const;

 private:
  [[nodiscard]] Want Lack(std::size_t bytes) const;

  Use use_;
  std::shared_ptr<Account> account_;
  std::size_t bytes_ = 0;
};

}  // namespace neap::tenancy
