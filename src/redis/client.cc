#include "redis/client.h"

#include "redis/limits.h"
#include "redis/text.h"
#include "redis/writer.h"

namespace neap::redis {
namespace {

constexpr std::size_t kMaxDepth = 16;

Failure NotResp() { return Fail(ErrorKind::kUnknown, "the server's reply is not RESP2"); }

}  // namespace

bool Reply::outcome_unknown() const {
  return kind == Kind::kError && text.starts_with(kOutcomeUnknown);
}

Client::Client(io::Runtime& runtime, io::Network& network, const Address& address)
    : runtime_(runtime), stream_(network.Dial(address, io::Audience::kTenants)), flush_(runtime) {
  stream_->Start(*this);
}

void Client::Send(std::span<const std::string_view> command) {
  if (closed()) return;
  Writer(out_, Protocol::kResp2).Bulks(command);
  if (!flush_.pending()) flush_.Set(Duration::zero(), [this] { Flush(); });
}

void Client::Flush() {
  if (!closed()) stream_->Write(Bytes(std::exchange(out_, {})));
}

Task<Result<Reply>> Client::Receive(Duration limit) {
  if (replies_.empty() && !closed()) {
    io::Timer timeout(runtime_);
    timeout.Set(limit, [this, limit] {
      OnClosed(Fail(ErrorKind::kUnknown, "no answer in {:.3g} s", ToSeconds(limit)).value());
    });
    while (replies_.empty() && !closed()) co_await changed_.Wait();
  }
  if (replies_.empty()) co_return Fail(ErrorKind::kUnknown, "{}", why_closed_);
  Reply reply = std::move(replies_.front());
  replies_.pop_front();
  co_return reply;
}

Task<Result<>> Client::LogIn(std::string database, std::string password, Duration limit) {
  Send({"AUTH", database, password});
  const Result<Reply> reply = co_await Receive(limit);
  if (!reply) co_return Fail(ErrorKind::kUnavailable, "{}", reply.error().message);
  if (reply->kind != Reply::Kind::kError) co_return {};
  const bool wrong = reply->text.starts_with("WRONGPASS");
  co_return Fail(wrong ? ErrorKind::kInvalid : ErrorKind::kUnavailable, "{}", reply->text);
}

void Client::OnData(std::string_view bytes) {
  std::string_view input = in_.append(bytes);
  Result<bool> parsed = true;
  while (parsed && *parsed) parsed = ParseItem(input);
  in_.erase(0, in_.size() - input.size());
  if (!parsed) OnClosed(parsed.error());
  if (!replies_.empty()) changed_.NotifyAll();
}

void Client::OnClosed(const Error& why) {
  if (closed()) return;
  why_closed_ = why.message;
  stream_.reset();
  changed_.NotifyAll();
}

// Takes one line, or one bulk string. False if it has not all come.
Result<bool> Client::ParseItem(std::string_view& input) {
  const std::size_t end = input.find("\r\n");
  if (end == std::string_view::npos) return false;
  const char type = input.front();
  const std::string_view line = input.substr(0, end).substr(end == 0 ? 0 : 1);
  std::string_view rest = input.substr(end + 2);
  const std::optional<std::int64_t> number = ParseInteger(line);
  const std::size_t size = number.value_or(-1);

  Reply reply;
  if (type == '+' || type == '-') {
    reply = {.kind = type == '+' ? Reply::Kind::kStatus : Reply::Kind::kError,
             .text = std::string(line)};
  } else if (type == ':' && number) {
    reply = {.kind = Reply::Kind::kInteger, .integer = *number};
  } else if (number == -1) {
    reply.kind = Reply::Kind::kNull;
  } else if (type == '$' && size <= kMaxMessageBytes) {
    if (rest.size() < size + 2) return false;
    reply = {.kind = Reply::Kind::kBulk, .text = std::string(rest.substr(0, size))};
    rest.remove_prefix(size + 2);
  } else if (type == '*' && number >= 0 && open_arrays_.size() < kMaxDepth) {
    reply = {.kind = Reply::Kind::kArray, .integer = *number};
  } else {
    return NotResp();
  }
  input = rest;
  Finish(std::move(reply));
  return true;
}

void Client::Finish(Reply reply) {
  while (reply.kind != Reply::Kind::kArray || std::ssize(reply.items) == reply.integer) {
    if (open_arrays_.empty()) return replies_.push_back(std::move(reply));
    open_arrays_.back().items.push_back(std::move(reply));
    reply = std::move(open_arrays_.back());
    open_arrays_.pop_back();
  }
  open_arrays_.push_back(std::move(reply));
}

}  // namespace neap::redis
