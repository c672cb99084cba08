// host/reports/sheet_copies.h: keeps each sheet of usage on three hosts, as those come and go.
//
// A host compares its sheets with those of the hosts that keep the same authors', and each gets
// what it lacks. One that stays away for `replace_after` is replaced by the next.
#pragma once

#include "host/reports/sheet_list.h"
#include "host/reports/sheet_ring.h"
#include "host/reports/sheet_store.h"
#include "replication/context.h"

namespace neap::host {

class SheetCopies {
 public:
  static constexpr Duration kLookPause = 20s;
  static constexpr Duration kRepairPause = 2min;

  SheetCopies(replication::Context& context, SheetStore& store)
      : context_(context), store_(store) {}

  void Start() { scope_.Spawn(RepairForEver()); }
  // A new version of this host's own.
  Task<> Spread(Sheet sheet, Duration limit);
  // For a host that is draining. It succeeds once all that it has is on the disks of those that
  // stay.
  Task<Result<>> HandOver();

 private:
  struct Failing {
    Uptime since;
    Uptime last;
  };
  struct Indexed {
    std::uint64_t version = 0;
    Uptime when;
  };

  // Without the hosts that have been failing for that long.
  [[nodiscard]] SheetRing CurrentRing(Duration patience) const;
  [[nodiscard]] SheetRing CurrentRing() const {
    return CurrentRing(context_.directory.settings().replace_after);
  }
  template <class Message>
  Task<Result<typename Message::Reply>> Call(NodeName host, Message message, Duration limit);

  Task<> RepairForEver();
  Task<Result<>> Repair(const SheetRing& ring);
  // Moves each of `ids` to `stored` once it is on that host's disk.
  Task<Result<>> Compare(const SheetRing& ring, NodeName host, std::vector<SheetId> ids,
                         std::set<SheetId>& stored);
  Task<Result<>> FetchMissing(const SheetRing& ring, NodeName host, const SheetList& theirs);
  Task<Result<>> Index(const SheetRing& ring, const std::set<SheetId>& stored);

  replication::Context& context_;
  io::Runtime& runtime_ = context_.runtime;
  SheetStore& store_;
  rpc::Dialer dialer_{runtime_, context_.network};
  Semaphore repairing_{1};
  Uptime next_repair_{};
  std::map<NodeName, Failing> failing_;
  std::map<SheetId, Indexed> indexed_;  // By the id without its version.
  std::uint64_t indexed_listings_ = 0;  // The catalog may have been lost if that count has changed.
  Scope scope_;
};

}  // namespace neap::host
