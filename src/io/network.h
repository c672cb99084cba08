// io/network.h: byte streams between processes. A stream delivers a prefix of what was written.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/check.h"
#include "base/ids.h"
#include "base/result.h"
#include "io/annex.h"

namespace neap::io {

class Loops;

// Destroying a stream closes it and ends its callbacks, and may be done from inside one of them.
// Bytes already written are still sent, for a short while. No method calls back before it returns.
class Stream {
 public:
  class Receiver {
   public:
    // Where the receiver would copy the next bytes. A stream may put them there before OnData.
    virtual std::span<char> Room() { return {}; }
    // About how many bytes it wants at once, at most.
    [[nodiscard]] virtual std::size_t appetite_bytes() const { return SIZE_MAX; }
    // `bytes` is valid only during the call.
    virtual void OnData(std::string_view bytes) = 0;
    // unsent_bytes() has fallen to zero, after a Write that had to wait for the other side.
    virtual void OnDrained() {}
    // The last call: nothing more will arrive. If the other side only stopped sending, it still
    // gets what is written from now on.
    virtual void OnClosed(const Error& why) = 0;

   protected:
    ~Receiver() = default;
  };

  // Of those with data that this end has sent.
  struct Packets {
    std::int64_t sent = 0;
    std::int64_t lost = 0;  // It falls when one that was sent again turns out to have arrived.
  };

  virtual ~Stream() = default;

  // Nothing is received until this is called.
  virtual void Start(Receiver& receiver) = 0;
  virtual void PauseReceiving(bool paused) = 0;

  // Never blocks, and hands the bytes to the kernel at once if it can. The writer bounds
  // unsent_bytes(), and joins small writes.
  virtual void Write(Bytes bytes) = 0;
  [[nodiscard]] virtual std::size_t unsent_bytes() const = 0;
  // Those, and the ones that the kernel has yet to deliver. It costs a system call.
  [[nodiscard]] virtual std::size_t untaken_bytes() const { return unsent_bytes(); }
  // It costs a system call.
  [[nodiscard]] virtual Packets packets() const { return {}; }
  // The connection has failed, so whatever is written is dropped.
  [[nodiscard]] virtual bool broken() const { return false; }
  // For a stream that was dialled: the other machine said that nothing listens there.
  [[nodiscard]] virtual bool refused() const { return false; }
  // For a stream that was accepted: the other side has stopped sending, or the connection has
  // failed, though what came before may be unread. It costs a system call. It may be asked on any
  // loop, wherever the stream is attached.
  [[nodiscard]] virtual bool hung_up() const { return false; }
  // Drops the unsent bytes and the connection, rather than going on with them once destroyed.
  virtual void Abort() {}

  // For a stream that has received something, from a network that opens annexes. Once detached it
  // belongs to no loop and calls nobody back. It is attached on an annex, or with null on its own
  // loop, and must then be started again.
  virtual void Detach() { NEAP_CHECK(false); }
  virtual void Attach(Annex* /*annex*/) { NEAP_CHECK(false); }
};

// Who may connect. Members have proved that they hold the cluster's credentials.
enum class Audience : std::uint8_t { kMembers, kTenants };

// Stops listening when destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
};

class Network {
 public:
  using Accept = std::function<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  virtual Result<std::unique_ptr<Listener>> Listen(const Address& address, Audience audience,
                                                   Accept accept) = 0;
  // The stream takes writes at once. A failure to connect closes it.
  virtual std::unique_ptr<Stream> Dial(const Address& address, Audience audience) = 0;
  // The same, to a server that is no part of the cluster. With `authorities` it uses TLS, and the
  // server must have a certificate for that address from one of them, or if empty of the system's.
  virtual std::unique_ptr<Stream> DialOutside(const Address& address,
                                              const std::optional<std::string>& /*authorities*/) {
    return Dial(address, Audience::kTenants);
  }

  // So many further loops, each with a thread. A node has one such set at most.
  virtual Result<std::unique_ptr<Loops>> OpenLoops(std::size_t count) = 0;
  // For io::Move. Attaches a stream that was detached on another of the node's loops.
  virtual void Adopt(Stream& stream) = 0;

  // A further loop that its streams can move to.
  virtual Result<std::unique_ptr<Annex>> OpenAnnex() {
    return Fail(ErrorKind::kInvalid, "this network's streams cannot be moved");
  }
};

}  // namespace neap::io
