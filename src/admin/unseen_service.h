// admin/unseen_service.h: the silent hosts that may still be serving what is about to be overruled.
//
// A primary and its in-sync backups need neither etcd nor any other host. If they are only cut off,
// nothing can tell them of an override, and the writes that they go on confirming are lost. So no
// loss is accepted until they are known to have stopped.
//
// Silence does not show that, and nor does a refusal, which may be a firewall's. A free port on
// this very machine does. For the hosts that these return, it takes the operator's word.
#pragma once

#include <vector>

#include "admin/survey.h"

namespace neap::admin {

// Whether its in-sync replicas could serve with nobody hearing of it. One alone would need etcd.
[[nodiscard]] bool CouldServeUnseen(const DatabaseView& view);

// Whether it could do so now, and the operator was not asked about those replicas.
[[nodiscard]] bool MayHaveGoneOn(const DatabaseView& shown, const DatabaseView& now);

// Empty if it surely does not serve.
[[nodiscard]] std::vector<catalog::Node> MayBeServing(Cluster& cluster, const DatabaseView& view);
// For a catalog that was lost, where any two hosts may have a database's last record.
[[nodiscard]] std::vector<catalog::Node> MayBeServing(Cluster& cluster, const Survey& survey);

}  // namespace neap::admin
