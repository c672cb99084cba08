#include "os/subfolder.h"

#include <fcntl.h>

#include "os/files.h"
#include "os/presence.h"

namespace neap::os {

Result<> NoteWhetherReplaced(const HeldFolder& root, const Subfolder& subfolder, bool may_write) {
  const std::uint64_t outer = PlaceOf(root.path());
  const std::uint64_t inner = PlaceOf(root.path() / subfolder.name);
  NEAP_LET(const bool in_place, root.InPlace());
  if (outer == 0 || !in_place) return {};
  const std::string start = fmt::format("{:016x} ", outer);
  const std::string places = fmt::format("{}{:016x}\n", start, inner);

  const bool replaced = root.Has(subfolder.if_replaced);
  const std::string& name = replaced ? subfolder.if_replaced : subfolder.if_same;
  const Result<std::string> noted = root.Open(name, O_RDONLY).and_then([&](const Descriptor& file) {
    return ReadAll(file, name);
  });
  if (!noted && noted.error().kind != ErrorKind::kNotFound) return Failure(noted.error());
  if (noted == places) return replaced ? root.Rename(name, subfolder.if_same) : Result<>();
  if (replaced) return {};
  if (noted && noted->starts_with(start)) return root.Rename(name, subfolder.if_replaced);

  // There is none yet, or it was copied here with the whole folder.
  if (inner == 0 || !may_write) return {};
  NEAP_LET(const Descriptor file, root.Open(name, O_WRONLY | O_CREAT | O_TRUNC | O_DSYNC));
  NEAP_TRY(WriteAt(file, 0, places, name));
  return root.Sync("");
}

}  // namespace neap::os
