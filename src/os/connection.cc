#include "os/connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <array>

#include "io/dated.h"
#include "os/annex.h"

namespace neap::os {
namespace {

// A shorter wait in line is not noted, and a longer one is remembered for this long.
constexpr Duration kLeastLine = 20ms;
constexpr Duration kLineMemory = 500ms;

// The most that one connection is served in one turn of the loop.
constexpr std::size_t kReadBytes = 256 * kKiB;
constexpr std::size_t kScratchBytes = kReadBytes + Guard::kScratchMargin;
constexpr std::size_t kMaxPiecesPerSend = 64;
constexpr std::size_t kWrapBytes = 256 * kKiB;
constexpr std::size_t kWrapBytesPerTurn = 2 * kWrapBytes;
// Or each client that does not read would hold megabytes of the kernel's memory.
constexpr int kTenantUnsentBytes = 256 * kKiB;

// A step of TLS takes about a millisecond, and heartbeats must get through a storm of them.
constexpr int kHandshakeStepsPerTurn = 4;
// Of a tenant's handshake, for one step. A usual one has under half as many.
constexpr std::size_t kHandshakeStepBytes = 4 * kKiB;
// Tiny records, or those with no data, take far longer to unwrap than their bytes account for. A
// connection that sends them is read in sips. So are all that are open to anyone, for the rest of a
// turn in which too many have begun to.
constexpr std::size_t kSipBytes = 512;
constexpr Duration kMostWastePerTurn = 2ms;
constexpr Duration kUsualUnwrap = 10us;
constexpr std::size_t kUsualBytesPerMicrosecond = 256;
constexpr Duration kHandshakeLimit = 10s;
// For each address of a name but its last. It allows for one lost packet.
constexpr Duration kAddressLimit = 1500ms;
constexpr Duration kLingerLimit = 5s;
// Each keeps a descriptor, and anyone can have connections refused as fast as they like.
constexpr std::size_t kMostLingering = 64;

// How long the other side may take nothing that is sent to it. Members redial when dropped, which
// after a partition is quicker than waiting out TCP's backoff.
constexpr std::chrono::milliseconds kMemberSilence = 15s;
constexpr std::chrono::milliseconds kTenantSilence = 120s;
constexpr int kKeepAliveIdleSeconds = 60;
constexpr int kKeepAliveIntervalSeconds = 5;

Error FromErrno(int code) { return {ErrorKind::kUnknown, std::generic_category().message(code)}; }

// All zero on failure.
tcp_info InfoOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Descriptor OpenSocket(const SocketAddress& address, io::Audience audience) {
  Descriptor opened(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!opened) return opened;
  const auto set = [&](int level, int option, int value) {
    setsockopt(opened.get(), level, option, &value, sizeof(value));
  };
  // On dialers too: their ports, even in TIME_WAIT, would otherwise keep a node from listening.
  set(SOL_SOCKET, SO_REUSEADDR, 1);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds);
  set(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds);
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  set(IPPROTO_TCP, TCP_USER_TIMEOUT,
      (audience == io::Audience::kMembers ? kMemberSilence : kTenantSilence).count());
  if (audience == io::Audience::kTenants) set(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kTenantUnsentBytes);
  return opened;
}

// The user's hold on a connection. Letting go moves the connection to Shared::closing, which it
// leaves only from a timer. So it always outlives the callback that let go of it.
class Connection::Handle final : public io::Stream, public io::Dated {
 public:
  Handle(Shared& shared, std::unique_ptr<Guard> guard)
      : home(&shared), connection(owner.emplace_back(shared, std::move(guard))) {}

  ~Handle() override {
    if (connection.shared_ == nullptr) return;
    connection.closing_ = owner.begin();
    std::list<Connection>& closing = connection.shared_->closing;
    closing.splice(closing.end(), owner);
    connection.Linger();
  }

  void Start(Receiver& receiver) override {
    connection.receiver_ = &receiver;
    if (connection.ended_) connection.ReportClosed();
    connection.UpdateWatch();
  }

  void PauseReceiving(bool paused) override {
    connection.paused_ = paused;
    connection.UpdateWatch();
  }

  void Write(Bytes bytes) override { connection.Write(std::move(bytes)); }
  [[nodiscard]] std::size_t unsent_bytes() const override { return connection.unsent_bytes_; }
  [[nodiscard]] std::size_t untaken_bytes() const override {
    int queued = 0;
    ioctl(connection.socket_.get(), SIOCOUTQ, &queued);
    return connection.unsent_bytes_ + queued;
  }
  [[nodiscard]] Packets packets() const override {
    const tcp_info info = InfoOf(connection.socket_.get());
    return {info.tcpi_data_segs_out, std::int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups};
  }
  [[nodiscard]] bool broken() const override { return connection.state_ == State::kBroken; }
  [[nodiscard]] bool refused() const override { return connection.refused_; }
  [[nodiscard]] bool hung_up() const override {
    pollfd asked{.fd = accepted, .events = POLLRDHUP};
    return poll(&asked, 1, 0) > 0;
  }
  // The kernel dates only the last data, which may be a later command or the farewell of TLS.
  [[nodiscard]] Uptime CameAt(Uptime read_at, Uptime now) const override {
    const tcp_info info = InfoOf(accepted);
    const bool lined = connection.lined_at_.load() + kLineMemory > read_at;
    return std::min(now - Duration(info.tcpi_last_data_recv * 1ms),
                    read_at - (lined ? connection.lined_for_.load() : Duration::zero()));
  }
  void Abort() override { connection.Break(FromErrno(ECONNABORTED)); }
  void Detach() override { connection.Leave(); }
  void Attach(io::Annex* annex) override {
    connection.Join(annex == nullptr ? *home : dynamic_cast<Annex&>(*annex).connections());
  }

  Shared* home;
  int accepted = -1;            // The socket, which stays open for as long as this exists.
  std::list<Connection> owner;  // Of one, so that it can be spliced.
  Connection& connection;
};

Connection::Shared::Shared(Runtime& loop)
    : runtime(loop),
      resolver(loop.AddPool("resolve", 8)),
      wire(std::make_unique_for_overwrite<char[]>(kReadBytes)),
      scratch(std::make_unique_for_overwrite<char[]>(kScratchBytes)) {}

void Connection::Shared::ResetAtNextTurn() {
  if (next_turn.pending()) return;
  next_turn.Set(Duration::zero(), [this] {
    handshake_steps = 0;
    wasted = {};
  });
}

std::unique_ptr<io::Stream> Connection::Accept(Shared& shared, Descriptor socket,
                                               std::unique_ptr<Guard> guard) {
  const bool from_member = guard && !guard->open_to_all();
  auto handle = std::make_unique<Handle>(shared, std::move(guard));
  handle->connection.urgent_ = from_member;
  // Nothing has been sent, so this counts from when the kernel made the connection.
  handle->connection.lined_for_ = InfoOf(socket.get()).tcpi_last_data_sent * 1ms;
  handle->accepted = socket.get();
  handle->connection.Attach(std::move(socket));
  handle->connection.OnConnected();
  return handle;
}

std::unique_ptr<io::Stream> Connection::Dial(Shared& shared, const Address& address,
                                             io::Audience audience, std::unique_ptr<Guard> guard) {
  auto handle = std::make_unique<Handle>(shared, std::move(guard));
  handle->connection.urgent_ = audience == io::Audience::kMembers;
  handle->connection.scope_.Spawn(handle->connection.Connect(address, audience));
  return handle;
}

void Connection::Adopt(Shared& shared, io::Stream& stream) {
  dynamic_cast<Handle&>(stream).home = &shared;
  stream.Attach(nullptr);
}

Connection::Connection(Shared& shared, std::unique_ptr<Guard> guard)
    : shared_(&shared), guard_(std::move(guard)), timer_(shared.runtime) {
  timer_->Set(kHandshakeLimit, [this] {
    scope_.Cancel();
    Break(FromErrno(ETIMEDOUT));
  });
}

Task<> Connection::Connect(Address address, io::Audience audience) {
  const Result<HostPort> parts = SplitAddress(address);
  if (!parts) co_return Break(parts.error());
  Result<std::vector<SocketAddress>> choices;
  if (const std::optional<SocketAddress> known = ResolveLocally(*parts)) {
    choices->push_back(*known);
  } else {
    choices = co_await shared_->resolver.Await([name = *parts] { return Resolve(name); });
  }
  if (!choices) co_return Break(choices.error());

  Result<> connected;
  bool all_refused = true;
  for (const SocketAddress& choice : *choices) {
    int error = 0;
    Task<Result<>> attempt = TryConnect(choice, audience, error);
    if (&choice != &choices->back()) {
      attempt = io::WithTimeout(shared_->runtime, kAddressLimit, std::move(attempt));
    }
    connected = co_await attempt;
    if (!connected) watch_.reset();
    if (connected) co_return OnConnected();
    all_refused &= error == ECONNREFUSED;
  }
  refused_ = all_refused;
  Break(connected.error());
}

Task<Result<>> Connection::TryConnect(SocketAddress address, io::Audience audience, int& error) {
  Descriptor socket = OpenSocket(address, audience);
  if (!socket ||
      (connect(socket.get(), address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    error = errno;
    co_return Failure(FromErrno(error));
  }
  Attach(std::move(socket));
  watch_->Want(EPOLLOUT);
  co_await writable_.Wait();
  socklen_t size = sizeof(error);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == 0) co_return {};
  co_return Failure(FromErrno(error));
}

void Connection::Attach(Descriptor socket) {
  socket_ = std::move(socket);
  watch_.emplace(shared_->runtime, socket_.get(),
                 [this](std::uint32_t events) { OnEvents(events); });
}

void Connection::Leave() {
  NEAP_CHECK(state_ == State::kOpen || state_ == State::kBroken);
  Make();
  unlink();
  watch_.reset();
  timer_.reset();
  receiver_ = nullptr;
  paused_ = false;
  shared_ = nullptr;
}

void Connection::Join(Shared& shared) {
  shared_ = &shared;
  timer_.emplace(shared.runtime);
  Attach(Descriptor(std::move(socket_)));
  if (urgent_) watch_->MarkUrgent();
  UpdateWatch();
}

void Connection::OnConnected() {
  state_ = State::kShakingHands;
  guard_ ? Deliver({}) : OnEstablished();
  WindDown();
  UpdateWatch();
}

void Connection::OnEstablished() {
  state_ = State::kOpen;
  if (urgent_) watch_->MarkUrgent();
  if (!closing_) timer_->Clear();
  WrapSome();
}

void Connection::OnEvents(std::uint32_t events) {
  if (state_ == State::kConnecting) return writable_.NotifyAll();
  if (step_ && (events & EPOLLRDHUP) != 0) return OnEnded();
  if (events != EPOLLIN) {
    Flush();
    WrapSome();
  }
  if (events != EPOLLOUT && receiving()) {
    Receive();
  } else if ((events & (EPOLLERR | EPOLLHUP)) != 0) {
    Break(FromErrno(ECONNRESET));
  }
  if (had_to_wait_ && state_ == State::kOpen && unsent_bytes_ == 0) {
    had_to_wait_ = false;
    if (receiver_ != nullptr) receiver_->OnDrained();
  }
  WindDown();
  UpdateWatch();
}

bool Connection::receiving() const {
  return !ended_ && !step_ && (closing_ || (receiver_ != nullptr && !paused_));
}

void Connection::UpdateWatch() {
  if (state_ == State::kConnecting || state_ == State::kBroken) return;
  const bool sending = !unsent_.empty() || (had_to_wait_ && state_ == State::kOpen);
  // A reset is reported even while nothing is being read, since work for it may be queued.
  // A client that has hung up before its first step can never finish, so that step is saved.
  watch_->Want(EPOLLERR | (receiving() ? EPOLLIN : 0U) | (sending ? EPOLLOUT : 0U) |
               (step_ && step_->first ? EPOLLRDHUP : 0U));
}

void Connection::Receive() {
  const bool shaking_hands = guard_ && state_ == State::kShakingHands;
  const bool off_loop = shaking_hands && guard_->open_to_all();
  if (shaking_hands && !off_loop) {
    if (shared_->handshake_steps == kHandshakeStepsPerTurn) return;  // epoll will say so again.
    ++shared_->handshake_steps;
    shared_->ResetAtNextTurn();
  }
  std::span<char> room = receiver_ != nullptr ? receiver_->Room() : std::span<char>();
  if (room.empty()) room = {shared_->wire.get(), kReadBytes};
  std::size_t appetite = receiver_ != nullptr ? receiver_->appetite_bytes() : SIZE_MAX;
  if (wasteful_ || (shared_->wasted > kMostWastePerTurn && guard_ && guard_->open_to_all())) {
    appetite = std::min(appetite, kSipBytes);
  }
  if (off_loop) appetite = kHandshakeStepBytes;
  const ssize_t count =
      recv(socket_.get(), room.data(), std::min({room.size(), kReadBytes, appetite}), 0);
  if (count > 0) {
    if (shared_->runtime.line() >= kLeastLine || lined_at_.load() == Uptime{}) NoteLine();
    const std::string_view wire(room.data(), count);
    return off_loop ? QueueHandshakeStep(wire) : Deliver(wire);
  }
  if (count < 0) return errno == EAGAIN ? void() : Break(FromErrno(errno));
  OnEnded();
}

void Connection::OnEnded() {
  if (state_ != State::kOpen) {
    return Break({ErrorKind::kUnknown, "the other side hung up during the handshake"});
  }
  ended_ = Error{ErrorKind::kUnknown, "the other side closed the connection"};
  if (receiver_ != nullptr) std::exchange(receiver_, nullptr)->OnClosed(*ended_);
}

Result<std::string_view> Connection::Unwrap(std::string_view wire, std::string& reply) {
  const std::span scratch(shared_->scratch.get(), kScratchBytes);
  if (state_ != State::kOpen || !guard_->open_to_all()) return guard_->Unwrap(wire, scratch, reply);
  const Uptime began = shared_->runtime.Now();
  Result<std::string_view> plain = guard_->Unwrap(wire, scratch, reply);
  const Duration waste = shared_->runtime.Now() - began - kUsualUnwrap -
                         Duration(wire.size() / kUsualBytesPerMicrosecond);
  if (!std::exchange(wasteful_, waste > 0us) && wasteful_) {
    shared_->wasted += waste;
    shared_->ResetAtNextTurn();
  }
  return plain;
}

void Connection::QueueHandshakeStep(std::string_view wire) {
  step_ = std::make_shared<Handshakes::Step>(
      Handshakes::Step{.guard = guard_,
                       .wire = std::string(wire),
                       .first = !std::exchange(began_handshake_, true),
                       .done = [this](Handshakes::Outcome outcome) {
                         step_.reset();
                         OnUnwrapped(outcome.plain, std::move(outcome.reply));
                         WindDown();
                         UpdateWatch();
                       }});
  shared_->handshakes.Add(step_);
}

void Connection::Deliver(std::string_view wire) {
  std::string reply;
  const Result<std::string_view> plain = guard_ ? Unwrap(wire, reply) : wire;
  OnUnwrapped(plain, std::move(reply));
}

// Its first data may have waited to be accepted too.
void Connection::NoteLine() {
  const Uptime now = shared_->runtime.Now();
  const Uptime last = lined_at_.exchange(now);
  const Duration line = shared_->runtime.line();
  if (last == Uptime{}) {
    lined_for_ = lined_for_.load() + line;
  } else {
    lined_for_ = last + kLineMemory > now ? std::max(line, lined_for_.load()) : line;
  }
}

void Connection::OnUnwrapped(const Result<std::string_view>& plain, std::string reply) {
  if (!reply.empty()) Send(Bytes(std::move(reply)));
  if (!plain) return Break(plain.error());
  if (guard_ && state_ == State::kShakingHands && guard_->established()) OnEstablished();
  if (!plain->empty() && receiver_ != nullptr) receiver_->OnData(*plain);
  if (guard_ && guard_->ended() && !ended_) OnEnded();
}

void Connection::Write(Bytes bytes) {
  if (bytes.empty() || state_ == State::kBroken) return;
  const bool open = state_ == State::kOpen;
  if (open && held_.empty() && bytes.size() <= kWrapBytes) return Wrap(std::move(bytes));
  had_to_wait_ = true;
  unsent_bytes_ += held_.emplace_back(std::move(bytes)).size();
  if (!open) return;
  if (held_.size() == 1) WrapSome();
  UpdateWatch();
}

void Connection::WrapSome() {
  std::size_t left = kWrapBytesPerTurn;
  while (state_ == State::kOpen && unsent_.empty() && !held_.empty() && left > 0) {
    Bytes& first = held_.front();
    Bytes piece = first.Share(first.view().substr(0, kWrapBytes));
    first = first.Share(first.view().substr(piece.size()));
    if (first.empty()) held_.pop_front();
    unsent_bytes_ -= piece.size();
    left -= std::min(left, piece.size());
    Wrap(std::move(piece));
  }
}

void Connection::Wrap(Bytes bytes) {
  Result<Bytes> wire = guard_ ? guard_->Wrap(std::move(bytes)) : std::move(bytes);
  wire ? Send(std::move(*wire)) : Break(wire.error());
}

void Connection::Send(Bytes wire) {
  Make();
  const bool to_member = guard_ && !guard_->open_to_all();
  if (!to_member || closing_ || !held_.empty() || !shared_->runtime.about_to_open())
    return SendNow(std::move(wire));
  after_turn_ = std::move(wire);
  shared_->runtime.AfterTurn(*this);
}

void Connection::Make() {
  if (!after_turn_.empty()) SendNow(std::exchange(after_turn_, {}));
}

void Connection::SendNow(Bytes wire) {
  if (wire.empty()) return;
  if (unsent_.empty()) {
    const ssize_t count = send(socket_.get(), wire.data(), wire.size(), MSG_NOSIGNAL);
    if (std::cmp_equal(count, wire.size())) return;
    // After an error the bytes are queued all the same. Flush meets it again, once whatever the
    // other side said before it left has been read.
    if (count > 0) wire = wire.Share(wire.view().substr(count));
  }
  had_to_wait_ = true;
  unsent_bytes_ += unsent_.emplace_back(std::move(wire)).size();
  UpdateWatch();
}

void Connection::Flush() {
  std::array<iovec, kMaxPiecesPerSend> pieces;  // NOLINT: filled below
  msghdr message{.msg_iov = pieces.data()};
  for (const Bytes& bytes : unsent_) {
    pieces[message.msg_iovlen++] = {const_cast<char*>(bytes.data()), bytes.size()};
    if (message.msg_iovlen == pieces.size()) break;
  }
  if (message.msg_iovlen == 0) return;
  const ssize_t count = sendmsg(socket_.get(), &message, MSG_NOSIGNAL);
  if (count < 0) {
    const int error = errno;
    if (error == EAGAIN) return;
    if (receiving()) Receive();
    return Break(FromErrno(error));
  }

  unsent_bytes_ -= count;
  std::size_t sent = count;
  while (!unsent_.empty() && unsent_.front().size() <= sent) {
    sent -= unsent_.front().size();
    unsent_.pop_front();
  }
  if (sent > 0) unsent_.front() = unsent_.front().Share(unsent_.front().view().substr(sent));
}

void Connection::Break(Error why) {
  Make();
  if (std::exchange(state_, State::kBroken) == State::kBroken) return;
  if (watch_) watch_->Want(0);
  step_.reset();
  held_.clear();
  unsent_.clear();
  unsent_bytes_ = 0;
  if (!ended_) ended_ = std::move(why);
  closing_ ? DestroyAfter(Duration::zero()) : ReportClosed();
}

// From a timer, because the user may be in the middle of a call.
void Connection::ReportClosed() {
  timer_->Set(Duration::zero(), [this] {
    if (receiver_ != nullptr) std::exchange(receiver_, nullptr)->OnClosed(*ended_);
  });
}

void Connection::Linger() {
  Make();
  receiver_ = nullptr;
  const bool useless = state_ == State::kBroken || (state_ != State::kOpen && held_.empty());
  lingers_ = !useless && (unsent_bytes_ > 0 || shared_->lingering < kMostLingering);
  shared_->lingering += lingers_ ? 1 : 0;
  DestroyAfter(lingers_ ? kLingerLimit : Duration::zero());
  WindDown();
  UpdateWatch();
}

// Closing a socket with unread input resets it, and the other side might then never read our last
// bytes. So this ends only our direction, and waits for the other side to end its own.
void Connection::WindDown() {
  if (!closing_ || state_ != State::kOpen) return;
  if (!held_.empty()) return;
  if (guard_ && !std::exchange(said_farewell_, true)) Send(guard_->Farewell());
  if (!unsent_.empty()) return;
  shutdown(socket_.get(), SHUT_WR);
  if (ended_) DestroyAfter(Duration::zero());
}

void Connection::DestroyAfter(Duration delay) {
  timer_->Set(delay, [this] {
    shared_->lingering -= lingers_ ? 1 : 0;
    shared_->closing.erase(*closing_);
  });
}

}  // namespace neap::os
