// admin/unread.h: finds the data folders that nobody has read. See purge/former_holders.h.
#pragma once

#include "admin/survey.h"
#include "purge/elsewhere.h"

namespace neap::admin {

// Those that the catalog shows.
Task<Result<std::vector<purge::Unread>>> ReadUnread(Cluster& cluster, const catalog::Marks& marks);

// The survey's, and those of the hosts that it asked.
void AddUnread(const Cluster& cluster, const Survey& survey, purge::Kinship& kinship);

// For a survey that asked no host: asks those that hold this one database, or may once have.
Task<> AskFormerHolders(Cluster& cluster, std::span<const catalog::Database> partitions,
                        purge::Kinship& kinship);

// For a host that is about to be removed, and has no replica left. Returns its folders if it has
// just read them all. Otherwise purges go on naming it.
Task<Result<std::vector<catalog::KnownFolder>>> NoteRemoval(Cluster& cluster, NodeName host);
// Whether purges will name any folder of the host's once it has been removed.
Task<Result<bool>> LeavesUnread(Cluster& cluster, NodeName host);
// For a rebuild, before it puts back the tombstone of a host that is not known to be clean.
Task<Result<>> RecallUnreadRemoval(Cluster& cluster, NodeName host);
// Forgets the folders that NoteRemoval returned, once it has been removed. Until then they may yet
// be given replicas.
Task<Result<>> ForgetClean(Cluster& cluster, NodeName host,
                           std::vector<catalog::KnownFolder> clean);
// Every folder that it ever had has been wiped.
Task<Result<>> ForgetFolders(Cluster& cluster, NodeName host);

}  // namespace neap::admin
