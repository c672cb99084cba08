#include "sim/secrets.h"

#include <openssl/rand.h>

#include <algorithm>
#include <optional>

#include "base/random.h"

namespace {

thread_local std::optional<neap::Random> secrets;

}  // namespace

void neap::sim::SeedSecrets(std::uint64_t seed) { secrets.emplace(~seed); }

extern "C" int RAND_bytes(unsigned char* buf, int num) {
  if (!secrets) return RAND_bytes_ex(nullptr, buf, num, 0);
  std::generate_n(buf, num, [&random = *secrets] { return random.Next(); });
  return 1;
}
