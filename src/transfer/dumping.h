// transfer/dumping.h: writes one key's value as Redis would, for exports and DUMP.
#pragma once

#include <absl/functional/function_ref.h>

#include "collections/keys.h"
#include "rdb/writer.h"

namespace neap::transfer {

// `number` is what SELECT calls the key's family. `drain` is called whenever the writer has gained
// bytes. It may take them, or fail and so end the writing, after which the writer is of no use.
Task<Result<>> Dump(engine::Transaction& transaction, collections::Name name, std::uint64_t number,
                    engine::Value value, rdb::Writer& writer, absl::FunctionRef<Result<>()> drain);

}  // namespace neap::transfer
