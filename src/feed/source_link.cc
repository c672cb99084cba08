#include "feed/source_link.h"

#include <charconv>

#include "rdb/reader.h"
#include "redis/text.h"
#include "redis/writer.h"

namespace neap::feed {
namespace {

constexpr Duration kAnswerLimit = 10s;
// By default a real replica gives up after this.
constexpr Duration kSilenceLimit = 60s;
constexpr Duration kShortWhile = 250ms;
constexpr Duration kAcknowledgePause = 1s;
constexpr std::size_t kMostUnreadBytes = 4 * kMiB;
constexpr std::size_t kLongestLineBytes = 4 * kKiB;
constexpr std::size_t kHistoryBytes = 40;
constexpr std::size_t kEndMarkBytes = 40;

bool Consume(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::optional<std::uint64_t> ParseCount(std::string_view text) {
  const std::optional<std::int64_t> number = redis::ParseInteger(text);
  if (!number || *number < 0) return std::nullopt;
  return *number;
}

std::string Unescape(std::string_view text) {
  std::string plain;
  while (!text.empty()) {
    std::uint8_t byte = 0;
    const bool escaped = text.size() >= 3 && text[0] == '%' &&
                         std::from_chars(&text[1], &text[1] + 2, byte, 16).ptr == &text[1] + 2;
    plain += escaped ? static_cast<char>(byte) : text[0];
    text.remove_prefix(escaped ? 3 : 1);
  }
  return plain;
}

std::string_view FieldOf(std::string_view info, std::string_view name) {
  const std::size_t start = info.find(fmt::format("\n{}:", name));
  if (start == std::string_view::npos) return {};
  info.remove_prefix(start + name.size() + 2);
  return info.substr(0, info.find('\r'));
}

}  // namespace

Result<catalog::SourceServer> ParseSourceUrl(std::string_view url) {
  catalog::SourceServer server;
  if (Consume(url, "rediss://")) {
    server.authorities.emplace();
  } else if (!Consume(url, "redis://")) {
    return Fail(ErrorKind::kInvalid, "a server's URL begins with redis:// or rediss://");
  }
  if (const std::size_t at = url.rfind('@'); at != std::string_view::npos) {
    std::string_view login = url.substr(0, at);
    if (const std::size_t colon = login.find(':'); colon != std::string_view::npos) {
      server.user = Unescape(login.substr(0, colon));
      login.remove_prefix(colon + 1);
    }
    server.password = Unescape(login);
    url.remove_prefix(at + 1);
  }
  if (url.ends_with('/')) url.remove_suffix(1);
  if (url.empty() || url.find_first_of("/?#") != std::string_view::npos) {
    return Fail(ErrorKind::kInvalid,
                "the URL must end with the server's host or port: an import takes all of its "
                "numbered databases");
  }
  server.address = url;
  if (url.ends_with(']') || url.find(':') == std::string_view::npos) server.address += ":6379";
  return server;
}

SourceLink::SourceLink(io::Runtime& runtime, io::Network& network, catalog::SourceServer server)
    : runtime_(runtime),
      server_(std::move(server)),
      stream_(network.DialOutside(server_.address, server_.authorities)),
      heard_(runtime.Now()),
      acknowledging_(runtime) {
  stream_->Start(*this);
}

void SourceLink::OnData(std::string_view bytes) {
  input_.append(bytes);
  heard_ = runtime_.Now();
  if (input_.size() >= kMostUnreadBytes) stream_->PauseReceiving(true);
  changed_.NotifyAll();
}

void SourceLink::OnClosed(const Error& why) {
  closed_ = why;
  changed_.NotifyAll();
}

void SourceLink::Send(const std::vector<std::string>& words) {
  std::string out;
  redis::Writer(out, redis::Protocol::kResp2).Bulks(words);
  stream_->Write(Bytes(std::move(out)));
}

std::string SourceLink::Take(std::size_t most_bytes) {
  if (input_.size() >= kMostUnreadBytes && !closed_) {
    stream_->PauseReceiving(false);
    heard_ = runtime_.Now();
  }
  std::string taken = input_.substr(0, most_bytes);
  input_.erase(0, most_bytes);
  return taken;
}

Failure SourceLink::Unexpected() const {
  return Fail(ErrorKind::kInvalid, "{} does not answer as Redis does", server_.address);
}

Failure SourceLink::Refused(std::string_view line) const {
  return Fail(ErrorKind::kInvalid,
              "{} will not have a replica: {}. Log in as a user that may run INFO, REPLCONF and "
              "PSYNC. If its provider allows none, import one of its backups with --from FILE",
              server_.address, rdb::Shown(line.substr(1)));
}

Task<Result<>> SourceLink::Wait(Duration most_silence) {
  if (closed_) {
    co_return Fail(ErrorKind::kUnavailable, "cannot reach the source, {}: {}", server_.address,
                   closed_->message);
  }
  if (runtime_.Now() - heard_ >= most_silence)
    co_return Fail(ErrorKind::kUnavailable, "the source, {}, does not answer", server_.address);
  co_await io::WaitAtMost(runtime_, kShortWhile, changed_);
  co_return {};
}

Task<Result<std::string>> SourceLink::ReadLine(Duration most_silence) {
  for (;;) {
    std::ignore = Take(input_.find_first_not_of('\n'));
    if (const std::size_t end = input_.find("\r\n"); end != std::string::npos)
      co_return Take(end + 2).substr(0, end);
    if (input_.size() > kLongestLineBytes) co_return Unexpected();
    NEAP_CO_TRY(co_await Wait(most_silence));
  }
}

Task<Result<std::string>> SourceLink::Ask(std::vector<std::string> words, Duration most_silence) {
  Send(words);
  heard_ = runtime_.Now();
  co_return co_await ReadLine(most_silence);
}

Task<Result<>> SourceLink::LogIn() {
  std::vector<std::string> words = {"PING"};
  if (!server_.password.empty()) words = {"AUTH", server_.password};
  if (!server_.user.empty()) words = {"AUTH", server_.user, server_.password};
  NEAP_CO_LET(const std::string line, co_await Ask(words, kAnswerLimit));
  if (line.starts_with("-NOAUTH")) {
    co_return Fail(ErrorKind::kInvalid, "{} needs a password. Give it in REDISCLI_AUTH",
                   server_.address);
  }
  if (line.starts_with("-WRONGPASS") || line.starts_with("-ERR invalid password"))
    co_return Fail(ErrorKind::kInvalid, "{} refused the user name or password", server_.address);
  // A user may be barred from PING alone, and a server that is busy says so again later.
  const bool turned_away = line.starts_with("-DENIED") || line.starts_with("-ERR max number");
  if (turned_away || (line.starts_with('-') && words.size() > 1)) {
    // An error may quote the arguments.
    const std::size_t secret =
        server_.password.empty() ? std::string::npos : line.find(server_.password, 1);
    const std::size_t end = std::min(line.find_first_of("'`\""), secret);
    co_return Fail(ErrorKind::kInvalid, "{} refused the login: {}", server_.address,
                   rdb::Shown(line.substr(1, end - 1)));
  }
  if (!line.starts_with('+') && !line.starts_with('-')) co_return Unexpected();
  co_return {};
}

Task<Result<std::string>> SourceLink::ReadBulk(std::string line) {
  const auto size = line.starts_with('$') ? ParseCount(line.substr(1)) : std::nullopt;
  if (!size || *size + 2 > kMostUnreadBytes) co_return Unexpected();
  while (input_.size() < *size + 2) NEAP_CO_TRY(co_await Wait(kAnswerLimit));
  co_return Take(*size + 2).substr(0, *size);
}

Task<Result<std::optional<std::vector<std::string>>>> SourceLink::AskForList(
    std::vector<std::string> words) {
  NEAP_CO_LET(std::string line, co_await Ask(std::move(words), kAnswerLimit));
  const auto count = line.starts_with('*') ? ParseCount(line.substr(1)) : std::nullopt;
  if (!count) co_return std::nullopt;
  std::vector<std::string> items;
  while (items.size() < *count) {
    NEAP_CO_LET(line, co_await ReadLine(kAnswerLimit));
    NEAP_CO_LET(items.emplace_back(), co_await ReadBulk(line));
  }
  co_return items;
}

Task<Result<std::optional<std::string>>> SourceLink::AskForSetting(std::string name) {
  const std::vector<std::string> words = {"CONFIG", "GET", std::move(name)};
  NEAP_CO_LET(const auto pair, co_await AskForList(words));
  co_return pair && pair->size() == 2 ? std::optional(pair->back()) : std::nullopt;
}

Task<Result<SourceSetup>> SourceLink::DescribeSetup() {
  SourceSetup setup;
  NEAP_CO_LET(const auto databases, co_await AskForSetting("databases"));
  if (databases) setup.databases = ParseCount(*databases);
  NEAP_CO_LET(setup.notifications, co_await AskForSetting("notify-keyspace-events"));
  const std::vector<std::string> words = {"ACL", "USERS"};
  NEAP_CO_LET(setup.users, co_await AskForList(words));
  co_return setup;
}

Task<Result<SourceInfo>> SourceLink::Describe() {
  const std::vector<std::string> words = {"INFO"};
  NEAP_CO_LET(const std::string line, co_await Ask(words, kAnswerLimit));
  if (line.starts_with('-')) co_return Refused(line);
  NEAP_CO_LET(const std::string info, co_await ReadBulk(line));
  const std::string_view version = FieldOf(info, "redis_version");
  const auto major = ParseCount(version.substr(0, version.find('.')));
  const std::string_view policy = FieldOf(info, "maxmemory_policy");
  const bool evicts = FieldOf(info, "maxmemory") != "0" && policy != "noeviction";
  co_return SourceInfo{
      .cluster = FieldOf(info, "cluster_enabled") == "1",
      .role = std::string(FieldOf(info, "role")),
      .history = std::string(FieldOf(info, "master_replid")),
      .offset = ParseCount(FieldOf(info, "master_repl_offset")).value_or(UINT64_MAX),
      .backlog_bytes = ParseCount(FieldOf(info, "repl_backlog_size")).value_or(0),
      .before_redis_7 = major && *major < 7,
      .eviction_policy = std::string(evicts ? policy : ""),
      .needs_replicas = !FieldOf(info, "min_slaves_good_slaves").empty()};
}

Task<Result<std::string>> SourceLink::AskToSync(std::string history, std::string offset) {
  // Valkey sends no snapshot with fields that expire to an older replica. Redis refuses this.
  std::vector<std::string> words = {"REPLCONF", "version", "9.0.0"};
  NEAP_CO_TRY(co_await Ask(words, kAnswerLimit));
  words = {"REPLCONF", "capa", "eof", "capa", "psync2"};
  NEAP_CO_LET(std::string line, co_await Ask(words, kAnswerLimit));
  if (!line.starts_with('-')) {
    words = {"PSYNC", std::move(history), std::move(offset)};
    NEAP_CO_LET(line, co_await Ask(words, kSilenceLimit));
  }
  for (const std::string_view passing : {"-LOADING", "-BUSY", "-NOMASTERLINK"}) {
    if (line.starts_with(passing)) {
      co_return Fail(ErrorKind::kUnavailable, "the source, {}, is not ready: {}", server_.address,
                     passing.substr(1));
    }
  }
  if (line.starts_with('-')) co_return Refused(line);
  co_return line;
}

Task<Result<transfer::Position>> SourceLink::FetchSnapshot(
    std::function<Result<>(std::string_view)> store) {
  NEAP_CO_LET(const std::string answer, co_await AskToSync("?", "-1"));
  std::string_view rest = answer;
  if (!Consume(rest, "+FULLRESYNC ") || rest.size() <= kHistoryBytes) co_return Unexpected();
  const std::optional<std::uint64_t> offset = ParseCount(rest.substr(kHistoryBytes + 1));
  if (!offset) co_return Unexpected();
  const transfer::Position position{std::string(rest.substr(0, kHistoryBytes)), *offset};

  NEAP_CO_LET(const std::string header, co_await ReadLine(kSilenceLimit));
  if (header.starts_with('-')) co_return Refused(header);
  rest = header;
  // With no file it can't tell the size. It ends with a mark, and then waits to be acknowledged.
  if (Consume(rest, "$EOF:") && rest.size() == kEndMarkBytes) {
    for (;;) {
      if (input_.size() > rest.size()) NEAP_CO_TRY(store(Take(input_.size() - rest.size())));
      if (input_ == rest) break;
      NEAP_CO_TRY(co_await Wait(kSilenceLimit));
    }
    input_.clear();
    co_return position;
  }
  const auto size = Consume(rest, "$") ? ParseCount(rest) : std::nullopt;
  if (!size) co_return Unexpected();
  for (std::uint64_t left = *size; left > 0;) {
    while (input_.empty()) NEAP_CO_TRY(co_await Wait(kSilenceLimit));
    const std::string piece = Take(left);
    left -= piece.size();
    NEAP_CO_TRY(store(piece));
  }
  co_return position;
}

Task<Result<std::optional<std::string>>> SourceLink::Resume(transfer::Position from) {
  NEAP_CO_LET(const std::string answer,
              co_await AskToSync(from.history, std::to_string(from.offset + 1)));
  if (answer.starts_with("+FULLRESYNC")) co_return std::nullopt;
  std::string_view rest = answer;
  if (!Consume(rest, "+CONTINUE")) co_return Unexpected();
  co_return Consume(rest, " ") ? std::string(rest) : from.history;
}

Task<Result<std::string>> SourceLink::Read(Duration most_silence) {
  if (input_.empty()) NEAP_CO_TRY(co_await Wait(most_silence));
  co_return Take(input_.size());
}

// A server drops a replica that has been silent for a minute. With the true offset, WAIT would
// count the import, and FAILOVER would hand over to it, though it listens on no port.
void SourceLink::KeepAlive() {
  Send({"REPLCONF", "ACK", "0"});
  acknowledging_.Set(kAcknowledgePause, [this] { KeepAlive(); });
}

}  // namespace neap::feed
