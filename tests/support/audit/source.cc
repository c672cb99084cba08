#include "audit/source.h"

#include <fmt/format.h>

#include "rdb/writer.h"
#include "redis/parser.h"
#include "redis/writer.h"

namespace neap::audit {
namespace {

constexpr Duration kPatience = 10s;
constexpr std::int64_t kLifeMs = 400;
constexpr std::size_t kLongestList = 60;

Task<Result<redis::Reply>> Ask(redis::Client& client,
                               std::initializer_list<std::string_view> command) {
  client.Send(command);
  return [](redis::Client& asked) -> Task<Result<redis::Reply>> {
    NEAP_CO_LET(redis::Reply reply, co_await asked.Receive(kPatience));
    if (reply.kind != redis::Reply::Kind::kError) co_return reply;
    co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
  }(client);
}

}  // namespace

class Source::Replica final : io::Stream::Receiver {
 public:
  Replica(Source& source, std::unique_ptr<io::Stream> stream)
      : source_(source), stream_(std::move(stream)) {
    stream_->Start(*this);
  }

  [[nodiscard]] bool closed() const { return stream_ == nullptr; }

  void Flush() {
    if (closed() || !sent_ || held_ || source_.stream_held_ || *sent_ == source_.stream_.size())
      return;
    Say(source_.stream_.substr(std::exchange(*sent_, source_.stream_.size())));
  }

 private:
  void OnData(std::string_view bytes) override {
    parser_.Feed(bytes);
    while (parser_.Next(true) == redis::RequestParser::Status::kRequest) Answer(parser_.args());
    Flush();
  }
  void OnClosed(const Error& /*why*/) override { stream_.reset(); }
  void Say(std::string text) { stream_->Write(Bytes(std::move(text))); }

  void Answer(redis::Args args) {
    if (args[0] == "AUTH") logged_in_ = args.back() == kPassword;
    if (!logged_in_) return Say(args[0] == "AUTH" ? "-WRONGPASS\r\n" : "-NOAUTH\r\n");
    if (args[0] == "PSYNC") return Sync(std::string(args[1]), *redis::ParseInteger(args[2]) - 1);
    if (args[0] == "INFO") {
      const std::string info = fmt::format(
          "#\r\nredis_version:{}\r\nrole:master\r\nmaster_replid:{}\r\nmaster_repl_offset:{}\r\n",
          source_.version_, source_.history_, source_.stream_.size());
      Say(fmt::format("${}\r\n{}\r\n", info.size(), info));
    } else if (args.size() > 1 && args[1] == "ACK") {
      held_ = false;
    } else {
      Say("+OK\r\n");
    }
  }

  void Sync(const std::string& history, std::size_t offset) {
    std::map<std::string, std::size_t> ends = source_.former_histories_;
    ends[source_.history_] = source_.stream_.size();
    if (ends.contains(history) && offset >= source_.backlog_start_ && offset <= ends[history]) {
      sent_ = offset;
      return Say(fmt::format("+CONTINUE {}\r\n", source_.history_));
    }
    sent_ = source_.stream_.size();
    source_.selected_.reset();
    Say(fmt::format("\n+FULLRESYNC {} {}\r\n\n", source_.history_, *sent_));
    const std::string snapshot = source_.Snapshot();
    held_ = source_.runtime_.random().Chance(0.5);
    Say(held_ ? fmt::format("$EOF:{0}\r\n{1}{0}", source_.NewHistory(), snapshot)
              : fmt::format("${}\r\n{}", snapshot.size(), snapshot));
  }

  Source& source_;
  std::unique_ptr<io::Stream> stream_;
  redis::RequestParser parser_;
  bool logged_in_ = false;
  std::optional<std::size_t> sent_;
  bool held_ = false;  // Until it acknowledges its snapshot.
};

Source::Source(io::Runtime& runtime, io::Network& network, const Address& address)
    : runtime_(runtime) {
  const auto accept = [this](std::unique_ptr<io::Stream> stream) {
    replicas_.remove_if([](const Replica& replica) { return replica.closed(); });
    replicas_.emplace_back(*this, std::move(stream));
  };
  listener_ = network.Listen(address, io::Audience::kTenants, accept).value();
}

Source::~Source() = default;

std::string Source::NewHistory() { return fmt::format("{:040x}", runtime_.random().Next()); }

std::int64_t Source::NowMs() const { return runtime_.WallTime().time_since_epoch() / 1ms; }

void Source::HoldStream(bool held) {
  stream_held_ = held;
  for (Replica& replica : replicas_) replica.Flush();
}

void Source::Disconnect() { replicas_.clear(); }

void Source::FailOver() {
  former_histories_[std::exchange(history_, NewHistory())] = stream_.size();
  Disconnect();
}

void Source::Restart() {
  FailOver();
  former_histories_.clear();
}

void Source::Send(std::vector<std::string> command) {
  redis::Writer(stream_, redis::Protocol::kResp2).Bulks(command);
  for (Replica& replica : replicas_) replica.Flush();
}

void Source::SendIn(std::uint64_t database, std::vector<std::string> command) {
  if (std::exchange(selected_, database) != database) Send({"SELECT", std::to_string(database)});
  Send(std::move(command));
}

void Source::StartWriting() { writing_.Spawn(Write()); }

void Source::StopWriting() {
  writing_.Cancel();
  for (auto& [name, value] : keys_) {
    if (std::exchange(value.expires_ms, std::nullopt)) SendIn(name.first, {"PERSIST", name.second});
  }
}

Task<> Source::Write() {
  constexpr std::int64_t kStepsPerDatabase = 150;
  constexpr std::int64_t kLastDatabase = 2;
  for (Random& random = runtime_.random();;) {
    Expire();
    ++steps_;
    Send({"MULTI"});
    Raise({0, "one"});
    Raise({std::min(steps_ / kStepsPerDatabase, kLastDatabase), "third"});
    Raise({0, "other"});
    Send({"EXEC"});
    Renew({0, "list"}, true);
    Renew({0, fmt::format("lease{}", random.Below(4))}, false);
    if (random.Chance(0.1)) Send({"PING"});
    co_await io::Sleep(runtime_, random.Between(0ms, 100ms));
  }
}

void Source::Raise(const Name& name) {
  std::string& text = keys_.try_emplace(name, Value{{"0"}}).first->second.items[0];
  text = std::to_string(std::stoll(text) + 1);
  SendIn(name.first, {"INCR", name.second});
}

void Source::Renew(const Name& name, bool list) {
  Value& value = keys_[name];
  value.list = list;
  value.expires_ms = NowMs() + kLifeMs;
  const std::string word = fmt::format("{:{}}", steps_, list ? 80 : 5);
  if (list || value.items.empty()) value.items.emplace_back();
  value.items.back() += word;
  SendIn(name.first, {list ? "RPUSH" : "APPEND", name.second, word});
  SendIn(name.first, {"PEXPIREAT", name.second, std::to_string(*value.expires_ms)});
  if (value.items.size() <= kLongestList) return;
  value.items.erase(value.items.begin() + 1);
  SendIn(name.first, {"LSET", name.second, "1", "gone"});
  SendIn(name.first, {"LREM", name.second, "1", "gone"});
}

void Source::Expire() {
  std::erase_if(keys_, [this](const auto& entry) {
    const bool dead = entry.second.expires_ms.value_or(INT64_MAX) < NowMs();
    if (dead) SendIn(entry.first.first, {"DEL", entry.first.second});
    return dead;
  });
}

std::string Source::Snapshot() const {
  rdb::Writer writer;
  for (const auto& [name, value] : keys_) {
    const rdb::Type type = value.list ? rdb::Type::kList : rdb::Type::kString;
    writer.BeginKey({name.first, name.second, type, value.expires_ms}, value.items.size());
    for (const std::string& item : value.items) writer.Add({item});
  }
  writer.Finish();
  return writer.TakeBytes();
}

Task<Result<>> Source::Compare(redis::Client& client) const {
  std::map<std::uint64_t, std::int64_t> sizes;
  for (const auto& [name, value] : keys_) ++sizes[name.first];
  for (const auto& [name, value] : keys_) {
    auto asked = Ask(client, {"SELECT", std::to_string(name.first)});
    NEAP_CO_TRY(co_await std::move(asked));
    asked = Ask(client, {"DBSIZE"});
    NEAP_CO_LET(const redis::Reply size, co_await std::move(asked));
    asked = value.list ? Ask(client, {"LRANGE", name.second, "0", "-1"})
                       : Ask(client, {"MGET", name.second});
    NEAP_CO_LET(const redis::Reply found, co_await std::move(asked));
    if (size.integer != sizes[name.first] ||
        !std::ranges::equal(found.items, value.items, {}, &redis::Reply::text)) {
      co_return Fail(ErrorKind::kDamaged,
                     "an import differs from its source\nat {} of {}, which has {} keys for {}",
                     name.second, name.first, size.integer, sizes[name.first]);
    }
  }
  co_return {};
}

Task<Result<std::int64_t>> Source::ReadCounters(redis::Client& client) const {
  auto asked = Ask(client, {"MGET", "one", "other"});
  NEAP_CO_LET(const redis::Reply reply, co_await std::move(asked));
  const std::int64_t one = redis::ParseInteger(reply.items[0].text).value_or(0);
  if (reply.items[0].text == reply.items[1].text && one <= steps_) co_return one;
  co_return Fail(ErrorKind::kDamaged, "an import shows what its source never had\n{} and {}, of {}",
                 one, reply.items[1].text, steps_);
}

}  // namespace neap::audit
