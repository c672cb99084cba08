#include "host/reports/sheet_index.h"

#include "catalog/layout.h"
#include "host/reports/sheet_list.h"

namespace neap::host {
namespace {

namespace layout = catalog::layout;

constexpr const char* kPrefix = "neap/sheets/";

}  // namespace

Task<Result<>> AddToSheetIndex(io::Consensus& catalog, std::vector<SheetId> ids) {
  io::Consensus::Item guard{fmt::format("{}{:016x}", kPrefix, ids.front().author), {}};
  NEAP_CO_LET(guard.value, co_await catalog.Get(guard.key));
  for (;;) {
    std::vector<SheetId> all;
    if (guard.value) {
      NEAP_CO_LET(all, layout::FromValue<std::vector<SheetId>>(guard.key, *guard.value));
    }
    all.insert(all.end(), ids.begin(), ids.end());
    std::vector<io::Consensus::Item> writes{
        {guard.key, layout::ToValue(SheetList(std::move(all)).ids())}};
    if (writes.front().value == guard.value) co_return {};
    NEAP_CO_LET(auto swapped, co_await catalog.Swap(guard, std::move(writes)));
    if (swapped.applied) co_return {};
    guard.value = std::move(swapped.found);
  }
}

Task<Result<std::vector<SheetId>>> ReadSheetIndex(io::Consensus& catalog) {
  NEAP_CO_LET(const auto listing, co_await catalog.List(kPrefix));
  std::vector<SheetId> all;
  for (const auto& [key, value] : listing.items) {
    NEAP_CO_LET(const auto ids, layout::FromValue<std::vector<SheetId>>(key, value.value_or("")));
    all.insert(all.end(), ids.begin(), ids.end());
  }
  // A host may have begun a day that is not listed yet.
  co_return SheetList(std::move(all), SheetList::kKeptDays - 1).ids();
}

}  // namespace neap::host
