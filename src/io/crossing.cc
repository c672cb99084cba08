#include "io/crossing.h"

#include <deque>
#include <utility>

namespace neap::io {
namespace {

// Bytes that the other end has yet to take count as unsent beyond this.
constexpr std::size_t kWindowBytes = kMiB;

// One end of a stream within the process. Only its own loop touches it.
class InnerStream final : public Stream {
 public:
  // Where an end can be found on its loop, from its making until it is destroyed.
  struct Place {
    Loop& loop;
    InnerStream* end = nullptr;
  };

  InnerStream(std::shared_ptr<Place> own, std::shared_ptr<Place> other)
      : own_(std::move(own)), other_(std::move(other)), delivering_(own_->loop.runtime()) {
    own_->end = this;
  }
  InnerStream(const InnerStream&) = delete;
  InnerStream& operator=(const InnerStream&) = delete;
  ~InnerStream() override {
    own_->end = nullptr;
    Tell([](InnerStream& other) {
      other.other_gone_ = true;
      other.Deliver();
    });
  }

  void Start(Receiver& receiver) override {
    receiver_ = &receiver;
    DeliverSoon();
  }
  void PauseReceiving(bool paused) override {
    paused_ = paused;
    DeliverSoon();
  }
  void Write(Bytes bytes) override {
    if (bytes.empty() || other_gone_) return;
    untaken_bytes_ += bytes.size();
    had_to_wait_ |= unsent_bytes() > 0;
    Tell([bytes = std::move(bytes)](InnerStream& other) mutable {
      other.inbound_.push_back(std::move(bytes));
      other.Deliver();
    });
  }
  [[nodiscard]] std::size_t unsent_bytes() const override {
    return untaken_bytes() - std::min(untaken_bytes(), kWindowBytes);
  }
  [[nodiscard]] std::size_t untaken_bytes() const override {
    return other_gone_ ? 0 : untaken_bytes_;
  }
  [[nodiscard]] bool broken() const override { return other_gone_; }
  [[nodiscard]] bool hung_up() const override { return other_gone_; }

 private:
  template <class Action>
  void Tell(Action action) {
    own_->loop.Post(other_->loop, [other = other_, action = std::move(action)]() mutable {
      if (other->end != nullptr) action(*other->end);
    });
  }

  [[nodiscard]] bool CanDeliver() const {
    return receiver_ != nullptr && !paused_ && (!inbound_.empty() || other_gone_);
  }

  void DeliverSoon() {
    if (CanDeliver() && !delivering_.pending()) delivering_.Set({}, [this] { Deliver(); });
  }

  // The receiver may destroy this, so calling it comes last.
  void Deliver() {
    if (!CanDeliver()) return;
    if (inbound_.empty()) {
      return std::exchange(receiver_, nullptr)
          ->OnClosed({ErrorKind::kUnknown, "the other side closed the connection"});
    }
    const Bytes whole = std::move(inbound_.front());
    const std::string_view piece =
        whole.view().substr(0, std::max<std::size_t>(receiver_->appetite_bytes(), 1));
    inbound_.pop_front();
    if (piece.size() < whole.size())
      inbound_.push_front(whole.Share(whole.view().substr(piece.size())));
    // A word for each write would wake the other loop twice as often.
    if (untold_bytes_ += piece.size(); untold_bytes_ >= kWindowBytes / 4) {
      Tell([taken = std::exchange(untold_bytes_, 0)](InnerStream& other) { other.OnTaken(taken); });
    }
    DeliverSoon();
    receiver_->OnData(piece);
  }

  void OnTaken(std::size_t bytes) {
    untaken_bytes_ -= bytes;
    if (unsent_bytes() > 0 || !std::exchange(had_to_wait_, false)) return;
    if (receiver_ != nullptr) receiver_->OnDrained();
  }

  const std::shared_ptr<Place> own_;
  const std::shared_ptr<Place> other_;
  Receiver* receiver_ = nullptr;
  std::deque<Bytes> inbound_;
  std::size_t untaken_bytes_ = 0;  // As far as it has been told.
  std::size_t untold_bytes_ = 0;
  bool paused_ = false;
  bool had_to_wait_ = false;
  bool other_gone_ = false;
  Timer delivering_;
};

// A stream tells its next receiver again if it has closed.
class Nobody final : public Stream::Receiver {
  void OnData(std::string_view /*bytes*/) override { NEAP_CHECK(false); }
  void OnClosed(const Error& /*why*/) override {}
};

}  // namespace

std::unique_ptr<Stream> Connect(Loop& here, Loop& there, Network::Accept accept) {
  auto near = std::make_shared<InnerStream::Place>(InnerStream::Place{here});
  auto far = std::make_shared<InnerStream::Place>(InnerStream::Place{there});
  here.Post(there, [near, far, accept = std::move(accept)] {
    accept(std::make_unique<InnerStream>(far, near));
  });
  return std::make_unique<InnerStream>(std::move(near), std::move(far));
}

// A stream can't leave its loop from inside its own callback, so that waits for the turn to end.
void Move(Loop& here, Loop& there, std::unique_ptr<Stream> stream, Network::Accept accept) {
  static Nobody nobody;
  stream->PauseReceiving(true);
  stream->Start(nobody);
  here.guests().Spawn(
      [](Loop& from, Loop& to, std::unique_ptr<Stream> moving, Network::Accept take) -> Task<> {
        co_await EndOfTurn(from.runtime());
        moving->Detach();
        from.Post(to, [&to, moving = std::move(moving), take = std::move(take)]() mutable {
          to.network().Adopt(*moving);
          take(std::move(moving));
        });
      }(here, there, std::move(stream), std::move(accept)));
}

}  // namespace neap::io
