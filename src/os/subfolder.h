// os/subfolder.h: notes when a folder inside a held one has been exchanged for another.
//
// A small file says where both lay when it was written, and its name says whether the inner one
// still does. Deleting it accepts the folder that is there now.
#pragma once

#include <string>

#include "os/held_folder.h"

namespace neap::os {

struct Subfolder {
  std::string name;
  // The names of that file.
  std::string if_same;
  std::string if_replaced;
};

// It blocks, and any thread may call it. Unless `may_write`, it only renames a note that is there.
Result<> NoteWhetherReplaced(const HeldFolder& root, const Subfolder& subfolder,
                             bool may_write = true);

}  // namespace neap::os
