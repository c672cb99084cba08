// redis/held_up.h: tells Server::Admit that the loop which accepted a connection had stood still.
#pragma once

#include <memory>

#include "io/network.h"

namespace neap::redis {

// Only a wrapping, which the server takes off at once.
class HeldUp final : public io::Stream {
 public:
  HeldUp(std::unique_ptr<io::Stream> accepted, Duration unread_for)
      : stream(std::move(accepted)), length(unread_for) {}

  void Start(Receiver& /*receiver*/) override { NEAP_CHECK(false); }
  void PauseReceiving(bool /*paused*/) override { NEAP_CHECK(false); }
  void Write(Bytes /*bytes*/) override { NEAP_CHECK(false); }
  [[nodiscard]] std::size_t unsent_bytes() const override { return 0; }

  std::unique_ptr<io::Stream> stream;
  const Duration length;  // That its first input may have lain unread.
};

}  // namespace neap::redis
