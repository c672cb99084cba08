// catalog/tenures.h: the start that last ran on each of a host's folders, and proof of its end.
//
// A start on a copy of an only replica lacks whatever the original has taken since. So it must know
// that the original has stopped. The network can't tell: a firewall refuses calls for a process
// that is alive, and a name or an address may have passed to another machine.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "catalog/folders.h"
#include "catalog/records.h"

namespace neap::catalog {

// In these two, zero is unknown. See os/presence.h.
struct Process {
  std::uint64_t kernel = 0;  // Any process that has the same one can ask whether this one runs.
  std::uint64_t token = 0;

  bool operator==(const Process&) const = default;
};

struct Seat {
  FolderId folder{};        // A copy has the same.
  std::uint64_t place = 0;  // A copy has another. Only one process at a time can hold a place.
};

struct Tenure {
  Start start;
  Process process;
  std::vector<Seat> seats;  // Empty for a start of version 0.2.
};

using Tenures = std::vector<Tenure>;

// Oldest first, and ending with `latest`, which must have been read before.
Task<Result<Tenures>> ReadTenures(io::Consensus& consensus, NodeName host,
                                  std::optional<Start> latest);
[[nodiscard]] io::Consensus::Item ToItem(const NodeName& host, const Tenures& tenures);

// What a new start can tell of the earlier ones.
struct Successor {
  // Those that may still run, on the original or a copy of one of its folders.
  [[nodiscard]] Tenures Rivals(const Tenures& earlier) const;
  // Those that the next start must still be told of.
  [[nodiscard]] Tenures Bequest(Tenures earlier, bool keep_rivals) const;
  // What `stopped_at` must be to stand for that one.
  [[nodiscard]] std::string WordFor(const Tenure& rival) const;

  Tenure own;
  std::function<bool(std::uint64_t token)> runs;  // On its own kernel.
  std::string stopped_at;                         // An operator's word.

 private:
  [[nodiscard]] bool Shares(const Tenure& other) const;
  [[nodiscard]] bool HasStopped(const Tenure& other) const;
};

}  // namespace neap::catalog
