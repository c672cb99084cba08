#include "catalog/inherited_ttls.h"

#include "base/checksum.h"
#include "catalog/layout.h"

namespace neap::catalog {
namespace {

std::string KeyOf(const Database& copy) {
  std::uint64_t hash = 0;
  for (const std::string& family : copy.settings.families) {
    const engine::Retention ttls = copy.settings.RetentionOf(family);
    if (ttls.has_ttl())
      hash ^= Checksum(fmt::format("{} {} {}", family, ttls.default_ttl / 1us, ttls.max_ttl / 1us));
  }
  return fmt::format("neap/inherited-ttls/{:016x}/{:016x}", static_cast<std::uint64_t>(copy.id),
                     hash);
}

}  // namespace

Task<Result<>> NoteTtlsInherited(io::Consensus& consensus, const Database& copy) {
  io::Consensus::Item absent{KeyOf(copy), {}};
  std::vector<io::Consensus::Item> writes{{absent.key, std::string(layout::kMagicAndVersion)}};
  NEAP_CO_TRY(co_await consensus.Swap(std::move(absent), std::move(writes)));
  co_return {};
}

Task<Result<bool>> AreTtlsInherited(io::Consensus& consensus, const Database& copy) {
  NEAP_CO_LET(const auto note, co_await consensus.Get(KeyOf(copy)));
  co_return note.has_value();
}

}  // namespace neap::catalog
