// catalog/incarnation.h: tells one start of a host from another.
//
// Records name hosts, but what a replica knows of itself holds only for one process. A copy of a
// frozen host may start under its name and acknowledge writes, which the first then wakes without.
// So each start notes itself in the catalog before it reads any record, and only the latest leads.
#pragma once

#include <optional>

#include "catalog/catalog.h"

namespace neap::catalog {

// Gives a new epoch to that start of its primary, which can then lead it without the catalog. The
// swap that begins the epoch must have the condition that is returned.
[[nodiscard]] io::Consensus::Item Appoint(Config& config, const Start& start);

class Incarnation {
 public:
  Incarnation(io::Runtime& runtime, Catalog& catalog, NodeName host)
      : runtime_(runtime), catalog_(catalog), host_(std::move(host)) {}

  // Makes this start the latest, if `previous` still is. Call it until it succeeds.
  Task<Result<>> Begin(std::optional<Start> previous, Address peer);
  // In place of Begin, on a further loop of the process that has begun.
  void Share(Start own, bool moved) {
    own_ = std::move(own);
    moved_ = moved;
  }
  // Notes it again, if the catalog has lost it.
  Task<Result<>> PutBack();
  // Absent until it has begun.
  [[nodiscard]] const std::optional<Start>& own() const { return own_; }
  // Whether the configuration shows that this was the latest start when its epoch began.
  [[nodiscard]] bool AppointedIn(const Config& config) const;
  // It has found a later start.
  [[nodiscard]] bool over() const { return over_; }
  // The start before was at another address, so nothing shows that it has stopped.
  [[nodiscard]] bool moved() const { return moved_; }

  // Whether the catalog showed this as the latest start at some moment after the call. Callers
  // share their reads.
  Task<bool> Confirm() { return NextRead().Get(); }
  // The same, for a caller that only has cause to wonder.
  void Doubt() { (void)NextRead(); }
  // Returns once a read has shown a later start. The process must then end.
  Task<Error> Superseded() { return superseded_.Get(); }

 private:
  Promise<bool> NextRead();
  Task<> ReadWhileWanted();
  Task<bool> Read();

  io::Runtime& runtime_;
  Catalog& catalog_;
  const NodeName host_;
  std::optional<Start> own_;
  bool moved_ = false;
  bool over_ = false;
  std::optional<Promise<bool>> next_read_;
  Promise<Error> superseded_;
  Scope scope_;
};

}  // namespace neap::catalog
