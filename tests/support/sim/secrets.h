// sim/secrets.h: draws passwords, keys and nonces from the seed, so that a run can be replayed.
//
// It stands in for OpenSSL's RAND_bytes in every program that has a World.
#pragma once

#include <cstdint>

namespace neap::sim {

void SeedSecrets(std::uint64_t seed);

}  // namespace neap::sim
