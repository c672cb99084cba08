#include "os/etcd_gateway.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <ctime>

#include "io/consensus.h"
#include "os/http_socket.h"
#include "os/network.h"

namespace neap::os {
namespace {

using Json = EtcdGateway::Json;

// With a choice of members, a silent one is soon passed over. The last is given longer.
constexpr Duration kProbeLimit = 1s;
// After so long a call has its member checked, and after twice that it may be given up.
constexpr Duration kSuspicion = 400ms;
// While that call waits, a member that failed its check is checked again this often.
constexpr Duration kRecheck = 150ms;
// A member that has been silent for so long is checked before it is given a call. It is less than
// it takes to notice a frozen host, which may have been on the same machine.
constexpr Duration kQuiet = 500ms;
// While no member has passed that check, one more is checked this often.
constexpr Duration kNextCheck = 100ms;
constexpr Duration kAskLimit = 2s;
constexpr Duration kCallLimit = 4s;
// A dial outlasts its callers. Otherwise a busy etcd would spend all of its time on handshakes with
// nodes that had already hung up to try again.
constexpr Duration kDialLimit = 8s;
// Those times are for an etcd that answers quickly. None is less than this many of its slowest
// recent answer, up to the limit of a dial. Each later answer halves that one, and a pause ends it.
constexpr int kAnswersPerLimit = 4;
constexpr Duration kSlownessLasts = 10s;
constexpr std::size_t kMaxIdleLines = 4;
constexpr std::size_t kMaxReplyBytes = 256 * kMiB;
// Parsing more than this on the loop would hold up heartbeats.
constexpr std::size_t kInlineParseBytes = 128 * kKiB;

std::int64_t RebuiltAt(const Json& range) {
  const Json& pairs = Field(range, "kvs");
  return pairs.empty() ? 0 : NumberOf(BytesOf(Field(pairs.front(), "value")));
}

std::int64_t TermOf(const Json& reply) {
  return NumberOf(Field(Field(reply, "header"), "raft_term"));
}

Result<Json> ParseObject(const std::string& text) {
  Json json = Json::parse(text, nullptr, false);
  if (json.is_object()) return json;
  return Fail(ErrorKind::kUnknown, "its reply is not JSON: {:.80}", text);
}

}  // namespace

const Json& Field(const Json& object, const char* name) {
  static const Json kAbsent;
  const auto found = object.find(name);
  return found == object.end() ? kAbsent : *found;
}

std::string BytesOf(const Json& field) {
  std::string bytes;
  if (field.is_string()) absl::Base64Unescape(field.get_ref<const std::string&>(), &bytes);
  return bytes;
}

std::int64_t NumberOf(const Json& field) {
  std::int64_t number = 0;
  return field.is_string() && absl::SimpleAtoi(field.get<std::string>(), &number) ? number : 0;
}

std::int64_t RevisionOf(const Json& reply) {
  return NumberOf(Field(Field(reply, "header"), "revision"));
}

Result<std::vector<Endpoint>> ParseEndpoints(const std::vector<std::string>& urls) {
  if (urls.empty()) return Fail(ErrorKind::kInvalid, "no etcd endpoint is given");
  std::vector<Endpoint> endpoints;
  for (const std::string& url : urls) {
    const bool tls = url.starts_with("https://");
    const Address address = url.substr(std::min(url.find("//"), url.size() - 2) + 2);
    if (!(tls || url.starts_with("http://")) || !SplitAddress(address)) {
      return Fail(ErrorKind::kInvalid, "'{}' is not an etcd endpoint such as https://10.0.0.5:2379",
                  url);
    }
    endpoints.push_back({address, tls});
  }
  return endpoints;
}

EtcdGateway::EtcdGateway(io::Runtime& runtime, Connect connect, std::vector<Endpoint> endpoints)
    : runtime_(runtime),
      connect_(std::move(connect)),
      endpoints_(std::move(endpoints)),
      current_(runtime.random().Below(endpoints_.size())) {}

EtcdGateway::EtcdGateway(io::Runtime& runtime, Network& network, std::vector<Endpoint> endpoints)
    : EtcdGateway(
          runtime,
          [&network](const Endpoint& member) {
            auto [stream, guard] = network.DialServer(member.address, member.tls);
            return std::pair(std::move(stream), guard);
          },
          std::move(endpoints)) {}

EtcdGateway::~EtcdGateway() = default;

bool EtcdGateway::slow() const { return Stretched(kSuspicion) > kSuspicion; }

Duration EtcdGateway::Stretched(Duration usual) const {
  return std::max(usual, kAnswersPerLimit * slowest());
}

Duration EtcdGateway::slowest() const {
  return runtime_.Now() - last_answer_ < kSlownessLasts ? slowest_ : Duration::zero();
}

void EtcdGateway::NoteAnswer(Duration took) {
  slowest_ = std::clamp(took, slowest() / 2, kDialLimit / kAnswersPerLimit);
  last_answer_ = runtime_.Now();
}

Task<Result<Json>> EtcdGateway::Read(std::string path, Json request) {
  const Uptime deadline = runtime_.Now() + Stretched(kCallLimit);
  for (std::size_t tries = 1;; ++tries) {
    NEAP_CO_LET(Line line, co_await Acquire(deadline));
    Result<Json> reply = co_await Call(std::move(line), path, request);
    if (reply || reply.error().kind == ErrorKind::kInvalid) co_return reply;
    if (tries > endpoints_.size() || runtime_.Now() >= deadline) {
      co_return Fail(ErrorKind::kUnavailable, "{}", reply.error().message);
    }
  }
}

Task<Result<Json>> EtcdGateway::ReadOnceCurrent(std::string path) {
  NEAP_CO_LET(Line line, co_await Acquire(runtime_.Now() + Stretched(kCallLimit)));
  if (const Result<> current = co_await io::WithTimeout(runtime_, kAskLimit, Probe(line));
      !current) {
    Abandon(line.endpoint);
    co_return Fail(ErrorKind::kUnavailable, "etcd at {}: {}", endpoints_[line.endpoint].address,
                   current.error().message);
  }
  const Json nothing = Json::object();
  co_return co_await Call(std::move(line), path, nothing);
}

Task<Result<Json>> EtcdGateway::Write(std::string path, Json request) {
  NEAP_CO_LET(Line line, co_await Acquire(runtime_.Now() + Stretched(kCallLimit)));
  if (!replaced_.empty()) {
    (void)co_await io::WithTimeout(runtime_, kProbeLimit, Probe(line));
    if (replaced_.empty()) co_return co_await Write(std::move(path), std::move(request));
    co_return Fail(ErrorKind::kUnavailable,
                   "etcd was replaced ({}), so the catalog is frozen until `neap catalog rebuild`",
                   replaced_);
  }
  co_return co_await Call(std::move(line), path, request);
}

Task<Result<Json>> EtcdGateway::Ask(std::size_t endpoint, std::string path) {
  Line line = Open(endpoint);
  const Json nothing = Json::object();
  co_return co_await Exchange(line, path, nothing, kAskLimit);
}

Task<Result<Instant>> EtcdGateway::AskTime(std::size_t endpoint, Duration limit) {
  Line line = Open(endpoint);
  Send(line, "/v3/maintenance/status", Json::object());
  http::response_parser<http::string_body> parser;
  NEAP_CO_TRY(co_await io::WithTimeout(runtime_, limit, line.socket->Read(parser)));
  const std::string date(parser.get()[http::field::date]);
  std::tm time{};
  if (strptime(date.c_str(), "%a, %d %b %Y %T GMT", &time) == nullptr) {
    co_return Fail(ErrorKind::kInvalid, "etcd's reply has no date");
  }
  co_return Instant(std::chrono::seconds(timegm(&time)));
}

Task<Error> EtcdGateway::Stream(std::string path, Json request, Duration silence,
                                std::function<Result<>(const Json&)> receive) {
  Result<Line> line = co_await Acquire(runtime_.Now() + Stretched(kCallLimit));
  if (!line) co_return line.error();
  Send(*line, path, request);
  co_return co_await WhenEither(ReadStream(*line, silence, receive),
                                OnceCheckFails(line->endpoint));
}

Task<Error> EtcdGateway::ReadStream(Line& line, Duration silence,
                                    const std::function<Result<>(const Json&)>& receive) {
  http::response_parser<http::string_body> parser;
  parser.body_limit(boost::none);
  std::string& body = parser.get().body();

  Result<> flowing;
  while (flowing && !parser.is_done() && body.size() < kMaxReplyBytes) {
    const std::size_t searched = body.size();
    flowing = co_await io::WithTimeout(runtime_, silence, line.socket->ReadSome(parser));
    if (flowing) last_heard_[line.endpoint] = runtime_.Now();
    for (auto end = body.find('\n', searched); end != std::string::npos; end = body.find('\n')) {
      const Result<Json> message = co_await Parse(body.substr(0, end));
      body.erase(0, end + 1);
      if (!message || !message->contains("result")) {
        flowing = Fail(ErrorKind::kUnknown, "etcd broke off the stream");
        break;
      }
      if (const std::int64_t term = TermOf(message->at("result")); term > term_) {
        term_ = term;
        lines_changed_.NotifyAll();
      }
      if (const Result<> taken = receive(message->at("result")); !taken) co_return taken.error();
    }
  }
  Abandon(line.endpoint);
  co_return Error{ErrorKind::kUnavailable,
                  flowing ? "etcd ended the stream" : flowing.error().message};
}

// Only on demand: if every node kept asking, a slow etcd would have them all dial it anew.
Task<Error> EtcdGateway::OnceCheckFails(std::size_t endpoint) {
  const Json request = {{"key", absl::Base64Escape(io::kRebuiltKey)}};
  for (Line line;;) {
    co_await check_streams_.Wait();
    if (endpoints_.size() == 1 || runtime_.Now() - last_heard_[endpoint] < kProbeLimit) continue;
    if (!line.socket || line.socket->closed()) line = Open(endpoint);
    const Result<Json> reply = co_await WhenEither(
        Exchange(line, "/v3/kv/range", request, kDialLimit), OnceFrozen(endpoint));
    if (reply) continue;
    Abandon(endpoint);
    co_return Error{ErrorKind::kUnavailable, reply.error().message};
  }
}

EtcdGateway::Line EtcdGateway::Open(std::size_t endpoint) {
  auto [stream, guard] = connect_(endpoints_[endpoint]);
  return {std::make_unique<HttpSocket>(std::move(stream)), endpoint, guard};
}

// A call waits long for a frozen member, since it may be large, or not safe to repeat. A check need
// not. Checks use idle lines where there are any, so a slow etcd is not made slower by handshakes.
Task<> EtcdGateway::PreferMemberThatAnswers() {
  if (endpoints_.size() == 1 || cluster_.empty()) co_return;
  const auto next_member = [this] { return idle_.empty() ? current_ : idle_.back().endpoint; };
  const auto is_quiet = [&] {
    return runtime_.Now() - last_heard_[next_member()] >= Stretched(kQuiet);
  };
  const std::size_t first = next_member();
  for (std::size_t turn = 0; turn < endpoints_.size() && is_quiet(); ++turn) {
    const std::shared_ptr<Result<>> check = BeginCheck((first + turn) % endpoints_.size());
    const Uptime until = runtime_.Now() + Stretched(kNextCheck);
    while (is_quiet() && check->has_value() && runtime_.Now() < until)
      co_await io::WaitAtMost(runtime_, until - runtime_.Now(), lines_changed_);
  }
  if (!is_quiet() && next_member() != first) current_ = next_member();
}

std::shared_ptr<Result<>> EtcdGateway::BeginCheck(std::size_t endpoint) {
  std::erase_if(idle_, [](const Line& line) { return line.socket->closed(); });
  const auto idle = std::ranges::find(idle_, endpoint, &Line::endpoint);
  if (idle == idle_.end()) return BeginDial(endpoint);
  Line line = std::move(*idle);
  idle_.erase(idle);
  auto outcome = std::make_shared<Result<>>();
  scope_.Spawn(Check(std::move(line), outcome));
  return outcome;
}

Task<> EtcdGateway::Check(Line line, std::shared_ptr<Result<>> outcome) {
  *outcome = co_await io::WithTimeout(runtime_, kDialLimit, Probe(line));
  if (*outcome) Keep(std::move(line));
  lines_changed_.NotifyAll();
}

Task<Result<EtcdGateway::Line>> EtcdGateway::Acquire(Uptime deadline) {
  co_await PreferMemberThatAnswers();
  for (std::size_t left = endpoints_.size();; --left) {
    const std::size_t endpoint = current_;
    const Duration limit = Stretched(kProbeLimit);
    const Uptime soon = runtime_.Now() + limit;
    // Each caller need not find out for itself that a member is silent.
    const Uptime silent = dialled_.contains(endpoint) ? dialled_.at(endpoint) + limit : soon;
    Result<Line> line = co_await AwaitLine(endpoint, left > 1 ? silent : std::max(soon, deadline));
    if (line) co_return line;
    Abandon(endpoint);
    if (left == 1 || runtime_.Now() >= deadline) {
      co_return Fail(ErrorKind::kUnavailable, "cannot reach etcd at {}: {}",
                     endpoints_[endpoint].address, line.error().message);
    }
  }
}

// Takes the first line to come free, to any member, and meanwhile has this one dialled.
Task<Result<EtcdGateway::Line>> EtcdGateway::AwaitLine(std::size_t endpoint, Uptime until) {
  for (std::shared_ptr<Result<>> dial;;) {
    std::erase_if(idle_, [](const Line& line) { return line.socket->closed(); });
    if (!idle_.empty()) {
      Line line = std::move(idle_.back());
      idle_.pop_back();
      co_return line;
    }
    if (dial && !*dial) co_return Failure(dial->error());
    if (runtime_.Now() >= until) co_return Fail(ErrorKind::kUnavailable, "no answer in time");
    dial = BeginDial(endpoint);
    co_await io::WaitAtMost(runtime_, until - runtime_.Now(), lines_changed_);
  }
}

std::shared_ptr<Result<>> EtcdGateway::BeginDial(std::size_t endpoint) {
  const auto [entry, is_new] = dials_.try_emplace(endpoint, std::make_shared<Result<>>());
  const std::shared_ptr<Result<>> dial = entry->second;
  if (is_new) {
    dialled_[endpoint] = runtime_.Now();
    scope_.Spawn(Dial(endpoint, dial));
  }
  return dial;
}

// A call may be slow because it is large, or because all of etcd is. So this fails only if the
// member is silent on every line, a new one too, while another member answers. A check fails while
// etcd has no leader, so it is repeated until some member has answered, which also shows who leads.
Task<Result<Json>> EtcdGateway::OnceFrozen(std::size_t endpoint) {
  const Uptime called = runtime_.Now();
  co_await io::Sleep(runtime_, kSuspicion);
  while (runtime_.Now() - std::max(called, last_heard_[endpoint]) < Stretched(kSuspicion))
    co_await io::Sleep(runtime_, kRecheck);
  // As of now: the answers to everyone's checks will be slow for their handshakes.
  const Duration suspicion = Stretched(kSuspicion);
  std::vector<std::shared_ptr<Result<>>> checks(endpoints_.size());
  const auto check_all = [&] {
    for (std::size_t member = 0; member < checks.size(); ++member)
      checks[member] = BeginDial(member);
  };
  const auto pending = [&](std::size_t member) {
    return dials_.contains(member) && dials_.at(member) == checks[member];
  };
  const auto any_answered = [&] {
    for (std::size_t member = 0; member < checks.size(); ++member) {
      if (!pending(member) && checks[member]->has_value()) return true;
    }
    return false;
  };
  check_all();
  co_await io::Sleep(runtime_, kSuspicion);
  while (!pending(endpoint) || !any_answered() ||
         runtime_.Now() - std::max(dialled_.at(endpoint), last_heard_[endpoint]) < suspicion) {
    if (!any_answered()) check_all();
    co_await io::Sleep(runtime_, kRecheck);
  }
  co_return Fail(ErrorKind::kUnknown, "no answer, though the next member that works gives one");
}

// A member passes a write to its leader only once. If that leader is lost with it, the member says
// nothing until its own limit, of 7 s.
Task<Result<Json>> EtcdGateway::OnceLeaderChanges(std::int64_t term) {
  co_await io::Sleep(runtime_, 2 * kSuspicion);
  while (term_ <= term) co_await lines_changed_.Wait();
  co_return Fail(ErrorKind::kUnknown, "no answer, and its leader has changed");
}

Task<> EtcdGateway::Dial(std::size_t endpoint, std::shared_ptr<Result<>> outcome) {
  Line line = Open(endpoint);
  *outcome = co_await io::WithTimeout(runtime_, kDialLimit, Probe(line));
  dials_.erase(endpoint);
  dialled_.erase(endpoint);
  if (*outcome) Keep(std::move(line));
  lines_changed_.NotifyAll();
}

void EtcdGateway::Keep(Line line) {
  if (idle_.size() == kMaxIdleLines) idle_.erase(idle_.begin());
  idle_.push_back(std::move(line));
  lines_changed_.NotifyAll();
}

// A linearizable read shows that the member has a quorum. It also tells, before anything is written
// over this connection, whether this is still the same etcd: not another cluster, nor this one put
// back from a snapshot.
Task<Result<>> EtcdGateway::Probe(Line& line) {
  const std::int64_t reached = revision_;
  const std::size_t replacements = replacements_;
  const Json request = {{"key", absl::Base64Escape(io::kRebuiltKey)}};
  NEAP_CO_LET(const Json reply, co_await Exchange(line, "/v3/kv/range", request, kDialLimit));
  const Json& cluster = Field(Field(reply, "header"), "cluster_id");
  if (!cluster.is_string()) co_return Fail(ErrorKind::kUnknown, "it does not answer as etcd does");
  const bool went_back = replacements == replacements_ && RevisionOf(reply) < reached;
  if (!cluster_.empty() && (cluster != cluster_ || went_back)) {
    replaced_ = cluster == cluster_ ? fmt::format("its revision went back from {} to {}", reached,
                                                  RevisionOf(reply))
                                    : fmt::format("its cluster id was {} and is now {}", cluster_,
                                                  cluster.get<std::string>());
    spdlog::error("etcd was replaced: {}", replaced_);
    ++replacements_;
    mark_found_ = RebuiltAt(reply);
    revision_ = RevisionOf(reply);
    term_ = TermOf(reply);
    idle_.clear();
  }
  cluster_ = cluster;
  // An earlier rebuild may have gone by a fast clock. A reply to an earlier etcd may come late.
  if (const std::int64_t rebuilt = RebuiltAt(reply);
      rebuilt > rebuilt_at_ || (replacements == replacements_ && rebuilt > mark_found_)) {
    rebuilt_at_ = std::max(rebuilt_at_, rebuilt);
    if (!std::exchange(replaced_, {}).empty()) spdlog::info("the catalog has been rebuilt");
  }
  co_return {};
}

Task<Result<Json>> EtcdGateway::Call(Line line, const std::string& path, const Json& request) {
  Task<Result<Json>> exchange = Exchange(line, path, request, Stretched(kCallLimit));
  if (endpoints_.size() > 1) {
    exchange = WhenEither(std::move(exchange),
                          WhenEither(OnceFrozen(line.endpoint), OnceLeaderChanges(term_)));
  }
  Result<Json> reply = co_await std::move(exchange);
  if (reply) {
    Keep(std::move(line));
    co_return reply;
  }
  if (reply.error().kind != ErrorKind::kInvalid) Abandon(line.endpoint);
  co_return Fail(reply.error().kind, "etcd at {}: {}", endpoints_[line.endpoint].address,
                 reply.error().message);
}

Task<Result<Json>> EtcdGateway::Exchange(Line& line, const std::string& path, const Json& request,
                                         Duration silence) {
  Send(line, path, request);
  http::response_parser<http::string_body> parser;
  parser.body_limit(kMaxReplyBytes);
  const Uptime sent = runtime_.Now();
  // A reply may take any time, so long as it flows.
  while (!parser.is_done()) {
    const bool first = !parser.got_some();
    const Result<> read =
        co_await io::WithTimeout(runtime_, silence, line.socket->ReadSome(parser));
    if (!read) co_return Fail(ErrorKind::kUnknown, "{}", read.error().message);
    last_heard_[line.endpoint] = runtime_.Now();
    if (first) NoteAnswer(runtime_.Now() - sent);
  }
  if (const Guard* const guard = std::exchange(line.guard, nullptr)) {
    if (const auto ends = guard->certificate_ends()) certificates_end_[line.endpoint] = *ends;
  }
  NEAP_CO_LET(Json reply, co_await Parse(std::move(parser.get().body())));
  const http::status status = parser.get().result();
  revision_ = std::max(revision_, RevisionOf(reply));
  term_ = std::max(term_, TermOf(reply));
  if (status == http::status::ok) co_return reply;
  // Even "no space" may come after a write has been applied.
  co_return Fail(status == http::status::bad_request ? ErrorKind::kInvalid : ErrorKind::kUnknown,
                 "{}",
                 reply["message"].is_string() ? reply["message"].get<std::string>() : reply.dump());
}

Task<Result<Json>> EtcdGateway::Parse(std::string text) {
  if (text.size() <= kInlineParseBytes) co_return ParseObject(text);
  co_return co_await io::Offload(runtime_, [text = std::move(text)] { return ParseObject(text); });
}

void EtcdGateway::Send(Line& line, const std::string& path, const Json& request) {
  http::request<http::string_body> message(http::verb::post, path, 11, request.dump());
  message.set(http::field::host, endpoints_[line.endpoint].address);
  // A member that is cut off then fails its calls and watches, where it would have stayed silent.
  message.set("Grpc-Metadata-Hasleader", "true");
  message.prepare_payload();
  line.socket->Send(message);
}

// Calls that fail together move on by one member, not by one each.
void EtcdGateway::Abandon(std::size_t endpoint) {
  certificates_end_.erase(endpoint);  // It may be restarting with a new one.
  std::erase_if(idle_, [endpoint](const Line& line) { return line.endpoint == endpoint; });
  if (endpoint == current_) current_ = (current_ + 1) % endpoints_.size();
}

}  // namespace neap::os
