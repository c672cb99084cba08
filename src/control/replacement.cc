#include "control/replacement.h"

#include "catalog/replacing.h"
#include "control/partition_keeper.h"

namespace neap::control {

using catalog::Database;

Task<Result<std::optional<Database>>> DropReplacement(io::Runtime& runtime,
                                                      catalog::Catalog& catalog, Database dropped) {
  const std::optional<DbId> heir = dropped.archiving.replaced_by;
  const Result<Database> found = co_await (
      heir ? catalog.Get(*heir) : catalog.FindLatest(catalog::NameOfReplacement(dropped.id)));
  if (!found && found.error().kind == ErrorKind::kNotFound) co_return std::nullopt;
  NEAP_CO_TRY(found);
  if (!heir && found->archiving.replaces != dropped.id) co_return std::nullopt;
  const auto drop = [&](Database& record) -> Result<> {
    if (record.archiving.replaces != dropped.id) {
      return Fail(ErrorKind::kInvalid,
                  "'{}' was rewound meanwhile, and has not been dropped. Run this again",
                  dropped.name);
    }
    MarkDropped(record, runtime.WallTime());
    if (dropped.archiving.erase_before == Instant::max())
      record.archiving.erase_before = Instant::max();
    return {};
  };
  NEAP_CO_LET(Database copy, co_await catalog.Update(found->id, drop));
  co_return copy;
}

}  // namespace neap::control
