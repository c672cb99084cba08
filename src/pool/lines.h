// pool/lines.h: a host's connections to workers, and what it remembers of those that failed it.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "pool/attempt.h"
#include "schedule/search.h"

namespace neap::pool {

// The pool's addresses now.
using Workers = std::function<const std::vector<Address>&()>;

class Lines {
 public:
  struct Wish {
    // Not these. Take adds the one that it returns, and those that it can't reach.
    std::set<Address>& tried;
    bool paid = false;       // The caller has paid for a handshake.
    bool desperate = false;  // If no other is left, one that was down lately will do.
    std::optional<Address> only;
  };

  Lines(io::Runtime& runtime, io::Network& network, Workers workers)
      : runtime_(runtime), network_(network), workers_(std::move(workers)), sweep_(runtime) {}

  // A line to a worker picked at random. Fails with kUnavailable.
  Task<Result<std::unique_ptr<Line>>> Take(Wish wish);
  // For a line whose worker has just answered.
  void Keep(std::unique_ptr<Line> line);
  // How many workers are left, not counting those that are shunned.
  [[nodiscard]] std::size_t Untried(const std::set<Address>& tried) const;

  // Each leaves the worker out for a while: longer each time that it fails again.
  void OnDown(const Address& worker);
  void OnSlow(const Address& worker);

 private:
  enum Standing : std::uint8_t { kGood, kDown, kSlow };

  struct Dialling {
    Uptime began;
    std::optional<Result<>> outcome;
  };
  struct Grudge {
    Uptime until;
    Duration length;
    bool slow = false;
  };
  using Dials = std::map<Address, std::shared_ptr<Dialling>>;

  [[nodiscard]] Standing Rank(const Address& worker) const;
  [[nodiscard]] std::optional<Address> Pick(const Wish& wish, const Dials& awaited);
  [[nodiscard]] std::unique_ptr<Line> TakeIdle(const Address& worker, Wish& wish);
  [[nodiscard]] std::optional<Address> AnyIdle(const Wish& wish);
  [[nodiscard]] bool MayDialUnearned() const;
  Task<> Dial(Address worker, std::shared_ptr<Dialling> dialling);
  void Shun(const Address& worker, Duration least, bool slow);
  void Sweep();

  io::Runtime& runtime_;
  io::Network& network_;
  Workers workers_;
  std::multimap<Address, std::unique_ptr<Line>> idle_;
  // One dial to a worker at a time. More would only slow a worker that is slow to answer.
  Dials dials_;
  // A TLS handshake costs more than a small job does. Were each ask to make one, the retries of a
  // catch-up could take all of the CPU that it needs.
  schedule::Budget handshakes_{8};
  std::map<Address, Grudge> grudges_;
  Signal changed_;
  io::Timer sweep_;
  Scope scope_;
};

}  // namespace neap::pool
