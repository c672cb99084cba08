#include "redis/script/interrupter.h"

#include <dlfcn.h>
#include <link.h>
#include <ucontext.h>
#include <unistd.h>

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
  const volatile bool* volatile exposed;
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

NEAP_IN_HANDLER bool MaySuspend(const ucontext_t& context) {
#ifdef __aarch64__
  const std::uintptr_t address = context.uc_mcontext.pc;
#else
  const std::uintptr_t address = context.uc_mcontext.gregs[REG_RIP];
#endif
  return lua_code.Has(address) ||
         (*ticker.exposed && (c_code.Has(address) || math_code.Has(address)));
}

void Unblock() {
  sigset_t signal;
  sigemptyset(&signal);
  sigaddset(&signal, kSignal);
  pthread_sigmask(SIG_UNBLOCK, &signal, nullptr);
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
  if (ticker.suspend != nullptr && missed && MaySuspend(*static_cast<ucontext_t*>(context))) {
    Unblock();  // Returning would do that, but this may never return.
    ticker.suspend(ticker.argument);
  } else if (ticker.suspend != nullptr) {
    Arm();
  }
  errno = error;
}

bool InstallHandler() {
  lua_code = CodeWith("lua_call");
  c_code = CodeWith("strtod");
  math_code = CodeWith("pow");
  struct sigaction action{};
  action.sa_sigaction = OnTick;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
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
  Unblock();
  ticker.made = true;
  return {};
}

bool Interrupter::Ticked() {
  if (!ticker.ticked) return false;
  ticker.ticked = false;
  return true;
}

// The timer is left to run out, so that a stream of small scripts sets it once for each tick.
Interrupter::Interrupter(void (*suspend)(void*), void* argument, const volatile bool& exposed) {
  ticker.exposed = &exposed;
  ticker.argument = argument;
  ticker.suspend = suspend;
  if (!ticker.armed) Arm();
}

Interrupter::~Interrupter() { ticker.suspend = nullptr; }

}  // namespace neap::redis::script
