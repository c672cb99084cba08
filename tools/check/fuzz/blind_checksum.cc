// Linked in place of base/checksum.cc. Every sum is zero, so a mutated input gets past its checksum
// and on to the parser behind it.
#include "base/checksum.h"

namespace neap {

std::uint64_t Checksum(std::string_view /*bytes*/, std::uint64_t /*seed*/) { return 0; }

RunningChecksum::RunningChecksum() = default;
void RunningChecksum::Add(std::string_view /*bytes*/) {}
std::uint64_t RunningChecksum::value() const { return 0; }

}  // namespace neap
