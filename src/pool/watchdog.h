// pool/watchdog.h: closes a job's channel when nothing more arrives on it.
#pragma once

#include <cstdint>
#include <functional>
#include <utility>

#include "base/rare.h"
#include "io/runtime.h"
#include "rpc/channel.h"

namespace neap::pool {

inline constexpr Duration kPulse = 1s;
inline constexpr int kSilentPulses = 5;

// It counts pulses rather than time, so a pause of this process is not blamed on the other one.
class Watchdog {
 public:
  // Until the first byte arrives, it bears only `first_pulses` of silence. `on_pulse` may be null.
  Watchdog(io::Runtime& runtime, rpc::Channel& channel, int first_pulses,
           std::function<void()> on_pulse)
      : channel_(channel),
        received_bytes_(channel.received_bytes()),
        pulses_left_(first_pulses),
        on_pulse_(std::move(on_pulse)),
        timer_(runtime) {
    timer_.Set(kPulse, [this] { Pulse(); });
  }

 private:
  void Pulse() {
    if (std::exchange(received_bytes_, channel_.received_bytes()) != channel_.received_bytes()) {
      pulses_left_ = kSilentPulses;
    } else if (--pulses_left_ == 0) {
      Rare<"pool: the other side of a job fell silent">();
      return channel_.Close({ErrorKind::kUnknown, "it fell silent"});
    }
    if (on_pulse_) on_pulse_();
    timer_.Set(kPulse, [this] { Pulse(); });
  }

  rpc::Channel& channel_;
  std::uint64_t received_bytes_;
  int pulses_left_;
  std::function<void()> on_pulse_;
  io::Timer timer_;
};

}  // namespace neap::pool
