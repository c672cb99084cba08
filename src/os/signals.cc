#include "os/signals.h"

#include <sys/signalfd.h>

#include <csignal>

namespace neap::os {
namespace {

sigset_t StopSet() {
  sigset_t set;
  sigemptyset(&set);
  sigaddset(&set, SIGTERM);
  sigaddset(&set, SIGINT);
  return set;
}

const sigset_t kStopSet = StopSet();

}  // namespace

StopSignals::StopSignals(Runtime& runtime)
    : signals_(signalfd(-1, &kStopSet, SFD_CLOEXEC | SFD_NONBLOCK)),
      watch_(runtime, signals_.get(), [this](std::uint32_t) {
        signalfd_siginfo signal{};
        if (read(signals_.get(), &signal, sizeof(signal)) > 0 && !received()) {
          received_ = static_cast<int>(signal.ssi_signo);
        }
        changed_.NotifyAll();
      }) {
  pthread_sigmask(SIG_BLOCK, &kStopSet, &mask_before_);
  watch_.Want(EPOLLIN);
}

StopSignals::~StopSignals() { pthread_sigmask(SIG_SETMASK, &mask_before_, nullptr); }

Task<int> StopSignals::Wait() {
  while (!received()) co_await changed_.Wait();
  co_return received_;
}

}  // namespace neap::os
