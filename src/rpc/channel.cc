#include "rpc/channel.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/checksum.h"

namespace neap::rpc {
namespace {

// Each side starts with the greeting, which carries the wire format's version. Then come frames,
// each after a prefix of its size (4 bytes) and its checksum (8), little-endian.
constexpr std::string_view kGreeting = "neap wire 1\n";
constexpr std::size_t kPrefixBytes = 12;
static_assert(kGreeting.size() == kPrefixBytes);

// Past this, waiting for more messages saves nothing.
constexpr std::size_t kFlushBytes = 64 * kKiB;
// Memory is taken on a peer's word up to here, and beyond it only as bytes arrive.
constexpr std::size_t kReserveBytes = 8 * kMiB;

// Moves bytes from `from` until `to` has `size`, and says whether it has.
bool Fill(std::string& to, std::size_t size, std::string_view& from) {
  const std::size_t taken = std::min(size - to.size(), from.size());
  to.append(from.substr(0, taken));
  from.remove_prefix(taken);
  return to.size() == size;
}

}  // namespace

Channel::Channel(io::Runtime& runtime, std::unique_ptr<io::Stream> stream, const Handlers* handlers)
    : runtime_(runtime), stream_(std::move(stream)), handlers_(handlers), flush_(runtime) {
  stream_->Start(*this);
  stream_->Write(Bytes(nullptr, kGreeting));
}

Channel::~Channel() {
  if (!closed()) Disconnect({ErrorKind::kUnknown, "the connection was closed"});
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

void Channel::Close(const Error& why) {
  if (closed()) return;
  Disconnect(why);
  // Later, because the caller may be one of the tasks that this cancels.
  flush_.Set(Duration::zero(), [this, why] {
    const auto self = shared_from_this();
    answers_.Cancel();
    if (on_close_) std::exchange(on_close_, nullptr)(why);
  });
}

void Channel::Disconnect(const Error& why) {
  Flush();
  stream_.reset();
  why_closed_ = why.message;
  greeted_or_closed_.NotifyAll();
  while (!pending_.empty()) {
    pending_.begin()->second->Finish(Fail(ErrorKind::kUnknown, "{}", why.message));
  }
}

std::size_t Channel::unsent_bytes() const {
  return closed() ? 0 : out_.size() + stream_->unsent_bytes();
}

Channel::Pending::~Pending() {
  if (channel != nullptr) channel->pending_.erase(call);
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
  pending->timer.Set(limit, [waiting = pending.get(), limit] {
    waiting->Finish(Fail(ErrorKind::kUnknown, "no answer in {:.3g} s", ToSeconds(limit)));
  });
  return pending;
}

std::size_t Channel::BeginFrame(const Header& header) {
  const std::size_t start = out_.size();
  out_.append(kPrefixBytes, '\0');
  Encoder(out_).Put(header);
  return start;
}

void Channel::EndFrame(std::size_t start) {
  const std::string_view frame = std::string_view(out_).substr(start + kPrefixBytes);
  NEAP_CHECK(frame.size() <= kMaxMessageBytes);
  auto* prefix = reinterpret_cast<unsigned char*>(&out_[start]);
  boost::endian::store_little_u32(prefix, static_cast<std::uint32_t>(frame.size()));
  boost::endian::store_little_u64(prefix + 4, Checksum(frame));
  if (out_.size() >= kFlushBytes) {
    Flush();
  } else if (!flush_.pending()) {
    flush_.Set(Duration::zero(), [this] { Flush(); });
  }
}

void Channel::Flush() {
  if (!out_.empty()) stream_->Write(Bytes(std::exchange(out_, {})));
}

void Channel::OnData(std::string_view bytes) {
  const auto self = shared_from_this();
  received_bytes_ += bytes.size();
  // Once `self` is the only owner, nobody is listening.
  while (!bytes.empty() && !closed() && self.use_count() > 1) {
    if (const Result<> consumed = Consume(bytes); !consumed) Close(consumed.error());
    RunReady();
  }
}

// Takes bytes up to the end of the next frame.
Result<> Channel::Consume(std::string_view& bytes) {
  if (!Fill(prefix_, kPrefixBytes, bytes)) return {};
  if (!std::exchange(greeted_, true)) {
    greeted_or_closed_.NotifyAll();
    if (std::exchange(prefix_, {}) == kGreeting) return {};
    return Fail(ErrorKind::kInvalid, "the other side does not speak Neap's wire format 1");
  }
  const auto* prefix = reinterpret_cast<const unsigned char*>(prefix_.data());
  const std::size_t size = boost::endian::load_little_u32(prefix);
  if (size > kMaxMessageBytes) return Fail(ErrorKind::kDamaged, "a message is too long");
  if (frame_.empty()) frame_.reserve(std::min(size, kReserveBytes));
  if (!Fill(frame_, size, bytes)) return {};
  if (Checksum(frame_) != boost::endian::load_little_u64(prefix + 4)) {
    return Fail(ErrorKind::kDamaged, "a message was damaged on its way");
  }
  prefix_.clear();
  return Dispatch(Bytes(std::exchange(frame_, {})));
}

Result<> Channel::Dispatch(const Bytes& frame) {
  Decoder decoder(frame);
  const auto header = decoder.Take<Header>();
  if (decoder.failed()) return Fail(ErrorKind::kDamaged, "a message has a malformed header");
  const Bytes body = frame.Share(decoder.rest());

  if (header.kind == Kind::kRequest) {
    if (handlers_ != nullptr && handlers_->by_type_.contains(header.type)) {
      return handlers_->by_type_.at(header.type)(*this, header.call, body);
    }
    const Failure unknown = Fail(ErrorKind::kInvalid, "this node takes no message {}", header.type);
    if (header.call == 0) return unknown;
    Write({Kind::kFailure, header.type, header.call}, unknown.value());
    return {};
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

}  // namespace neap::rpc
