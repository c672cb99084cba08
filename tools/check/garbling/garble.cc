// Makes some of a worker's patches copy the wrong bytes, as a bug or bad memory would.
#include <spdlog/spdlog.h>

#include <random>

#include "base/random.h"
#include "files/patch.h"

namespace neap::files {

Patch TakeSound(PatchBuilder* builder) asm("__real__ZN4neap5files12PatchBuilder4TakeEv");
Patch TakeGarbled(PatchBuilder* builder) asm("__wrap__ZN4neap5files12PatchBuilder4TakeEv");

Patch TakeGarbled(PatchBuilder* builder) {
  thread_local Random random(std::random_device{}());
  Patch patch = TakeSound(builder);
  if (!patch.excerpts.empty() && random.Chance(0.5)) {
    ++patch.excerpts[random.Below(patch.excerpts.size())].offset;
    spdlog::warn("a patch was garbled");
  }
  return patch;
}

}  // namespace neap::files
