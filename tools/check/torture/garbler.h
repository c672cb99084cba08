// tools/check/torture/garbler.h: a worker's network, which can make its patches copy the wrong
// bytes. They arrive with sound frames, as they would from a worker with a bug or bad memory.
#pragma once

#include "base/random.h"
#include "io/loop.h"
#include "io/network.h"

namespace neap::torture {

class Garbler final : public io::Network {
 public:
  // It garbles some patches while `on` is set. That must outlive it.
  Garbler(io::Network& inner, Random& random, const bool& on)
      : inner_(inner), random_(random), on_(on) {}

  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override;
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override {
    return inner_.Dial(address, audience);
  }
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t count) override {
    return inner_.OpenLoops(count);
  }
  void Adopt(io::Stream& stream) override { inner_.Adopt(stream); }

 private:
  class Stream;

  io::Network& inner_;
  Random& random_;
  const bool& on_;
};

}  // namespace neap::torture
