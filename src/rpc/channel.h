// rpc/channel.h: typed messages and calls, in both directions, over one stream.
//
// A message is a plain struct with a `static constexpr rpc::Type kType`. If it also names a `Reply`
// type it is a call. Messages arrive in the order sent, and each has its effect (its handler runs,
// or its caller resumes, up to the first wait) before the next. A channel never reconnects.
//
// A call that can't be made twice may have a method `lasting()`. If that is true, the call is still
// delivered and answered while its channel winds down.
//
// A message or a reply that may be large can say `static constexpr bool kMayBeOvertaken = true`.
// It then holds up no others: see rpc/pieces.h.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/codec.h"
#include "base/sync.h"
#include "io/network.h"
#include "io/runtime.h"

namespace neap::rpc {

// Ranges: the channel itself 0, 101, 118 and 119, replication 1-19, files 20-29, pool 30-49, host
// 50-79, control 80-99, cli 100.
using Type = std::uint8_t;

template <class Message>
bool IsLasting(const Message& message) {
  if constexpr (requires { message.lasting(); }) return message.lasting();
  return false;
}

// The reply to a call that has nothing to say.
struct Done {};

// How long a new connection is given to be answered, however soon its callers give up. A peer that
// is slow because it is busy with handshakes must not be sent more of them.
inline constexpr Duration kDialPatience = 8s;

// How long a channel winds down before it hangs up.
inline constexpr Duration kWindDown = 3s;

inline constexpr std::size_t kMaxMessageBytes = kGiB;

// Whom to dial. An address may have passed to another node since it was registered.
struct Peer {
  Address address;
  NodeName name;  // Empty if any node will do, as when a checksum vouches for the answer.

  auto operator<=>(const Peer&) const = default;
};

class Channel;

// A message as it came, for passing on.
struct Request {
  Type type = 0;
  std::uint64_t call = 0;  // Zero if no reply is wanted.
  Bytes body;
};

// What is left of a channel that goes on elsewhere, beside its stream.
struct Unread {
  Request first;
  std::string rest;
};

// What to do with each type of message. It must outlive the channels that use it.
class Handlers {
 public:
  // `handle(Channel&, Message)`. For a call it returns Task<Result<Message::Reply>>, which is
  // cancelled if the channel closes, and which must not own the channel.
  template <class Message, class Handle>
  void On(Handle handle);
  // Hangs up on a caller that wants a node of another name, before taking any of its messages.
  void AnswerAs(NodeName name);
  // `divert` sees each message first, and returns whether it has dealt with it.
  void set_divert(std::function<bool(Channel&, const Request&)> divert) {
    divert_ = std::move(divert);
  }
  [[nodiscard]] bool Has(Type type) const { return by_type_.contains(type); }

 private:
  friend class Channel;
  using Raw = std::function<Result<>(Channel&, std::uint64_t call, const Bytes& body)>;

  std::map<Type, Raw> by_type_;
  std::function<bool(Channel&, const Request&)> divert_;
};

class Channel final : public std::enable_shared_from_this<Channel>, io::Stream::Receiver {
 public:
  using Mover = std::function<void(std::unique_ptr<io::Stream>, Unread)>;
  enum class Origin : std::uint8_t {
    kDialled,
    kAccepted,
    kMoved,   // It was accepted on another loop, and has been greeted.
    kInside,  // Another loop of this node is at the other end. Nothing is diverted.
  };

  // Create with make_shared. It closes when its last owner lets go. `handlers` may be null.
  Channel(io::Runtime& runtime, std::unique_ptr<io::Stream> stream, const Handlers* handlers,
          Origin origin = Origin::kDialled);
  ~Channel();

  // If another node answers, the channel closes and its calls fail with kUnavailable.
  static std::shared_ptr<Channel> Dial(io::Runtime& runtime, io::Network& network, const Peer& peer,
                                       const Handlers* handlers);

  // Messages sent in one turn of the loop leave together. Does nothing on a closed channel.
  template <class Message>
  void Send(const Message& message) {
    if (!closed()) Write({Kind::kRequest, Message::kType, 0}, message);
  }

  // Sends at once. Fails with the handler's error; with kUnavailable if the channel was closed
  // already; or with kUnknown if it closes, or `limit` passes, before the reply or its next piece
  // comes.
  template <class Message>
  Task<Result<typename Message::Reply>> Call(const Message& message, Duration limit) {
    auto pending = Expect(limit);
    pending->lasting = IsLasting(message);
    if (!closed()) Write({Kind::kRequest, Message::kType, pending->call}, message);
    return Await<typename Message::Reply>(std::move(pending));
  }

  // These are for a divert. As Call, of a call that came over another channel.
  Task<Result<Bytes>> PassOn(const Request& request, Duration limit);
  // Replies with what `answer` gives, which is encoded already.
  void AnswerWith(const Request& request, Task<Result<Bytes>> answer);
  // Whether it was accepted, and nothing here depends on it.
  [[nodiscard]] bool movable() const;
  // It closes, but gives up its stream. Another channel goes on with that, by Resume.
  void MoveOut(const Request& request, Mover mover);
  void Resume(const Unread& unread);
  // It is never movable again, since the other side relies on who answers.
  void Pin() { pinned_ = true; }

  // Waits to hear from the other side. Until then, not sending is the way to know what it got.
  Task<Result<>> Greeted(Duration limit);

  void Close(const Error& why);
  // Closes it at both ends, except that lasting calls which have been sent go on for a while.
  void WindDown(const Error& why);
  // Cancels the calls that are being answered. It must not be called by one of them.
  void CancelAnswers();
  [[nodiscard]] bool closed() const { return stream_ == nullptr || winding_down_; }
  Task<> Closed();
  // Each is called once, from the loop, after the channel closes, unless it is destroyed first.
  void OnClose(std::function<void(const Error&)> closed) { on_close_.push_back(std::move(closed)); }
  // Likewise, once lasting calls have ended too.
  void OnHangUp(std::function<void()> hung_up) { on_hang_up_ = std::move(hung_up); }

  // Bytes that the other side has yet to take.
  [[nodiscard]] std::size_t unsent_bytes() const;
  [[nodiscard]] std::uint64_t sent_bytes() const { return sent_bytes_; }
  [[nodiscard]] std::uint64_t received_bytes() const { return received_bytes_; }
  [[nodiscard]] io::Stream::Packets packets() const {
    return closed() ? io::Stream::Packets{} : stream_->packets();
  }

 private:
  friend class Handlers;

  enum class Kind : std::uint8_t { kRequest, kReply, kFailure };
  struct Header {
    Kind kind{};
    Type type = 0;
    std::uint64_t call = 0;  // Zero if no reply is wanted.
  };
  struct Pending {
    Pending(io::Runtime& runtime, std::uint64_t id) : call(id), timer(runtime) {}
    ~Pending();
    void SetTimer();
    void Finish(Result<Bytes> result);

    std::uint64_t call;
    bool lasting = false;
    Duration limit{};
    Channel* channel = nullptr;  // While it lists this call.
    io::Timer timer;
    std::optional<Result<Bytes>> reply;
    Signal finished;
  };

  struct Pieces;

  template <class Body>
  void Write(const Header& header, const Body& body) {
    if (!stream_) return;
    const std::size_t start = BeginFrame(header);
    std::vector<Encoder::Insert> inserts;
    Encoder(out_, runtime_.format(), &inserts).Put(body);
    const std::size_t size = FrameBytes(start, inserts);
    if (size > kMaxMessageBytes) return Withhold(start, header);
    if constexpr (requires { Body::kMayBeOvertaken; }) {
      if (GoesInPieces(size)) return EndInPieces(start, header, inserts);
    }
    inserts.empty() ? EndFrame(start) : EndLargeFrame(start, inserts);
  }

  template <class Reply>
  static Task<Result<Reply>> Await(std::unique_ptr<Pending> pending) {
    while (!pending->reply) co_await pending->finished.Wait();
    NEAP_CO_LET(const Bytes body, std::move(*pending->reply));
    Result<Reply> reply = Decode<Reply>(body);
    if (!reply) reply.error().kind = ErrorKind::kUnknown;
    co_return reply;
  }

  template <class Message, class Handle>
  Task<> Answer(std::uint64_t call, Message message, const Handle& handle) {
    const Result<typename Message::Reply> reply = co_await handle(*this, std::move(message));
    if (reply) {
      Write({Kind::kReply, Message::kType, call}, *reply);
    } else {
      Write({Kind::kFailure, Message::kType, call}, reply.error());
    }
  }

  static Task<Result<Bytes>> AwaitBody(std::unique_ptr<Pending> pending);
  Task<> WriteAnswer(Header header, Task<Result<Bytes>> answer);
  void WriteEncoded(const Header& header, const Bytes& body);
  std::unique_ptr<Pending> Expect(Duration limit);
  std::size_t BeginFrame(const Header& header);
  [[nodiscard]] std::size_t FrameBytes(std::size_t start,
                                       const std::vector<Encoder::Insert>& inserts) const;
  // Takes back a frame that is too large to send, and tells whoever is waiting for it.
  void Withhold(std::size_t start, const Header& header);
  void EndFrame(std::size_t start);
  void EndLargeFrame(std::size_t start, const std::vector<Encoder::Insert>& inserts);
  [[nodiscard]] static bool GoesInPieces(std::size_t frame_bytes);
  void EndInPieces(std::size_t start, const Header& header,
                   const std::vector<Encoder::Insert>& inserts);
  [[nodiscard]] Pieces& pieces();
  void SendPieces();
  void SetPrefix(std::size_t start, std::size_t size, std::uint64_t checksum);
  void Flush();
  void BeginWindingDown(const Error& why);
  void TellClosed(const Error& why);
  void End(const Error& why);
  void Disconnect(const Error& why);
  void FailCalls(const Error& why);

  std::span<char> Room() override;
  void OnData(std::string_view bytes) override;
  void OnClosed(const Error& why) override { Close(why); }
  Result<> Consume(std::string_view& bytes);
  void GrowFrame(std::size_t size);
  Result<> Dispatch(const Bytes& frame);
  Result<> Take(const Request& request);
  Result<> TakePiece(const Bytes& body);

  io::Runtime& runtime_;
  std::unique_ptr<io::Stream> stream_;
  const Handlers* handlers_;
  const Origin origin_;
  bool pinned_ = false;
  std::function<void(std::string_view rest)> move_out_;
  std::vector<std::function<void(const Error&)>> on_close_;
  std::function<void()> on_hang_up_;
  std::string why_closed_;
  bool winding_down_ = false;
  io::Timer ending_;

  std::string out_;
  std::uint64_t sent_bytes_ = 0;
  io::Timer flush_;
  std::unique_ptr<Pieces> pieces_;  // Once there have been any.

  bool greeted_ = false;
  Signal greeted_or_closed_;
  std::string prefix_;             // As much of the greeting, or of a frame's prefix, as has come.
  std::shared_ptr<char[]> frame_;  // NOLINT(*-c-arrays): not cleared, unlike a string
  std::size_t frame_bytes_ = 0;
  std::size_t frame_capacity_ = 0;
  std::uint64_t received_bytes_ = 0;

  std::uint64_t last_call_ = 0;
  std::map<std::uint64_t, Pending*> pending_;
  Scope answers_;
  Scope lasting_answers_;
};

template <class Message, class Handle>
void Handlers::On(Handle handle) {
  by_type_[Message::kType] = [handle = std::move(handle)](Channel& channel, std::uint64_t call,
                                                          const Bytes& body) -> Result<> {
    NEAP_LET(auto message, Decode<Message>(body));
    if (channel.winding_down_ && !IsLasting(message)) return {};
    if constexpr (requires { typename Message::Reply; }) {
      Scope& answers = IsLasting(message) ? channel.lasting_answers_ : channel.answers_;
      answers.Spawn(channel.Answer(call, std::move(message), handle));
    } else {
      handle(channel, std::move(message));
    }
    return {};
  };
}

}  // namespace neap::rpc
