// os/connection.h: one TCP connection. A request that arrives whole costs one recv, and its reply
// one send: the socket is watched level-triggered, so nothing is read or armed on speculation.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <optional>

#include "io/network.h"
#include "os/address.h"
#include "os/descriptor.h"
#include "os/guard.h"
#include "os/handshakes.h"
#include "os/runtime.h"

namespace neap::os {

// A non-blocking socket that sends at once and notices a vanished peer. Sockets accepted from it
// inherit that. Empty on failure.
Descriptor OpenSocket(const SocketAddress& address, io::Audience audience);

class Connection final : Runtime::Wakeup {
 public:
  // One for a network.
  struct Shared {
    explicit Shared(Runtime& loop);

    void ResetAtNextTurn();

    Runtime& runtime;
    ThreadPool& resolver;
    Handshakes handshakes{runtime};
    // Every connection reads into these, so an idle one holds no buffer.
    std::unique_ptr<char[]> wire;
    std::unique_ptr<char[]> scratch;
    // Those whose streams are gone, while they send their last bytes.
    std::list<Connection> closing;
    std::size_t lingering = 0;  // Those of them that are waited for.
    // In this turn of the loop: steps of members' handshakes, and the time that unwrapping took
    // beyond what its bytes account for.
    int handshake_steps = 0;
    Duration wasted{};
    io::Timer next_turn{runtime};
  };

  // `guard` may be null.
  static std::unique_ptr<io::Stream> Accept(Shared& shared, Descriptor socket,
                                            std::unique_ptr<Guard> guard);
  static std::unique_ptr<io::Stream> Dial(Shared& shared, const Address& address,
                                          io::Audience audience, std::unique_ptr<Guard> guard);
  // Makes that the home of a stream that is detached.
  static void Adopt(Shared& shared, io::Stream& stream);

  Connection(Shared& shared, std::unique_ptr<Guard> guard);

 private:
  class Handle;

  enum class State : std::uint8_t { kConnecting, kShakingHands, kOpen, kBroken };

  void Leave();
  void Join(Shared& shared);

  Task<> Connect(Address address, io::Audience audience);
  Task<Result<>> TryConnect(SocketAddress address, io::Audience audience, int& error);
  void Attach(Descriptor socket);
  void OnConnected();
  void OnEstablished();
  void NoteLine();
  void OnEvents(std::uint32_t events);
  [[nodiscard]] bool receiving() const;
  void UpdateWatch();

  void Receive();
  void QueueHandshakeStep(std::string_view wire);
  void Deliver(std::string_view wire);
  void OnUnwrapped(const Result<std::string_view>& plain, std::string reply);
  Result<std::string_view> Unwrap(std::string_view wire, std::string& reply);
  void OnEnded();

  void Write(Bytes bytes);
  void WrapSome();
  void Wrap(Bytes bytes);
  void Send(Bytes wire);
  void SendNow(Bytes wire);
  void Make() override;
  void Flush();

  void Break(Error why);
  void ReportClosed();
  void Linger();
  void WindDown();
  void DestroyAfter(Duration delay);

  Shared* shared_;  // Null between two loops.
  std::shared_ptr<Guard> guard_;
  std::shared_ptr<Handshakes::Step> step_;  // While it is set, another thread may have the guard.
  Descriptor socket_;
  std::optional<Watch> watch_;
  io::Stream::Receiver* receiver_ = nullptr;

  State state_ = State::kConnecting;
  bool urgent_ = false;  // Once it is open, since anyone can begin a handshake.
  bool began_handshake_ = false;
  bool paused_ = false;
  bool refused_ = false;  // At every address that it was dialled at.
  bool had_to_wait_ = false;
  bool said_farewell_ = false;
  bool lingers_ = false;
  bool wasteful_ = false;  // Its last read was.
  // When data last waited in line, and the longest that it had of late. Any loop may read them.
  std::atomic<Uptime> lined_at_{};
  std::atomic<Duration> lined_for_{};
  std::optional<Error> ended_;  // Why nothing more will arrive.
  std::optional<std::list<Connection>::iterator> closing_;

  // Yet to be wrapped. That is done a piece at a time, as the socket takes them, since it costs
  // both time and a copy.
  std::list<Bytes> held_;
  std::list<Bytes> unsent_;  // As they go on the wire.
  std::size_t unsent_bytes_ = 0;
  Bytes after_turn_;  // It counts as sent, and goes before anything else does.

  Signal writable_;
  // For the handshake, then for reporting a failure, then for lingering.
  std::optional<io::Timer> timer_;
  Scope scope_;
};

}  // namespace neap::os
