// io/whereabouts.h: the one exception to kRebuiltKey. See catalog/whereabouts.h.
#pragma once

namespace neap::io {

// A Swap that changes only keys under this prefix is taken even by a store that was replaced.
inline constexpr const char* kWhereaboutsPrefix = "neap/whereabouts/";

}  // namespace neap::io
