#include "rpc/channel.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/checksum.h"
#include "base/rare.h"
#include "base/spare_buffers.h"
#include "rpc/pieces.h"

namespace neap::rpc {
namespace {

// Each side starts with the greeting, which carries the wire format's version. Then come frames,
// each after a prefix of its size (4 bytes) and its checksum (8), little-endian.
// Versions before 0.3 hang up on this one, and so count as down.
constexpr std::string_view kGreeting = "neap wire v3";
constexpr std::size_t kPrefixBytes = 12;
static_assert(kGreeting.size() == kPrefixBytes);

// A dialer's first message is a call with the name of the node that it wants. It is answered only
// to refuse.
constexpr Type kWantedType = 0;
// The sender has begun to wind down.
constexpr Type kWindingDownType = 101;
constexpr Type kPieceType = 118;
constexpr Type kPieceTakenType = 119;

// Past this, waiting for more messages saves nothing.
constexpr std::size_t kFlushBytes = 64 * kKiB;

// Moves bytes from `from` until `to` has `size`, and says whether it has.
bool Fill(std::string& to, std::size_t size, std::string_view& from) {
  const std::size_t taken = std::min(size - to.size(), from.size());
  to.append(from.substr(0, taken));
  from.remove_prefix(taken);
  return to.size() == size;
}

// The bytes of `out`, which began at `offset` of an encoder's output, with the inserts among them.
std::vector<Bytes> Interleave(const Bytes& out, std::size_t offset,
                              const std::vector<Encoder::Insert>& inserts) {
  std::vector<Bytes> parts;
  std::size_t at = 0;
  for (const Encoder::Insert& insert : inserts) {
    parts.push_back(out.Share(out.view().substr(at, insert.offset - offset - at)));
    parts.push_back(insert.bytes);
    at = insert.offset - offset;
  }
  if (at < out.size()) parts.push_back(out.Share(out.view().substr(at)));
  return parts;
}

}  // namespace

struct Channel::Pieces {
  PieceSender sender;
  PieceJoiner joiner;
};

void Handlers::AnswerAs(NodeName name) {
  by_type_[kWantedType] = [name = std::move(name)](Channel& channel, std::uint64_t call,
                                                   const Bytes& body) -> Result<> {
    NEAP_LET(const auto wanted, Decode<NodeName>(body));
    if (wanted == name) return {};
    Rare<"rpc: another node had the address">();
    const Failure refusal = Fail(ErrorKind::kUnavailable, "{} answers at its address", name);
    channel.Write({Channel::Kind::kFailure, kWantedType, call}, refusal.value());
    return refusal;
  };
}

std::shared_ptr<Channel> Channel::Dial(io::Runtime& runtime, io::Network& network, const Peer& peer,
                                       const Handlers* handlers) {
  auto channel = std::make_shared<Channel>(
      runtime, network.Dial(peer.address, io::Audience::kMembers), handlers);
  if (!peer.name.empty()) {
    channel->Write({Kind::kRequest, kWantedType, ++channel->last_call_},
                   std::string_view(peer.name));
  }
  return channel;
}

Channel::Channel(io::Runtime& runtime, std::unique_ptr<io::Stream> stream, const Handlers* handlers,
                 Origin origin)
    : runtime_(runtime),
      stream_(std::move(stream)),
      handlers_(handlers),
      origin_(origin),
      ending_(runtime),
      flush_(runtime),
      greeted_(origin == Origin::kMoved) {
  stream_->Start(*this);
  if (!greeted_) stream_->Write(Bytes(nullptr, kGreeting));
}

Channel::~Channel() {
  if (stream_) Disconnect({ErrorKind::kUnknown, "the connection was closed"});
}

Task<Result<Bytes>> Channel::PassOn(const Request& request, Duration limit) {
  auto pending = Expect(limit);
  if (!closed()) WriteEncoded({Kind::kRequest, request.type, pending->call}, request.body);
  return AwaitBody(std::move(pending));
}

Task<Result<Bytes>> Channel::AwaitBody(std::unique_ptr<Pending> pending) {
  while (!pending->reply) co_await pending->finished.Wait();
  co_return *std::move(pending->reply);
}

void Channel::AnswerWith(const Request& request, Task<Result<Bytes>> answer) {
  answers_.Spawn(WriteAnswer({Kind::kReply, request.type, request.call}, std::move(answer)));
}

Task<> Channel::WriteAnswer(Header header, Task<Result<Bytes>> answer) {
  const Result<Bytes> reply = co_await answer;
  if (reply) co_return WriteEncoded(header, *reply);
  Write({Kind::kFailure, header.type, header.call}, reply.error());
}

void Channel::WriteEncoded(const Header& header, const Bytes& body) {
  if (!stream_) return;
  const std::size_t start = BeginFrame(header);
  const std::vector<Encoder::Insert> inserts{{out_.size(), body}};
  if (FrameBytes(start, inserts) > kMaxMessageBytes) return Withhold(start, header);
  if (body.size() >= kFlushBytes) return EndLargeFrame(start, inserts);
  out_.append(body.view());
  EndFrame(start);
}

bool Channel::movable() const {
  const bool accepted = origin_ == Origin::kAccepted || origin_ == Origin::kMoved;
  return accepted && !pinned_ && !closed() && pending_.empty() && answers_.empty() &&
         lasting_answers_.empty() &&
         (!pieces_ || (pieces_->sender.idle() && pieces_->joiner.idle()));
}

void Channel::MoveOut(const Request& request, Mover mover) {
  NEAP_CHECK(movable());
  move_out_ = [this, request, mover = std::move(mover)](std::string_view rest) {
    Flush();
    Unread unread{request, std::string(rest)};
    std::unique_ptr<io::Stream> stream = std::move(stream_);
    End({ErrorKind::kUnknown, "it has moved to another loop"});
    mover(std::move(stream), std::move(unread));
  };
}

void Channel::Resume(const Unread& unread) {
  const auto self = shared_from_this();
  if (const Result<> taken = Take(unread.first); !taken) Close(taken.error());
  NEAP_CHECK(!move_out_);
  RunReady();
  OnData(unread.rest);
}

Task<Result<>> Channel::Greeted(Duration limit) {
  const Uptime deadline = runtime_.Now() + limit;
  while (!greeted_ && !closed()) {
    const Duration left = deadline - runtime_.Now();
    if (left <= Duration::zero()) {
      co_return Fail(ErrorKind::kUnavailable, "no answer in {:.3g} s", ToSeconds(limit));
    }
    co_await io::WaitAtMost(runtime_, left, greeted_or_closed_);
  }
  if (closed()) co_return Fail(ErrorKind::kUnavailable, "{}", why_closed_);
  co_return {};
}

Task<> Channel::Closed() {
  while (!closed()) co_await greeted_or_closed_.Wait();
}

void Channel::Close(const Error& why) {
  if (stream_) End(why);
}

void Channel::End(const Error& why) {
  Disconnect(why);
  // Later, because the caller may be one of the tasks that this cancels.
  ending_.Set(Duration::zero(), [this, why] {
    const auto self = shared_from_this();
    lasting_answers_.Cancel();
    TellClosed(why);
    if (on_hang_up_) std::exchange(on_hang_up_, {})();
  });
}

void Channel::WindDown(const Error& why) {
  if (closed()) return;
  Write({Kind::kRequest, kWindingDownType, 0}, Done{});
  BeginWindingDown(why);
}

void Channel::CancelAnswers() {
  answers_.Cancel();
  lasting_answers_.Cancel();
}

void Channel::BeginWindingDown(const Error& why) {
  winding_down_ = true;
  why_closed_ = why.message;
  greeted_or_closed_.NotifyAll();
  for (auto next = pending_.begin(); next != pending_.end();) {
    Pending& pending = *(next++)->second;
    if (!pending.lasting) pending.Finish(Fail(ErrorKind::kUnknown, "{}", why.message));
  }
  ending_.Set(Duration::zero(), [this, why] {
    const auto self = shared_from_this();
    ending_.Set(kWindDown, [this, why] { Close(why); });
    TellClosed(why);
  });
}

void Channel::TellClosed(const Error& why) {
  answers_.Cancel();
  for (const auto& closed : std::exchange(on_close_, {})) closed(why);
}

void Channel::Disconnect(const Error& why) {
  Flush();
  flush_.Clear();
  stream_.reset();
  why_closed_ = why.message;
  greeted_or_closed_.NotifyAll();
  FailCalls({ErrorKind::kUnknown, why.message});
}

void Channel::FailCalls(const Error& why) {
  while (!pending_.empty()) pending_.begin()->second->Finish(Failure(why));
}

std::size_t Channel::unsent_bytes() const {
  return closed() ? 0 : out_.size() + stream_->unsent_bytes();
}

Channel::Pending::~Pending() {
  if (channel != nullptr) channel->pending_.erase(call);
}

void Channel::Pending::SetTimer() {
  timer.Set(limit, [this] {
    Finish(Fail(ErrorKind::kUnknown, "no answer in {:.3g} s", ToSeconds(limit)));
  });
}

void Channel::Pending::Finish(Result<Bytes> result) {
  if (channel != nullptr) std::exchange(channel, nullptr)->pending_.erase(call);
  timer.Clear();
  reply = std::move(result);
  finished.NotifyAll();
}

std::unique_ptr<Channel::Pending> Channel::Expect(Duration limit) {
  auto pending = std::make_unique<Pending>(runtime_, ++last_call_);
  if (closed()) {
    pending->Finish(Fail(ErrorKind::kUnavailable, "{}", why_closed_));
    return pending;
  }
  pending->channel = this;
  pending_.emplace_hint(pending_.end(), pending->call, pending.get());
  pending->limit = limit;
  pending->SetTimer();
  return pending;
}

std::size_t Channel::BeginFrame(const Header& header) {
  // Behind a slow peer, each small message would hold one.
  if (out_.empty() && stream_->unsent_bytes() == 0) out_ = TakeSpareBuffer();
  const std::size_t start = out_.size();
  out_.append(kPrefixBytes, '\0');
  Encoder(out_).Put(header);
  return start;
}

std::size_t Channel::FrameBytes(std::size_t start,
                                const std::vector<Encoder::Insert>& inserts) const {
  std::size_t size = out_.size() - start - kPrefixBytes;
  for (const Encoder::Insert& insert : inserts) size += insert.bytes.size();
  return size;
}

void Channel::Withhold(std::size_t start, const Header& header) {
  out_.resize(start);
  out_.shrink_to_fit();
  if (header.kind != Kind::kRequest) {
    Write({Kind::kFailure, header.type, header.call},
          Error{ErrorKind::kUnknown, "the reply is too large to send"});
    return;
  }
  const Error error{ErrorKind::kInvalid, "a message is too large to send"};
  const auto caller = pending_.find(header.call);
  caller != pending_.end() ? caller->second->Finish(Failure(error)) : Close(error);
}

void Channel::EndFrame(std::size_t start) {
  const std::string_view frame = std::string_view(out_).substr(start + kPrefixBytes);
  SetPrefix(start, frame.size(), Checksum(frame));
  if (out_.size() >= kFlushBytes) {
    Flush();
  } else if (!flush_.pending()) {
    flush_.SetLast([this] { Flush(); });
  }
}

// Sends the frame in parts, so that its large ones are never copied.
void Channel::EndLargeFrame(std::size_t start, const std::vector<Encoder::Insert>& inserts) {
  RunningChecksum checksum;
  std::size_t at = start + kPrefixBytes;
  std::size_t size = out_.size() - at;
  for (const auto& [offset, bytes] : inserts) {
    checksum.Add(std::string_view(out_).substr(at, offset - at));
    checksum.Add(bytes.view());
    size += bytes.size();
    at = offset;
  }
  checksum.Add(std::string_view(out_).substr(at));
  SetPrefix(start, size, checksum.value());

  for (Bytes& part : Interleave(Bytes(std::exchange(out_, {})), 0, inserts)) {
    stream_->Write(std::move(part));
  }
}

bool Channel::GoesInPieces(std::size_t frame_bytes) { return frame_bytes > kPieceBytes; }

void Channel::EndInPieces(std::size_t start, const Header& header,
                          const std::vector<Encoder::Insert>& inserts) {
  const Bytes frame(out_.substr(start + kPrefixBytes));
  out_.resize(start);
  pieces().sender.Add(Interleave(frame, start + kPrefixBytes, inserts),
                      header.kind == Kind::kRequest ? 0 : header.call);
  SendPieces();
}

Channel::Pieces& Channel::pieces() {
  if (!pieces_) pieces_ = std::make_unique<Pieces>();
  return *pieces_;
}

void Channel::SendPieces() {
  while (const std::optional<Piece> piece = pieces().sender.Next(runtime_.Now())) {
    Write({Kind::kRequest, kPieceType, 0}, *piece);
  }
}

void Channel::SetPrefix(std::size_t start, std::size_t size, std::uint64_t checksum) {
  NEAP_CHECK(size <= kMaxMessageBytes);
  sent_bytes_ += kPrefixBytes + size;
  auto* prefix = reinterpret_cast<unsigned char*>(&out_[start]);
  boost::endian::store_little_u32(prefix, static_cast<std::uint32_t>(size));
  boost::endian::store_little_u64(prefix + 4, checksum);
}

void Channel::Flush() {
  if (!out_.empty()) stream_->Write(ShareSpareBuffer(std::exchange(out_, {})));
}

std::span<char> Channel::Room() {
  if (frame_capacity_ < kFlushBytes) return {};
  return {frame_.get() + frame_bytes_, frame_capacity_ - frame_bytes_};
}

void Channel::OnData(std::string_view bytes) {
  const auto self = shared_from_this();
  received_bytes_ += bytes.size();
  // Once `self` is the only owner, nobody is listening.
  while (!bytes.empty() && stream_ && self.use_count() > 1) {
    if (const Result<> consumed = Consume(bytes); !consumed) Close(consumed.error());
    if (move_out_) return std::exchange(move_out_, {})(bytes);
    RunReady();
  }
}

// Takes bytes up to the end of the next frame.
Result<> Channel::Consume(std::string_view& bytes) {
  if (!Fill(prefix_, kPrefixBytes, bytes)) return {};
  if (!std::exchange(greeted_, true)) {
    greeted_or_closed_.NotifyAll();
    const std::string greeting = std::exchange(prefix_, {});
    if (greeting == kGreeting) return {};
    return Fail(ErrorKind::kInvalid, "the other side does not speak Neap's wire format");
  }
  const auto* prefix = reinterpret_cast<const unsigned char*>(prefix_.data());
  const std::size_t size = boost::endian::load_little_u32(prefix);
  if (size > kMaxMessageBytes) return Fail(ErrorKind::kDamaged, "a message is too long");
  const std::size_t taken = std::min(size - frame_bytes_, bytes.size());
  if (!frame_ || frame_bytes_ + taken > frame_capacity_) {
    GrowFrame(std::min(size, std::max(kReserveBytes, 2 * (frame_bytes_ + taken))));
  }
  // They are in place already if they were received into Room().
  if (bytes.data() != frame_.get() + frame_bytes_) bytes.copy(frame_.get() + frame_bytes_, taken);
  bytes.remove_prefix(taken);
  frame_bytes_ += taken;
  if (frame_bytes_ < size) return {};

  const std::string_view frame(frame_.get(), size);
  if (Checksum(frame) != boost::endian::load_little_u64(prefix + 4)) {
    return Fail(ErrorKind::kDamaged, "a message was damaged on its way");
  }
  prefix_.clear();
  frame_bytes_ = frame_capacity_ = 0;
  return Dispatch(Bytes(std::move(frame_), frame));
}

void Channel::GrowFrame(std::size_t size) {
  // NOLINTNEXTLINE(*-c-arrays)
  auto grown = std::make_shared_for_overwrite<char[]>(std::max<std::size_t>(size, 1));
  std::copy_n(frame_.get(), frame_bytes_, grown.get());
  frame_ = std::move(grown);
  frame_capacity_ = size;
}

Result<> Channel::Dispatch(const Bytes& frame) {
  Decoder decoder(frame);
  const auto header = decoder.Take<Header>();
  if (decoder.failed()) return Fail(ErrorKind::kDamaged, "a message has a malformed header");
  const Bytes body = frame.Share(decoder.rest());

  if (header.kind == Kind::kRequest) {
    if (header.type == kWindingDownType) {
      if (!closed())
        BeginWindingDown({ErrorKind::kUnknown, "the other side closed the connection"});
      return {};
    }
    if (header.type == kPieceType) return TakePiece(body);
    if (header.type == kPieceTakenType) {
      pieces().sender.OnTaken(runtime_.Now());
      SendPieces();
      return {};
    }
    return Take({header.type, header.call, body});
  }

  if (header.type == kWantedType) {
    NEAP_LET(const Error refusal, Decode<Error>(body));
    if (refusal.kind != ErrorKind::kUnavailable) return {};
    FailCalls(refusal);
    return Failure(refusal);
  }

  const auto found = pending_.find(header.call);
  if (found == pending_.end()) return {};  // The caller gave up.
  if (header.kind == Kind::kReply) {
    found->second->Finish(body);
  } else {
    NEAP_LET(Error error, Decode<Error>(body));
    found->second->Finish(Failure(std::move(error)));
  }
  return {};
}

Result<> Channel::Take(const Request& request) {
  if (handlers_ != nullptr) {
    const bool divertible = handlers_->divert_ && origin_ != Origin::kInside && !winding_down_;
    if (divertible && handlers_->divert_(*this, request)) return {};
    const auto handler = handlers_->by_type_.find(request.type);
    if (handler != handlers_->by_type_.end())
      return handler->second(*this, request.call, request.body);
  }
  const Failure unknown = Fail(ErrorKind::kInvalid, "this node takes no message {}", request.type);
  if (request.call == 0) return unknown;
  Write({Kind::kFailure, request.type, request.call}, unknown.value());
  return {};
}

Result<> Channel::TakePiece(const Bytes& body) {
  NEAP_LET(const auto piece, Decode<Piece>(body));
  Write({Kind::kRequest, kPieceTakenType, 0}, Done{});
  if (const auto caller = pending_.find(piece.answers); caller != pending_.end()) {
    caller->second->SetTimer();
  }
  const std::optional<Bytes> frame = pieces().joiner.Add(piece);
  return frame ? Dispatch(*frame) : Result<>();
}

}  // namespace neap::rpc
