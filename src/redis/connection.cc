#include "redis/connection.h"

#include "base/prefetch.h"
#include "base/rare.h"
#include "redis/limits.h"

namespace neap::redis {
namespace {

// What is read at once while the tenant is short of memory. Its connections must still be read, or
// none could send the EXEC or the DISCARD that frees some.
constexpr std::size_t kSipBytes = kGuaranteedBytes / 2;
constexpr std::size_t kGulpBytes = 256 * kKiB;
// While a batch runs, this much of the next is taken in.
constexpr std::size_t kReadAheadBytes = 64 * kKiB;

// A client that takes longer to send a large request lets the tenant's others go first.
constexpr Duration kSendingTime = 500ms;

constexpr std::size_t kParseCost = kOperationCost / 4;

// In an overload, reading every socket in every turn would take half of the loop's time.
constexpr Duration kBetweenReads = 25ms;
constexpr std::string_view kOverloaded = "TRYAGAIN overloaded";
constexpr std::string_view kOverloadedReply = "-TRYAGAIN overloaded\r\n";

}  // namespace

using Status = RequestParser::Status;

Connection::Connection(Commons& commons, ConnectionId id, std::unique_ptr<io::Stream> stream,
                       std::function<void()> finished)
    : commons_(commons),
      finished_(std::move(finished)),
      session_(commons, id, *this),
      stream_(std::make_unique<Lendable>(commons.desks, std::move(stream),
                                         [this] { OnAnsweredAtDesk(); })),
      attendance_(commons.runtime, commons.stalls, *stream_, *stream_, id),
      sending_deadline_(commons.runtime),
      login_deadline_(commons.runtime) {
  stream_->Start(*this);
  scope_.Spawn(Serve());
}

Connection::~Connection() {
  OnClosing();
  // A closed stream would keep its unsent bytes for a while, on nobody's account.
  if (stream_->unsent_bytes() > kGuaranteedBytes) stream_->Abort();
}

// A client that has gone may have left minutes of work, which its tenant's others would queue
// behind. One that only sent a few commands and hung up has a patrol's time for them to be
// finished.
bool Connection::Unwanted() {
  if (session_.tenant && session_.tenant->revoked()) return true;
  return std::exchange(seen_broken_, stream_->broken());
}

std::size_t Connection::request_bytes() const {
  return (making_room_ ? parser_.wanted_bytes() : parser_.held_bytes()) + session_.held_bytes();
}

bool Connection::roomy() const { return session_.seat.requests.Fits(request_bytes() + kGulpBytes); }

std::size_t Connection::appetite_bytes() const {
  const tenancy::Turns::Line& line = session_.seat.pace.line();
  if (line.resting() && !backlog_.suspected()) return kSipBytes;
  if (roomy()) return line.turns().shared() ? kReadAheadBytes : kGulpBytes;
  const std::size_t granted = session_.seat.requests.granted_bytes();
  const std::size_t held = parser_.held_bytes() + session_.held_bytes();
  return std::max(granted - std::min(granted, held), kSipBytes);
}

void Connection::OnData(std::string_view bytes) {
  if (stream_->TakeHeldUp()) attendance_.OnLostTime();
  attendance_.OnInput(stream_->TakeReadAt().value_or(commons_.runtime.Now()),
                      /*first=*/parser_.fed_bytes() == 0);
  bool drained = false;
  if (!awaiting_input_ || backlog_.any()) {
    // A desk cuts input wherever its own buffer ends. And TLS makes a full read shorter.
    drained = stream_->lent() ? bytes.ends_with('\n') : bytes.size() < appetite_bytes() / 2;
    backlog_.OnEarlyInput(bytes, drained, commons_.runtime.Now());
  }
  const bool was_roomy = roomy();
  parser_.Feed(bytes);
  session_.seat.traffic().received_bytes += bytes.size();
  // All of a turn's reads come before any is parsed, so a crowd of connections must be stopped
  // here.
  if (bytes.size() > kSipBytes) session_.seat.pace.line().ChargeNow(InputCost(bytes.size()));
  std::ignore = session_.seat.requests.TryHold(request_bytes());  // A sip need not fit.
  const bool enough = !was_roomy || (parser_.fed_bytes() >= kReadAheadBytes && !ReadsFarAhead());
  if (!std::exchange(awaiting_input_, false) && (enough || (drained && backlog_.has_refused()))) {
    SetPaused(true);
    if (backlog_.suspected()) next_read_.Set(kBetweenReads, [this] { ReadOnIfRoom(); });
  }
  Wake();
}

void Connection::OnClosed(const Error& /*why*/) {
  input_ended_ = true;
  attendance_.OnEnd();
  Wake();
}

// Every request passes through here, and is paid for, whatever becomes of it.
Task<> Connection::Serve() {
  PrefetchOnWaking(this, sizeof(*this));
  PrefetchOnWaking(stream_.get(), sizeof(*stream_));
  tenancy::Pace& pace = session_.seat.pace;
  while (!session_.quitting) {
    if (!session_.has_batch() && parser_.has_input() &&
        pace.Exceeds(tenancy::Turns::kSharedSlice)) {
      Flush();
      co_await pace.Rest();
    }
    const std::size_t fed_bytes = parser_.fed_bytes();
    if (fed_bytes > 0 && fed_bytes == parser_.unparsed_bytes() && !session_.has_batch()) {
      attendance_.OnCaughtUp();
    }
    const Status status = parser_.Next(session_.tenant != nullptr);
    pace.Charge(InputCost(fed_bytes - parser_.fed_bytes() +
                          (status == Status::kIncomplete ? 0 : kParseCost)));
    if (status == Status::kRequest) ++commons_.counters.commands, ++commands_;
    if (status == Status::kRequest) ++session_.seat.traffic().requests;
    if (status != Status::kIncomplete) EndSending(status == Status::kRequest);
    const Args args = parser_.args();
    const Signature* const plain = status == Status::kRequest ? session_.Batchable(args) : nullptr;
    if (status == Status::kRequest && backlog_.TooLate(parser_.unparsed_bytes()) &&
        RefuseAsLate(plain != nullptr)) {
      continue;
    }
    if (status == Status::kRequest) NoteScripts(session_, args);
    if (plain != nullptr) {
      session_.called.Add(*plain);
      if (SizeBytes(args) >= kGradualBytes) {
        co_await session_.AddGradually(plain->access, args);
      } else {
        session_.batch.Add(plain->access, session_.profile.family, args);
      }
    }
    const bool batched = plain != nullptr || (status == Status::kRequest && session_.Defer(args));
    if (batched && !batch_is_full()) continue;

    if (batched) parser_.Release();
    while (session_.has_batch() && !abandoned_) {
      co_await session_.RunBatch();
      attendance_.OnAnswered();
      if (session_.has_batch() || batched) co_await EndTurn();
      if (backlog_.any()) ReviewBacklog();
    }
    session_.ReportCalls();
    if (!batched && !abandoned_) co_await Answer(status);
    if (!sending_deadline_.pending()) session_.intake.reset();
    if (session_.out.text().size() > std::min(kTurnBytes, max_unsent_bytes())) co_await EndTurn();
  }
  if (!abandoned_) co_await AwaitReader(0);
  finished_();
}

// At the usual price, a tenant's turns would not suffice even to refuse all that it sends.
std::size_t Connection::InputCost(std::size_t usual) const {
  return backlog_.has_refused() ? usual / 8 : usual;
}

void Connection::ReviewBacklog() {
  backlog_.Review(parser_.unparsed_bytes(), session_.batch.size_bytes(),
                  {session_.tenant->id(), session_.seat.pace.line().charged()},
                  commons_.runtime.Now());
  if (!session_.has_batch() && backlog_.TooLate(parser_.unparsed_bytes())) {
    Rare<"redis: commands are refused in an overload">();
    ++commons_.counters.refused_batches;
    session_.seat.presence().share->account->NoteRefusal(tenancy::Want::kTime);
  }
  ReadOnIfRoom();
}

void Connection::ReadOnIfRoom() {
  if (paused_ && !making_room_ && !awaited_intake_ && roomy() && ReadsFarAhead()) SetPaused(false);
}

bool Connection::ReadsFarAhead() {
  if (!backlog_.any() || !session_.tenant) return false;
  const tenancy::Account& account = *session_.seat.presence().share->account;
  return backlog_.ShouldRead(parser_.unparsed_bytes(),
                             {account.held_bytes(), account.limit_bytes(tenancy::Use::kRequests)},
                             commons_.runtime.Now());
}

// Replies keep their order, since nothing is refused behind a command that has yet to run. A
// transaction is refused only whole, at its EXEC, and nothing that changes the session ever is.
bool Connection::RefuseAsLate(bool batchable) {
  if (session_.has_batch()) return false;
  const Args args = parser_.args();
  if (batchable) {
    session_.out.text().append(kOverloadedReply);
  } else if (session_.in_short_block && IsWord(args[0], "exec") && session_.Defer(args)) {
    session_.batch.Refuse(Access::kRead, kOverloaded, session_.out.text());
  } else {
    return false;
  }
  ++session_.seat.traffic().refusals;
  return true;
}

Task<> Connection::Answer(Status status) {
  session_.OpenShortBlock();
  switch (status) {
    case Status::kRequest:
      session_.seat.pace.StartClock();
      co_await session_.Handle(parser_.args());
      session_.seat.pace.ReadClock();
      if (session_.has_batch()) break;
      session_.ReportCalls();
      attendance_.OnAnswered();
      break;
    case Status::kIncomplete:
      co_await AwaitInput();
      break;
    case Status::kRefused:
      ++commons_.counters.limit_refusals;
      ++session_.seat.traffic().refusals;
      session_.Reject(parser_.error(), parser_.name());
      break;
    case Status::kBroken:
      session_.reply().Error(parser_.error());
      session_.quitting = true;
      break;
  }
}

Task<> Connection::AwaitInput() {
  if (session_.tenant && parser_.fed_bytes() == 0 && parser_.wanted_bytes() > kSipBytes) {
    if (!co_await MakeRoomForRequest()) co_return;
  }
  for (;;) {
    Flush();
    if (stream_->unsent_bytes() > max_unsent_bytes()) co_await AwaitReader(max_unsent_bytes());
    if (parser_.fed_bytes() > 0 || abandoned_) co_return;
    if (input_ended_ || session_.quitting ||
        (commons_.draining && parser_.empty() && !session_.block)) {
      session_.quitting = true;
      co_return;
    }
    if (backlog_.any() && parser_.empty()) backlog_.OnCaughtUp(/*drained=*/!paused_);
    SetPaused(false);
    OfferToDesks();
    awaiting_input_ = true;
    attendance_.OnIdle(/*whole=*/parser_.empty());
    co_await session_.wake.Wait();
    awaiting_input_ = false;
  }
}

// A desk knows nothing of accounts, so the room for its replies is claimed here, in advance.
void Connection::OfferToDesks() {
  const Tenant* const tenant = session_.tenant.get();
  const bool plain = tenant != nullptr && session_.subscriptions.size() == 0 && !making_room_ &&
                     session_.unread_bytes() == 0;
  const bool lent = plain && stream_->Offer(tenant->id(), std::exchange(commands_, 0)) && roomy() &&
                    session_.seat.replies.TryHold(kDeskOutputBytes);
  std::optional<Pass> pass;
  if (lent && parser_.empty() && !session_.block) {
    pass = {tenant->id(), tenant->login(), session_.profile.protocol, session_.profile.family};
  }
  stream_->Await(lent, pass);
}

// So that its neighbours' slices, and background work, allow for it.
void Connection::OnAnsweredAtDesk() {
  if (!session_.tenant) return;
  std::ignore = session_.seat.presence().share->line.Admit();
  commons_.backend.OnGlanced(session_.tenant->id());
}

// The rest of a large request stays with the client until there is memory for it.
Task<bool> Connection::MakeRoomForRequest() {
  Buffer& requests = session_.seat.requests;
  if (parser_.wanted_bytes() >= kGulpBytes && !session_.block &&
      !std::exchange(awaited_intake_, true)) {
    Flush();
    if (!session_.seat.presence().share->intake.open()) SetPaused(true);
    co_await session_.AwaitIntake(parser_.wanted_bytes());
  }
  making_room_ = true;
  if (!requests.TryHold(request_bytes())) {
    // Those who hold the memory may be waiting for the intake.
    session_.intake.reset();
    Flush();
    SetPaused(true);
    if (const Result<> room = co_await requests.AwaitHold(request_bytes()); !room) {
      session_.quitting = !parser_.Abandon();
      EndSending(false);
      session_.Reject(session_.OutOfMemory(room.error()), parser_.name());
      co_return false;
    }
  }
  if (session_.intake && !sending_deadline_.pending()) {
    sending_deadline_.Set(kSendingTime, [this] { session_.intake.reset(); });
  }
  parser_.Reserve();
  co_return true;
}

void Connection::EndSending(bool whole) {
  making_room_ = false;
  if (!std::exchange(awaited_intake_, false)) return;
  sending_deadline_.Clear();
  if (!whole) session_.intake.reset();
}

bool Connection::batch_is_full() {
  return session_.batch.size() >= kTurnCommands || session_.batch.size_bytes() >= kTurnBytes;
}

// Between batches. One that was refused has cost something too.
Task<> Connection::EndTurn() {
  co_await AwaitReader(max_unsent_bytes());
  tenancy::Pace& pace = session_.seat.pace;
  pace.Charge(kOperationCost + session_.batch.size_bytes());
  if (pace.Exceeds(tenancy::Turns::kSharedSlice)) co_await pace.Rest();
}

// Generous, because many clients write a whole pipeline before they read any of its replies.
std::size_t Connection::max_unsent_bytes() const {
  const std::size_t most = session_.seat.replies.most_bytes() - kGuaranteedBytes / 2;
  return std::clamp(most - std::min(most, spent_bytes_), kGuaranteedBytes / 2, kMaxMessageBytes);
}

// Sends what there is, and returns once the client has taken enough of it, or has been abandoned.
Task<bool> Connection::AwaitReader(std::size_t max_unsent_bytes) {
  io::Runtime& runtime = commons_.runtime;
  // At a desk, neither a reply's progress nor the reset that it may bring would show.
  if (stream_->lent() && attendance_.may_bring_reset()) stream_->Await(/*may_be_lent=*/false, {});
  std::size_t least = SIZE_MAX;
  Uptime deadline;
  for (Flush(); stream_->unsent_bytes() > max_unsent_bytes; Flush()) {
    // A slow reader can take a long while to make room for more in the kernel's buffer.
    if (const std::size_t untaken = stream_->untaken_bytes(); untaken < least) {
      least = untaken;
      deadline = runtime.Now() + kReadPatience;
    } else if (runtime.Now() >= deadline) {
      Rare<"redis: a client that stopped reading is disconnected">();
      ++commons_.counters.limit_refusals;
      abandoned_ = session_.quitting = true;
      co_return false;
    }
    // A client that has stopped sending may still be reading, but its stream no longer calls back.
    const Duration pause = input_ended_ ? 5ms : kReadPatience / 10;
    co_await io::WaitAtMost(runtime, pause, session_.wake);
    if (stream_->unsent_bytes() == 0) least = SIZE_MAX;
  }
  co_return true;
}

Task<> Connection::AwaitHangUp() {
  if (parser_.fed_bytes() == 0) SetPaused(false);
  for (Flush(); !input_ended_ && !commons_.draining && !session_.quitting; Flush())
    co_await session_.wake.Wait();
}

// Its other buffers go at the end of this turn of the loop.
void Connection::CutOff() {
  abandoned_ = session_.quitting = true;
  Recycle(session_.subscriptions.messages);
  session_.seat.replies.Hold(0);
  finished_();
}

void Connection::Flush() {
  // After a rewind its client must connect again, which many do only if they get no error.
  if (session_.tenant && session_.tenant->dropped() && session_.tenant->revoked()) [[unlikely]] {
    abandoned_ = session_.quitting = true;
    return;
  }
  std::string& out = session_.out.text();
  if (std::string& messages = session_.subscriptions.messages; !messages.empty()) {
    out.append(std::exchange(messages, {}));
  }
  // Behind a slow reader, small replies are joined rather than queued one by one.
  if (!out.empty() && (stream_->unsent_bytes() == 0 || out.size() >= kGuaranteedBytes / 2)) {
    if (stream_->unsent_bytes() > 0 && out.size() < kGradualBytes) out.shrink_to_fit();
    const Written write{out.size(), out.capacity()};
    stream_->Write(session_.out.Share());
    session_.out.Reset();
    session_.seat.traffic().sent_bytes += write.size_bytes;
    // A client that has gone may have left thousands of large reads. Small commands are finished.
    if (write.size_bytes >= kGulpBytes && stream_->broken()) abandoned_ = session_.quitting = true;
    if (stream_->unsent_bytes() > 0) {
      writes_.push_back(write);
      written_.size_bytes += write.size_bytes;
      written_.memory_bytes += write.memory_bytes;
    }
  }
  const std::size_t unsent = stream_->unsent_bytes();
  while (!writes_.empty() && written_.size_bytes - writes_.front().size_bytes >= unsent) {
    written_.size_bytes -= writes_.front().size_bytes;
    written_.memory_bytes -= writes_.front().memory_bytes;
    writes_.pop_front();
  }
  // It may have come back from a desk with bytes of the desk's to send.
  spent_bytes_ = std::max(written_.memory_bytes, unsent) - unsent;
  session_.seat.replies.Hold(unsent + spent_bytes_ + session_.out.text().size());
  std::ignore = session_.seat.requests.TryHold(request_bytes());
  TimeLogin();
}

void Connection::SetPaused(bool paused) {
  if (std::exchange(paused_, paused) != paused) stream_->PauseReceiving(paused);
  attendance_.OnPause(paused);
}

void Connection::TimeLogin() {
  if (session_.tenant) {
    login_deadline_.Clear();
  } else if (!login_deadline_.pending()) {
    login_deadline_.Set(kLoginTime, finished_);
  }
}

}  // namespace neap::redis
