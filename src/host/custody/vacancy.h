// host/custody/vacancy.h: keeps a host out of a folder that is in use for something else.
#pragma once

#include "io/disk.h"
#include "io/runtime.h"

namespace neap::host {

// For a folder with no sound label. Fails with kInvalid if a host would remove or replace a file
// there that no host can have written. One with a host's log or files passes, whatever is damaged.
Task<Result<>> CheckVacant(io::Runtime& runtime, io::Disk& disk);

// For the path of a file that a host could make: how many of its first bytes tell it from another
// folder's. See os::Signing.
[[nodiscard]] std::optional<std::size_t> SignatureBytes(std::string_view path);

}  // namespace neap::host
