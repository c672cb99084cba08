// redis/script/interrupter.h: gets the loop back from a script that is stuck inside Lua.
//
// One of Lua's instructions, or one call into its library, can take minutes. So while scripts run,
// a timer signals their thread. A script that is sound notices the tick, and reads the clock. One
// that has missed a whole tick is suspended from the signal's handler, wherever it is in Lua's own
// code, which holds no lock and changes nothing but that script's state. The same goes for the C
// library while the script is exposed, which it must not be when it may be in the allocator.
#pragma once

#include "base/result.h"

namespace neap::redis::script {

// Lives while a fiber runs, on the stack that resumed it.
class Interrupter {
 public:
  // Needed first, on each thread. The error is kUnavailable.
  static Result<> Prepare();
  // Whether a tick has come since it last said so.
  [[nodiscard]] static bool Ticked();

  // `suspend` is called on the fiber, and returns when that is resumed.
  Interrupter(void (*suspend)(void*), void* argument, const volatile bool& exposed);
  Interrupter(const Interrupter&) = delete;
  Interrupter& operator=(const Interrupter&) = delete;
  ~Interrupter();
};

}  // namespace neap::redis::script
