#include "os/doorstep.h"

#include <sys/ioctl.h>
#include <sys/socket.h>

namespace neap::os {
namespace {

// A member speaks as soon as it has connected, but may then be busy with other handshakes.
constexpr Duration kFirstPatience = 100ms;
constexpr Duration kLaterPatience = 2s;

}  // namespace

class Doorstep::Caller final : public Guard, public internal::Linked {
 public:
  Caller(io::Runtime& runtime, int socket, std::unique_ptr<Guard> guard)
      : runtime_(runtime),
        socket_(socket),
        guard_(std::move(guard)),
        silent_from_(runtime.Now() + kFirstPatience) {}

  Result<std::string_view> Unwrap(std::string_view wire, std::span<char> scratch,
                                  std::string& reply) override {
    Result<std::string_view> plain = guard_->Unwrap(wire, scratch, reply);
    if (is_linked() && !wire.empty()) silent_from_ = runtime_.Now() + kLaterPatience;
    if (is_linked() && guard_->established()) unlink();
    return plain;
  }
  [[nodiscard]] bool established() const override { return guard_->established(); }
  [[nodiscard]] bool ended() const override { return guard_->ended(); }
  Result<Bytes> Wrap(Bytes bytes) override { return guard_->Wrap(std::move(bytes)); }
  Bytes Farewell() override { return guard_->Farewell(); }

  void HangUpIfSilent(Uptime now) {
    if (now < silent_from_) return;
    int unread = 0;
    ioctl(socket_, FIONREAD, &unread);
    if (unread == 0) shutdown(socket_, SHUT_RDWR);
    silent_from_ = now + kLaterPatience;
  }

 private:
  io::Runtime& runtime_;
  int socket_;
  std::unique_ptr<Guard> guard_;
  Uptime silent_from_;
};

bool Doorstep::MakeRoom() {
  if (callers_.size() < most_) return true;
  const Uptime now = runtime_.Now();
  // NOLINTNEXTLINE(*-static-cast-downcast): nothing else is linked here
  for (internal::Linked& caller : callers_) static_cast<Caller&>(caller).HangUpIfSilent(now);
  return false;
}

std::unique_ptr<Guard> Doorstep::Admit(int socket, std::unique_ptr<Guard> guard) {
  auto caller = std::make_unique<Caller>(runtime_, socket, std::move(guard));
  callers_.push_back(*caller);
  return caller;
}

}  // namespace neap::os
