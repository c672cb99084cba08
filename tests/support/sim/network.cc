#include "sim/network.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "sim/loops.h"

namespace neap::sim {
namespace {

constexpr Duration kRedialGap = 200ms;
constexpr Duration kGiveUpAfter = 60s;
constexpr std::size_t kBytesPerMicrosecond = 1000;

class Listener final : public io::Listener {
 public:
  explicit Listener(std::shared_ptr<io::Network::Accept> accept) : accept_(std::move(accept)) {}

 private:
  std::shared_ptr<io::Network::Accept> accept_;
};

// A later packet usually shows the gap. Without one, TCP waits 200 ms.
constexpr Latency kResending{1ms, 10ms, 0.3, 400ms};

}  // namespace

// One end of a connection, with the bytes that are on their way to it.
class Network::Socket : public std::enable_shared_from_this<Socket> {
 public:
  Socket(Network& home, LoopNumber loop) : home_(home), loop_(loop) {}

  void Connect(const Address& address, io::Audience audience, Duration deadline);
  void Start(io::Stream::Receiver& receiver);
  void PauseReceiving(bool paused);
  void Write(Bytes bytes);
  [[nodiscard]] std::size_t unsent_bytes() const;
  // A closed end takes nothing: it answers with a reset.
  [[nodiscard]] std::size_t untaken_bytes() const { return unsent_bytes() + unwanted_bytes_; }
  [[nodiscard]] bool broken() const { return broken_ || reset_; }
  [[nodiscard]] bool refused() const { return refused_; }
  [[nodiscard]] bool hung_up() const;
  [[nodiscard]] io::Stream::Packets packets() const { return packets_; }

  void Detach();
  void Attach(const Annex* annex) { annex_ = annex; }
  void MoveTo(LoopNumber loop);
  void CheckLoop() const { CheckOnLoop(home_.runtime_.id(loop_)); }

  // The owner let go, or its process ended.
  void Close();
  void Crash(bool power_lost);
  // Nothing more gets through, and after `delay` the owner is told.
  void Break(Duration delay, std::string why);
  // It receives nothing until its machine has done this many steps of the handshake, from when the
  // first bytes came.
  void OweSteps(int steps) { steps_owed_ = steps; }
  // Looks at the next arrival when it is due, unless that is in hand.
  void Expect();

  [[nodiscard]] const std::shared_ptr<Socket>& peer() const { return peer_; }
  [[nodiscard]] const Network* sender() const { return sender_; }

 private:
  struct Segment {
    Duration arrives;
    Bytes bytes;
    std::string why_closed;  // Only in the last segment, which has no bytes.
  };

  [[nodiscard]] Timeline& timeline() const { return home_.runtime_.timeline(); }
  [[nodiscard]] Duration Lag() const { return home_.conditions_.latency.Draw(timeline().random()); }
  [[nodiscard]] Duration stuck_for() const { return annex_ != nullptr ? annex_->stuck_for() : 0us; }
  void Later(Duration delay, std::function<void(Socket&)> action);
  void Join(const Fabric::Port& port);
  void Send(Bytes bytes, std::string why_closed = {});
  void Trickle(const Bytes& bytes, double bytes_per_s);
  void Enqueue(Segment segment);
  void Receive();
  Bytes TakeArrived();
  void NoteProgress();

  Network& home_;
  LoopNumber loop_;
  std::shared_ptr<Socket> peer_;  // Until this end closes or breaks.
  const Network* sender_ = nullptr;
  const Annex* annex_ = nullptr;
  io::Stream::Receiver* receiver_ = nullptr;
  io::Stream::Packets packets_;
  int steps_owed_ = 0;
  bool paused_ = false;
  bool closed_ = false;
  bool broken_ = false;
  bool reset_ = false;  // What had come before that can still be read.
  bool refused_ = false;
  bool ended_ = false;  // The owner has been told that nothing more will arrive.
  bool expecting_ = false;
  bool blocked_ = false;  // A write had to wait.
  std::vector<Bytes> before_joining_;
  std::deque<Segment> inbound_;
  std::size_t inbound_bytes_ = 0;
  std::size_t unwanted_bytes_ = 0;
  Duration trickling_until_{};
};

class Network::Stream final : public io::Stream {
 public:
  Stream(const Runtime& runtime, std::shared_ptr<Socket> socket)
      : runtime_(runtime), socket_(std::move(socket)) {}
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() override {
    if (!runtime_.ending()) socket_->Close();
  }

  void Start(Receiver& receiver) override { socket_->Start(receiver); }
  void PauseReceiving(bool paused) override { socket_->PauseReceiving(paused); }
  void Detach() override { socket_->Detach(); }
  void Attach(io::Annex* annex) override { socket_->Attach(dynamic_cast<Annex*>(annex)); }
  void MoveTo(LoopNumber loop) { socket_->MoveTo(loop); }
  void Write(Bytes bytes) override {
    socket_->CheckLoop();
    if (!runtime_.ending() && !bytes.empty()) socket_->Write(std::move(bytes));
  }
  [[nodiscard]] std::size_t unsent_bytes() const override { return socket_->unsent_bytes(); }
  [[nodiscard]] std::size_t untaken_bytes() const override { return socket_->untaken_bytes(); }
  [[nodiscard]] bool broken() const override { return socket_->broken(); }
  [[nodiscard]] bool refused() const override { return socket_->refused(); }
  [[nodiscard]] bool hung_up() const override { return socket_->hung_up(); }
  [[nodiscard]] Packets packets() const override { return socket_->packets(); }

 private:
  const Runtime& runtime_;
  std::shared_ptr<Socket> socket_;
};

void Network::Socket::Later(Duration delay, std::function<void(Socket&)> action) {
  home_.runtime_.AfterOn(
      loop_, delay, [self = shared_from_this(), action = std::move(action)] { action(*self); });
}

void Network::Socket::Connect(const Address& address, io::Audience audience, Duration deadline) {
  if (broken_) return;
  const Fabric::Port& port = home_.fabric_.ports[address];
  if (port.machine != nullptr && (!home_.Reaches(*port.machine) || !port.machine->Reaches(home_) ||
                                  home_.barred_from_.contains(port.machine))) {
    if (closed_ || timeline().now() > deadline) return Break(0us, "Connection timed out");
    return Later(kRedialGap, [=](Socket& self) { self.Connect(address, audience, deadline); });
  }
  const auto refuses = [&](const Network& end) {
    return end.conditions_.refusing && audience == io::Audience::kMembers;
  };
  if (port.accept.expired() || refuses(home_) || refuses(*port.machine)) {
    refused_ = true;
    return Break(Lag(), "Connection refused");
  }
  if (port.audience != audience) return Break(Lag(), "the handshake failed");
  Join(port);
}

void Network::Socket::Join(const Fabric::Port& port) {
  peer_ = port.machine->NewSocket(port.loop);
  peer_->peer_ = shared_from_this();
  peer_->sender_ = &home_;
  sender_ = port.machine;
  if (port.audience == io::Audience::kMembers && port.machine->conditions_.handshake_cost > 0us)
    peer_->OweSteps(2);
  peer_->Later(Lag(), [listener = port.accept](Socket& accepted) {
    auto stream = std::make_unique<Stream>(accepted.home_.runtime_, accepted.shared_from_this());
    if (const auto accept = listener.lock()) (*accept)(std::move(stream));
  });
  for (Bytes& bytes : std::exchange(before_joining_, {})) Write(std::move(bytes));
  if (closed_) Close();
  NoteProgress();
}

void Network::Socket::Start(io::Stream::Receiver& receiver) {
  receiver_ = &receiver;
  Expect();
  NoteProgress();
}

void Network::Socket::Detach() {
  annex_ = nullptr;
  receiver_ = nullptr;
  paused_ = false;
}

// Events that were set for the loop before no longer count.
void Network::Socket::MoveTo(LoopNumber loop) {
  if (std::exchange(loop_, loop) != loop) expecting_ = false;
}

void Network::Socket::PauseReceiving(bool paused) {
  paused_ = paused;
  Expect();
}

void Network::Socket::Write(Bytes bytes) {
  if (broken_) return;
  if (peer_) {
    Send(std::move(bytes));
  } else if (!closed_) {
    before_joining_.push_back(std::move(bytes));
  }
  if (unsent_bytes() > 0) blocked_ = true;
}

std::size_t Network::Socket::unsent_bytes() const {
  std::size_t in_flight = peer_ ? peer_->inbound_bytes_ : 0;
  for (const Bytes& bytes : before_joining_) in_flight += bytes.size();
  return in_flight - std::min(in_flight, kWindowBytes);
}

// The end comes after the bytes, so it too must fit in the window.
bool Network::Socket::hung_up() const {
  if (ended_ || reset_ || inbound_.empty()) return ended_ || reset_;
  const Segment& last = inbound_.back();
  return last.bytes.empty() && last.arrives <= timeline().now() && inbound_bytes_ <= kWindowBytes &&
         (sender_ == nullptr || sender_->Reaches(home_));
}

void Network::Socket::Send(Bytes bytes, std::string why_closed) {
  if (peer_->closed_) {
    const Closed closed = peer_->home_.conditions_.closed;
    if (closed != Closed::kTakes) unwanted_bytes_ += bytes.size();
    if (closed != Closed::kResets) return;
    // A machine that has rebooted knows nothing of the connection, and says so.
    const bool heard = home_.Reaches(peer_->home_) && peer_->home_.Reaches(home_);
    if (heard && inbound_.empty()) return Break(Lag(), "Connection reset by peer");
    if (heard) Later(home_.conditions_.latency.most, [](Socket& self) { self.reset_ = true; });
    return;
  }
  if (peer_->broken_) return;
  const double narrow =
      std::max(home_.conditions_.narrow_bytes_per_s, peer_->home_.conditions_.narrow_bytes_per_s);
  if (narrow > 0 && !bytes.empty()) return Trickle(bytes, narrow);
  Duration on_the_wire(bytes.size() / kBytesPerMicrosecond);
  ++packets_.sent;
  if (const double chance =
          std::max(home_.conditions_.loss_chance, peer_->home_.conditions_.inbound_loss_chance);
      chance > 0 && timeline().random().Chance(chance)) {
    ++packets_.lost;
    on_the_wire += kResending.Draw(timeline().random());
  }
  peer_->Enqueue({timeline().now() + Lag() + on_the_wire, std::move(bytes), std::move(why_closed)});
}

void Network::Socket::Trickle(const Bytes& bytes, double bytes_per_s) {
  for (std::size_t at = 0; at < bytes.size(); at += 4 * kKiB) {
    const std::string_view piece = bytes.view().substr(at, 4 * kKiB);
    ++packets_.sent;
    trickling_until_ = std::max(trickling_until_, timeline().now()) +
                       Scale(1s, static_cast<double>(piece.size()) / bytes_per_s);
    peer_->Enqueue({trickling_until_ + Lag(), bytes.Share(piece), {}});
  }
}

void Network::Socket::Enqueue(Segment segment) {
  inbound_bytes_ += segment.bytes.size();
  inbound_.push_back(std::move(segment));
  Expect();
}

void Network::Socket::Close() {
  closed_ = true;
  Detach();
  inbound_.clear();
  inbound_bytes_ = 0;
  if (peer_) Send({}, "the other side closed the connection");
  peer_.reset();
}

void Network::Socket::Crash(bool power_lost) {
  receiver_ = nullptr;
  if (peer_ && !peer_->broken_) {
    // Only a prefix of what was written had left.
    std::deque<Segment>& sent = peer_->inbound_;
    while (!sent.empty() && (unsent_bytes() > 0 || timeline().random().Chance(0.3))) {
      peer_->inbound_bytes_ -= sent.back().bytes.size();
      sent.pop_back();
    }
  }
  if (power_lost && peer_) {
    std::exchange(peer_, nullptr)->Later(kGiveUpAfter, [](Socket& left) {
      left.Break(0us, "Connection timed out");
    });
  }
  Close();
}

void Network::Socket::Break(Duration delay, std::string why) {
  if (std::exchange(broken_, true)) return;
  const auto self = shared_from_this();
  peer_.reset();
  sender_ = nullptr;
  inbound_.clear();
  inbound_bytes_ = 0;
  Enqueue({timeline().now() + delay, {}, std::move(why)});
}

void Network::Socket::Expect() {
  if (expecting_ || receiver_ == nullptr || paused_ || inbound_.empty()) return;
  expecting_ = true;
  home_.runtime_.AfterOn(loop_, std::max(inbound_.front().arrives - timeline().now(), stuck_for()),
                         [self = shared_from_this(), loop = loop_] {
                           if (self->loop_ == loop) self->Receive();
                         });
}

void Network::Socket::Receive() {
  expecting_ = false;
  if (receiver_ == nullptr || paused_ || inbound_.empty()) return;
  if (sender_ != nullptr && !sender_->Reaches(home_)) return;  // Until Heal.
  if (inbound_.front().arrives > timeline().now() || stuck_for() > 0us) return Expect();
  if (inbound_.front().bytes.empty()) {
    const Error why{ErrorKind::kUnknown, std::move(inbound_.front().why_closed)};
    inbound_.clear();
    ended_ = true;
    return std::exchange(receiver_, nullptr)->OnClosed(why);
  }
  if (steps_owed_ > 0) {
    expecting_ = true;
    return home_.ShakeHands(loop_, [self = shared_from_this()] {
      --self->steps_owed_;
      self->Receive();
    });
  }
  const Bytes bytes = TakeArrived();
  if (peer_) peer_->NoteProgress();
  Expect();
  receiver_->OnData(bytes.view());
}

// A stream keeps no boundaries: writes are joined, and now and then cut anywhere.
Bytes Network::Socket::TakeArrived() {
  Bytes bytes = std::move(inbound_.front().bytes);
  inbound_.pop_front();
  if (!inbound_.empty() && bytes.size() < kWindowBytes) {
    std::string joined(bytes.view());
    for (; !inbound_.empty() && joined.size() < kWindowBytes; inbound_.pop_front()) {
      const Segment& next = inbound_.front();
      if (next.bytes.empty() || next.arrives > timeline().now()) break;
      joined += next.bytes.view();
    }
    bytes = Bytes(std::move(joined));
  }
  Random& random = timeline().random();
  std::size_t size = std::min({bytes.size(), kWindowBytes, receiver_->appetite_bytes()});
  if (sender_ != nullptr && random.Chance(sender_->conditions_.split_chance)) {
    size = 1 + random.Below(size);
  }
  if (size < bytes.size()) {
    inbound_.push_front({timeline().now() + 5us, bytes.Share(bytes.view().substr(size)), {}});
  }
  inbound_bytes_ -= size;
  return bytes.Share(bytes.view().substr(0, size));
}

void Network::Socket::NoteProgress() {
  if (!blocked_ || unsent_bytes() > 0) return;
  Later(Lag(), [loop = loop_](Socket& self) {
    if (self.loop_ != loop || self.receiver_ == nullptr || self.unsent_bytes() > 0) return;
    if (std::exchange(self.blocked_, false)) self.receiver_->OnDrained();
  });
}

Result<std::unique_ptr<io::Listener>> Network::ListenOn(LoopNumber loop, const Address& address,
                                                        io::Audience audience, Accept accept) {
  powered_ = true;
  Fabric::Port& port = fabric_.ports[address];
  if (!port.accept.expired()) {
    return Fail(ErrorKind::kSystem, "cannot listen on {}: Address already in use", address);
  }
  auto shared = std::make_shared<Accept>(std::move(accept));
  port = {this, audience, shared, loop};
  return std::make_unique<Listener>(std::move(shared));
}

std::unique_ptr<io::Stream> Network::DialFrom(LoopNumber loop, const Address& address,
                                              io::Audience audience) {
  powered_ = true;
  ++dials_;
  std::shared_ptr<Socket> socket = NewSocket(loop);
  Timeline& timeline = runtime_.timeline();
  auto connect = [=, deadline = timeline.now() + kGiveUpAfter] {
    socket->Connect(address, audience, deadline);
  };
  if (audience == io::Audience::kMembers && conditions_.handshake_cost > 0us) {
    socket->OweSteps(1);
    ShakeHands(loop, std::move(connect));
  } else {
    runtime_.AfterOn(loop, conditions_.latency.Draw(timeline.random()), std::move(connect));
  }
  return std::make_unique<Stream>(runtime_, std::move(socket));
}

void Network::ShakeHands(LoopNumber loop, std::function<void()> done) {
  const bool idle = FirstStepOf(loop) == steps_.end();
  steps_.emplace_back(loop, std::move(done));
  if (idle) TakeStep(loop);
}

Network::Steps::iterator Network::FirstStepOf(LoopNumber loop) {
  return std::ranges::find(steps_, loop, &Steps::value_type::first);
}

// Each holds up the loop that has its socket.
void Network::TakeStep(LoopNumber loop) {
  const auto finish = [this, loop] {
    const auto step = FirstStepOf(loop);
    const std::function<void()> done = std::move(step->second);
    steps_.erase(step);
    if (FirstStepOf(loop) != steps_.end()) TakeStep(loop);
    done();
  };
  runtime_.ScheduleOn(loop, 0us, [this, loop, finish] {
    runtime_.Work(conditions_.handshake_cost / 2, loop);
    runtime_.ScheduleOn(loop, 0us, finish);
  });
}

void Network::AdoptOn(LoopNumber loop, io::Stream& stream) {
  dynamic_cast<Stream&>(stream).MoveTo(loop);
}

Result<std::unique_ptr<io::Loops>> Network::OpenLoops(std::size_t count) {
  return sim::OpenLoops(runtime_, *this, count);
}

std::shared_ptr<Network::Socket> Network::NewSocket(LoopNumber loop) {
  std::erase_if(sockets_, [](const auto& socket) { return socket.expired(); });
  auto socket = std::make_shared<Socket>(*this, loop);
  sockets_.push_back(socket);
  return socket;
}

std::vector<std::shared_ptr<Network::Socket>> Network::Sockets() const {
  std::vector<std::shared_ptr<Socket>> open;
  for (const auto& socket : sockets_) {
    if (!socket.expired()) open.push_back(socket.lock());
  }
  return open;
}

void Network::Heal(const Network& to) {
  cut_to_.erase(&to);
  for (const auto& socket : to.Sockets()) socket->Expect();
}

void Network::HealAll() {
  barred_from_.clear();
  // Not by walking `cut_to_`: the order of pointers differs from run to run.
  for (const Network* machine : fabric_.machines) {
    if (cut_to_.contains(machine)) Heal(*machine);
  }
}

void Network::BreakConnections(double chance, bool heard_here, bool heard_there,
                               const Network* with) {
  const auto end = [this](Socket& socket, bool heard) {
    heard ? socket.Break(conditions_.latency.most, "Connection reset by peer")
          : socket.Break(kGiveUpAfter, "Connection timed out");
  };
  for (const auto& socket : Sockets()) {
    if (with != nullptr && socket->sender() != with) continue;
    if (!socket->peer() || !runtime_.timeline().random().Chance(chance)) continue;
    end(*socket->peer(), heard_there);
    end(*socket, heard_here);
  }
}

void Network::ResetConnections(double chance) { BreakConnections(chance, true, true); }

void Network::SilenceConnections(double chance) { BreakConnections(chance, false, false); }

void Network::OrphanConnections(double chance) { BreakConnections(chance, false, true); }

void Network::CloseAll(bool power_lost) {
  for (const auto& socket : Sockets()) socket->Crash(power_lost);
  sockets_.clear();
  steps_.clear();
  if (power_lost) powered_ = false;
}

}  // namespace neap::sim
