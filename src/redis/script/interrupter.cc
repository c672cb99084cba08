#include "redis/script/interrupter.h"

#include <dlfcn.h>
#include <link.h>
#include <ucontext.h>
#include <unistd.h>
#include <unwind.h>

#include <cerrno>
#include <csignal>
#include <cstdint>
#include <ctime>
#include <system_error>

#include "base/check.h"

// The signal may have come in the middle of a sanitizer's own work.
#define NEAP_IN_HANDLER __attribute__((disable_sanitizer_instrumentation))

namespace neap::redis::script {
namespace {

// Nothing else uses it, and debuggers pass it on.
constexpr int kSignal = SIGURG;
constexpr long kTickNanoseconds = 1'000'000;

// A shared library's instructions.
struct Code {
  [[nodiscard]] NEAP_IN_HANDLER bool Has(std::uintptr_t address) const {
    return address >= start && address < end;
  }

  std::uintptr_t start = 0;
  std::uintptr_t end = 0;
};

// Set once, before any timer is made.
Code lua_code;
Code c_code;
Code math_code;

// Only this thread and its signal's handler use it.
struct Ticker {
  timer_t timer;
  bool made;
  volatile bool armed;
  volatile bool ticked;
  void (*volatile suspend)(void*);  // Null unless a script is running.
  void* volatile argument;
};
constinit thread_local Ticker ticker{};

// The library's own, and not a sanitizer's that stands in for it.
void* Find(const char* function) {
  void* const found = dlsym(RTLD_NEXT, function);
  NEAP_CHECK(found != nullptr);
  return found;
}

Code CodeWith(const char* function) {
  Code code{.start = reinterpret_cast<std::uintptr_t>(Find(function))};
  const auto look = [](dl_phdr_info* library, std::size_t /*size*/, void* sought) {
    Code& found = *static_cast<Code*>(sought);
    for (int i = 0; i < library->dlpi_phnum; ++i) {
      const auto& segment = library->dlpi_phdr[i];
      const std::uintptr_t start = library->dlpi_addr + segment.p_vaddr;
      const Code each{start, start + segment.p_memsz};
      if (segment.p_type != PT_LOAD || !each.Has(found.start)) continue;
      found = each;
      return 1;
    }
    return 0;
  };
  NEAP_CHECK(dl_iterate_phdr(look, &code) == 1);
  return code;
}

NEAP_IN_HANDLER bool InCLibrary(std::uintptr_t address) {
  return c_code.Has(address) || math_code.Has(address);
}

// A walk up the stack, from the handler to whoever called into the C library.
struct Walk {
  NEAP_IN_HANDLER static _Unwind_Reason_Code Step(_Unwind_Context* frame, void* self) {
    Walk& walk = *static_cast<Walk*>(self);
    const std::uintptr_t address = _Unwind_GetIP(frame);
    walk.past_handler = walk.past_handler || address == walk.interrupted;
    if (!walk.past_handler || InCLibrary(address)) return _URC_NO_REASON;
    walk.caller = address;
    return _URC_END_OF_STACK;
  }

  std::uintptr_t interrupted;
  bool past_handler;
  std::uintptr_t caller;
};

NEAP_IN_HANDLER bool InLua(const ucontext_t& context) {
#ifdef __aarch64__
  const std::uintptr_t address = context.uc_mcontext.pc;
#else
  const std::uintptr_t address = context.uc_mcontext.gregs[REG_RIP];
#endif
  if (!InCLibrary(address)) return lua_code.Has(address);
  Walk walk{address, false, 0};
  _Unwind_Backtrace(Walk::Step, &walk);
  return lua_code.Has(walk.caller);
}

NEAP_IN_HANDLER void Arm() {
  static constexpr itimerspec kOnce{.it_value = {.tv_nsec = kTickNanoseconds}};
  ticker.armed = true;
  timer_settime(ticker.timer, 0, &kOnce, nullptr);
}

NEAP_IN_HANDLER void OnTick(int /*signal*/, siginfo_t* cause, void* context) {
  if (cause->si_code != SI_TIMER) return;
  const int error = errno;
  const bool missed = ticker.ticked;
  ticker.ticked = true;
  ticker.armed = false;
  if (ticker.suspend != nullptr) {
    missed&& InLua(*static_cast<ucontext_t*>(context)) ? ticker.suspend(ticker.argument) : Arm();
  }
  errno = error;
}

bool InstallHandler() {
  lua_code = CodeWith("lua_call");
  c_code = CodeWith("strtod");
  math_code = CodeWith("pow");
  struct sigaction action{};
  action.sa_sigaction = OnTick;
  // A handler that suspends may never return, so it must not block the signal.
  action.sa_flags = SA_SIGINFO | SA_RESTART | SA_NODEFER;
  // The thread sanitizer's would put off each signal until Lua next called out.
  return reinterpret_cast<decltype(&sigaction)>(Find("sigaction"))(kSignal, &action, nullptr) == 0;
}

}  // namespace

Result<> Interrupter::Prepare() {
  if (ticker.made) return {};
  static const bool installed = InstallHandler();
  NEAP_CHECK(installed);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kSignal;
  event._sigev_un._tid = gettid();
  if (timer_create(CLOCK_MONOTONIC, &event, &ticker.timer) != 0) {
    return Fail(ErrorKind::kUnavailable, "the host cannot make a timer for scripts: {}",
                std::generic_category().message(errno));
  }
  sigset_t signal;
  sigemptyset(&signal);
  sigaddset(&signal, kSignal);
  pthread_sigmask(SIG_UNBLOCK, &signal, nullptr);
  ticker.made = true;
  return {};
}

bool Interrupter::Ticked() {
  if (!ticker.ticked) return false;
  ticker.ticked = false;
  return true;
}

// The timer is left to run out, so that a stream of small scripts sets it once for each tick.
Interrupter::Interrupter(void (*suspend)(void*), void* argument) {
  ticker.argument = argument;
  ticker.suspend = suspend;
  if (!ticker.armed) Arm();
}

Interrupter::~Interrupter() { ticker.suspend = nullptr; }

}  // namespace neap::redis::script
