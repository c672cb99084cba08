// catalog/wholeness.h: how far the catalog itself shows that what it lacks does not exist.
//
// A catalog that was lost gets no settings and no database but from a rebuild. That reserves every
// name before it puts anything back, and leaves its mark before it releases them.
#pragma once

#include <cstdint>
#include <string>

#include "io/consensus.h"

namespace neap::catalog {

enum class Wholeness : std::uint8_t {
  kBlank,       // It is new, or it was lost. Only the hosts can tell which.
  kRebuilding,  // It was lost, and its first rebuild is running or was cut off.
  kPartial,     // It was rebuilt, but some host that may know of more was not heard.
  kWhole,       // It lacks only the databases whose names are reserved, or were given up.
};

Task<Result<Wholeness>> ReadWholeness(io::Consensus& consensus);
// The same, for one that asks often. `proof` is a key that no blank catalog has, or empty. If the
// catalog lacks it, it is replaced.
Task<Result<Wholeness>> ReadWholeness(io::Consensus& consensus, std::string& proof);

}  // namespace neap::catalog
