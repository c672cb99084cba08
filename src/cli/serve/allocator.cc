#include "cli/serve/allocator.h"

#ifdef NEAP_MIMALLOC  // Sanitizers bring an allocator of their own.
#include <mimalloc.h>
#endif

namespace neap::cli {

Task<> GiveBackFreedMemory(io::Runtime& runtime) {
  constexpr Duration kPause = 1s;
  while (true) {
    co_await io::Sleep(runtime, kPause);
#ifdef NEAP_MIMALLOC
    // It also goes through all of the calling thread's heap, which on the loop would be a pause.
    runtime.Compute([] { mi_collect(/*force=*/false); }, [] {});
#endif
  }
}

}  // namespace neap::cli
