// Counts what the streams that it dials carry, in both directions and before TLS.
#pragma once

#include "io/loop.h"
#include "io/network.h"

namespace neap::rewrite_bench {

class CountingNetwork final : public io::Network {
 public:
  explicit CountingNetwork(io::Network& inner) : inner_(inner) {}

  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override {
    return inner_.Listen(address, audience, std::move(accept));
  }
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override {
    return std::make_unique<Stream>(inner_.Dial(address, audience), bytes_);
  }
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t count) override {
    return inner_.OpenLoops(count);
  }
  void Adopt(io::Stream& stream) override { inner_.Adopt(stream); }

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  class Stream final : public io::Stream, io::Stream::Receiver {
   public:
    Stream(std::unique_ptr<io::Stream> inner, std::uint64_t& bytes)
        : inner_(std::move(inner)), bytes_(bytes) {}

    void Start(Receiver& receiver) override {
      receiver_ = &receiver;
      inner_->Start(*this);
    }
    void PauseReceiving(bool paused) override { inner_->PauseReceiving(paused); }
    void Write(Bytes bytes) override {
      bytes_ += bytes.size();
      inner_->Write(std::move(bytes));
    }
    [[nodiscard]] std::size_t unsent_bytes() const override { return inner_->unsent_bytes(); }

   private:
    std::span<char> Room() override { return receiver_->Room(); }
    void OnData(std::string_view bytes) override {
      bytes_ += bytes.size();
      receiver_->OnData(bytes);
    }
    void OnDrained() override { receiver_->OnDrained(); }
    void OnClosed(const Error& why) override { receiver_->OnClosed(why); }

    std::unique_ptr<io::Stream> inner_;
    std::uint64_t& bytes_;
    Receiver* receiver_ = nullptr;
  };

  io::Network& inner_;
  std::uint64_t bytes_ = 0;
};

}  // namespace neap::rewrite_bench
