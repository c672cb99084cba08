// table/mending.h: puts a run file together from copies that are all damaged.
//
// Replicas' copies were the same bytes, and each part's checksum is in the part that points to it.
// So each part is taken from whichever copy has it sound. Nothing is taken on a guess: a part must
// pass its own checksum, or the file the manifest's.
#pragma once

#include <vector>

#include "files/file_store.h"

namespace neap::table {

// See files::FileStore::Mend. `others` are copies besides those of the peers.
Task<Result<files::FileRef>> Mend(io::Runtime& runtime, files::FileStore& store, DbId db,
                                  FileInfo info, std::vector<Address> peers, files::Mending mending,
                                  files::ErrandRef errand = nullptr,
                                  std::vector<files::Remains> others = {});

}  // namespace neap::table
