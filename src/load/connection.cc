#include "load/connection.h"

#include "base/slots.h"

namespace neap::load {
namespace {

using Kind = redis::Reply::Kind;

constexpr Duration kAnswerLimit = 30s;
// Now and then Kvrocks's WAIT hangs. It is cut short, and given the benefit of the doubt.
constexpr std::string_view kWaitLimitMs = "200";

Task<Result<redis::Reply>> Require(Task<Result<redis::Reply>> call) {
  NEAP_CO_LET(redis::Reply reply, co_await call);
  if (reply.kind == Kind::kError) co_return Fail(ErrorKind::kUnavailable, "{}", reply.text);
  co_return reply;
}

Task<Result<Address>> FindOwner(redis::Client& client, HashSlot slot) {
  NEAP_CO_LET(const redis::Reply map,
              co_await Require(client.Call({"CLUSTER", "SLOTS"}, kAnswerLimit)));
  for (const redis::Reply& range : map.items) {
    if (range.items.size() < 3 || range.items[2].items.size() < 2) continue;
    const std::vector<redis::Reply>& node = range.items[2].items;
    if (range.items[0].integer <= slot && slot <= range.items[1].integer)
      co_return fmt::format("{}:{}", node[0].text, node[1].integer);
  }
  co_return Fail(ErrorKind::kUnavailable, "slot {} has no primary", slot);
}

}  // namespace

Task<Result<Address>> FindPrimary(redis::Client& client, std::size_t tenant) {
  const std::string name = TenantName(tenant);
  NEAP_CO_LET(
      const redis::Reply reply,
      co_await Require(client.Call({"SENTINEL", "GET-MASTER-ADDR-BY-NAME", name}, kAnswerLimit)));
  if (reply.items.size() != 2) co_return Fail(ErrorKind::kUnavailable, "it has no primary");
  co_return fmt::format("{}:{}", reply.items[0].text, reply.items[1].text);
}

Task<Result<>> Connection::Open() {
  const std::vector<Address>& addresses = context_.target.addresses;
  const Address& address = addresses[(stripe_.tenant + attempts_++) % addresses.size()];
  NEAP_CO_LET(std::unique_ptr<redis::Client> client, co_await LogIn(address));
  if (context_.target.sentinel || context_.target.cluster) {
    NEAP_CO_LET(
        const Address primary,
        co_await (context_.target.cluster ? FindOwner(*client, SlotOf(NameOf(stripe_.first_key)))
                                          : FindPrimary(*client, stripe_.tenant)));
    if (primary != address) {
      NEAP_CO_LET(client, co_await LogIn(primary));
    }
  }
  NEAP_CO_TRY(
      co_await Require(client->Call({"SELECT", std::to_string(stripe_.family)}, kAnswerLimit)));
  client_ = std::move(client);
  co_return {};
}

Task<Result<std::unique_ptr<redis::Client>>> Connection::LogIn(Address address) {
  auto client = std::make_unique<redis::Client>(context_.runtime, context_.network, address);
  if (const std::string& password = context_.target.password; !password.empty()) {
    NEAP_CO_TRY(co_await client->LogIn(TenantName(stripe_.tenant), password, kAnswerLimit));
  }
  co_return client;
}

std::string Connection::NameOf(std::uint64_t key) const {
  if (!context_.target.cluster) return KeyName(key);
  return fmt::format("{}{{{}}}", KeyName(key), stripe_.first_key);
}

void Connection::Send(Operation operation, std::uint64_t index, Uptime due) {
  if (!open()) {
    NotePause(operation, due, false);
    return NoteFailure("not connected");
  }
  const std::uint64_t key = stripe_.Key(index);
  const Version version = operation == Operation::kSet ? ++keys_[index].sent : 0;
  if (operation == Operation::kSet) {
    client_->Send({"SET", NameOf(key), Value(context_.shape, key, version)});
  } else {
    client_->Send({operation == Operation::kGet ? "GET" : "DEL", NameOf(key)});
  }
  requests_.push_back({operation, index, version, due});
}

void Connection::EndBatch() {
  if (context_.target.wait == 0 || !waiting()) return;
  const std::string replicas = std::to_string(context_.target.wait);
  context_.target.wait_synced ? client_->Send({"WAITAOF", "1", replicas, kWaitLimitMs})
                              : client_->Send({"WAIT", replicas, kWaitLimitMs});
  requests_.push_back({Operation::kWait});
}

Task<bool> Connection::ReceiveAll() {
  bool all_succeeded = true;
  for (; waiting(); requests_.pop_front()) {
    Result<redis::Reply> reply = co_await client_->Receive(kAnswerLimit);
    // Under load Kvrocks sometimes answers WAIT twice.
    while (context_.target.wait > 0 && reply && reply->kind == Kind::kInteger &&
           requests_.front().operation != Operation::kWait) {
      reply = co_await client_->Receive(kAnswerLimit);
    }
    const Request& request = requests_.front();
    const bool succeeded = Settle(request, reply);
    NotePause(request.operation, request.due, succeeded);
    all_succeeded &= succeeded;
  }
  co_return all_succeeded;
}

// A connection keeps its order, so every write before this request has been settled.
bool Connection::Settle(const Request& request, const Result<redis::Reply>& reply) {
  const bool writes =
      request.operation == Operation::kSet || request.operation == Operation::kDelete;
  if (!reply || reply->kind == Kind::kError) {
    if (writes && (!reply || reply->outcome_unknown())) {
      in_doubt_.emplace(request.index, request.version);
    }
    if (reply) context_.tally.refusals.Add(request.due, context_.runtime.Now() - request.due);
    if (reply && stripe_.quiet) ++context_.tally.quiet_refusals;
    NoteFailure(reply ? reply->text : reply.error().message);
    return false;
  }

  Tally& tally = context_.tally;
  if (const Result<> right = Check(request, *reply); !right) {
    if (tally.wrong++ == 0) {
      tally.first_wrong = fmt::format("{} of {}: {}", KeyName(stripe_.Key(request.index)),
                                      TenantName(stripe_.tenant), right.error().message);
    }
  } else if (writes) {
    keys_[request.index].acknowledged = request.version;
    context_.target.wait > 0 ? unconfirmed_.push_back(request.due) : TallyWrite(request.due);
  } else if (request.operation == Operation::kWait) {
    for (const Uptime due : unconfirmed_) TallyWrite(due);
    unconfirmed_.clear();
  } else {
    const Duration latency = context_.runtime.Now() - request.due;
    tally.reads.Add(request.due, latency);
    if (stripe_.quiet) tally.quiet_reads.Add(request.due, latency);
  }
  return true;
}

void Connection::TallyWrite(Uptime due) {
  const Duration latency = context_.runtime.Now() - due;
  context_.tally.writes.Add(due, latency);
  if (stripe_.quiet) context_.tally.quiet_writes.Add(due, latency);
}

Result<> Connection::Check(const Request& request, const redis::Reply& reply) const {
  if (request.operation == Operation::kWait) {
    if (reply.kind == (context_.target.wait_synced ? Kind::kArray : Kind::kInteger)) return {};
    return Fail(ErrorKind::kDamaged, "WAIT did not answer a number");
  }
  const Version acknowledged = keys_[request.index].acknowledged;
  if (request.operation == Operation::kSet) {
    if (reply.kind == Kind::kStatus && reply.text == "OK") return {};
    return Fail(ErrorKind::kDamaged, "SET did not answer OK");
  }
  if (request.operation == Operation::kDelete) {
    const auto doubt = in_doubt_.lower_bound({request.index, 0});
    const bool in_doubt = doubt != in_doubt_.end() && doubt->first == request.index;
    const int expected = acknowledged == 0 ? 0 : 1;
    if (reply.kind == Kind::kInteger && (in_doubt || reply.integer == expected)) return {};
    return Fail(ErrorKind::kDamaged, "DEL did not answer {}", expected);
  }
  const std::optional<Version> version =
      reply.kind == Kind::kNull ? 0
                                : VersionOf(context_.shape, stripe_.Key(request.index), reply.text);
  if (!version) return Fail(ErrorKind::kDamaged, "GET returned a value that was never written");
  if (*version == acknowledged || in_doubt_.contains({request.index, *version})) return {};
  return Fail(ErrorKind::kDamaged, "GET returned version {}, not {}", *version, acknowledged);
}

void Connection::NoteFailure(std::string_view why) {
  if (context_.tally.failed++ > 0) return;
  context_.tally.first_failed = fmt::format("{}: {}", TenantName(stripe_.tenant), why);
}

std::optional<Operation> Connection::failing() const {
  if (writes_failing_since_) return Operation::kSet;
  return reads_failing_since_ ? std::optional(Operation::kGet) : std::nullopt;
}

void Connection::NotePause(Operation operation, Uptime due, bool over) {
  if (operation == Operation::kWait) return;
  const bool reads = operation == Operation::kGet;
  std::optional<Uptime>& since = reads ? reads_failing_since_ : writes_failing_since_;
  Duration& longest =
      reads ? context_.tally.longest_read_pause : context_.tally.longest_write_pause;
  const Uptime began = since.value_or(due);
  longest = std::max(longest, context_.runtime.Now() - began);
  since = over ? std::nullopt : std::optional(began);
}

std::optional<std::string> Connection::ValueOf(std::uint64_t index) const {
  const Version version = keys_[index].acknowledged;
  if (version == 0) return std::nullopt;
  return Value(context_.shape, stripe_.Key(index), version);
}

}  // namespace neap::load
