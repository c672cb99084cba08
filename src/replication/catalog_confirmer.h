// replication/catalog_confirmer.h: stands in for the backups of a host's only replicas.
//
// Only a later start of the same host can take one of those over, and it notes itself in the
// catalog before it serves. So the heartbeat is a read of that note. A later start also waits until
// this one has stopped (catalog/tenures.h), but a clone of the whole machine can't know, and an
// operator may be wrong.
#pragma once

#include "catalog/directory.h"
#include "catalog/incarnation.h"
#include "replication/confirmer.h"

namespace neap::replication {

class CatalogConfirmer final : public Confirmer {
 public:
  CatalogConfirmer(io::Runtime& runtime, Beat& last_beat, catalog::Incarnation& incarnation,
                   const catalog::Directory& directory)
      : Confirmer(last_beat), runtime_(runtime), incarnation_(incarnation), directory_(directory) {}

  // Its last read failed, or showed a later start. It goes on trying.
  [[nodiscard]] bool failing() const { return failing_; }

  // As for a Link. A later start that reads by lease waits this out.
  [[nodiscard]] Uptime lease_until() const { return lease_until_; }
  void Renew(Uptime now);

 private:
  void OnBeatWanted() override;
  Task<> Read();

  io::Runtime& runtime_;
  catalog::Incarnation& incarnation_;
  const catalog::Directory& directory_;
  bool failing_ = false;
  Uptime asked_{};
  Uptime lease_until_{};
  Scope scope_;
};

}  // namespace neap::replication
