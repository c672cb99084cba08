// admin/salvage.h: giving up the files that no replica has a sound copy of.
#pragma once

#include <string>
#include <vector>

#include "admin/cluster.h"
#include "engine/report.h"

namespace neap::admin {

// Reads every replica. Fails if one does not answer, even a former one, or lies in a folder that
// its host no longer finds, since it might have a sound copy.
Task<Result<std::vector<FileId>>> FindLostFiles(Cluster& cluster, std::string name);

struct SalvageReport : engine::Salvaged {
  bool uncounted =
      false;  // A primary was lost at work, and may have given up more than is counted.
};

// Puts each file together from the replicas' copies, as far as it can. The keys that still cannot
// be read become absent, for good. A file that is made whole is not counted.
Task<Result<SalvageReport>> SalvageFiles(Cluster& cluster, std::string name,
                                         std::vector<FileId> files);

}  // namespace neap::admin
