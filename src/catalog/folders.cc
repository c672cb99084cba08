#include "catalog/folders.h"

#include <charconv>

#include "catalog/layout.h"

namespace neap::catalog {

std::string ToString(FolderId id) { return fmt::format("{:016x}", static_cast<std::uint64_t>(id)); }

Result<FolderId> ParseFolderId(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  if (ToString(FolderId{number}) == text) return FolderId{number};
  return Fail(ErrorKind::kInvalid, "'{}' is not a folder's id, which `neap doctor` gives", text);
}

Task<Result<std::optional<Folders>>> ReadFolders(io::Consensus& consensus, NodeName host) {
  const std::string key = layout::kFolders + host;
  NEAP_CO_LET(const auto value, co_await consensus.Get(key));
  if (!value) co_return std::nullopt;
  co_return layout::FromValue<Folders>(key, *value);
}

Task<Result<>> ReplaceFolders(io::Consensus& consensus, NodeName host,
                              std::optional<Folders> current, Folders next) {
  io::Consensus::Item guard{layout::kFolders + host, {}};
  if (current) guard.value = layout::ToValue(*current);
  const std::vector<io::Consensus::Item> writes{{guard.key, layout::ToValue(next)}};
  NEAP_CO_LET(auto swapped, co_await consensus.Swap(guard, writes));
  // An early build stored it without its last field, and so as other bytes.
  if (!swapped.applied && current && swapped.found &&
      layout::FromValue<Folders>(guard.key, *swapped.found).value_or(Folders{}) == *current) {
    guard.value = swapped.found;
    NEAP_CO_LET(swapped, co_await consensus.Swap(guard, writes));
  }
  if (swapped.applied) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "the folders of {} were noted twice at once", host);
}

}  // namespace neap::catalog
