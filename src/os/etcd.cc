#include "os/etcd.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <set>

#include "io/whereabouts.h"

namespace neap::os {
namespace {

using Json = EtcdGateway::Json;
using Item = io::Consensus::Item;
using Revision = io::Consensus::Revision;

// etcd's defaults. A transaction's operations and those of any one nested in it count together.
constexpr std::size_t kMaxOperations = 128;
constexpr std::size_t kMaxBatchBytes = kMiB;  // Of 1.5 MiB, to leave room for the framing.

constexpr std::size_t kMaxSenders = 4;
// A slow etcd is sent fewer, fuller batches: a further sender needs this many more operations.
constexpr std::size_t kWaitingPerSender = 64;
constexpr Duration kQueueLimit = 5s;
// Large, because etcd 3.4 walks the whole rest of the range for each page.
constexpr int kPageItems = 20'000;

// Compaction leaves no trace of a revision that only deleted. If that is the latest, and etcd
// before 3.4.32 or 3.5.14 crashes just then, it restarts at an earlier one (its issue 17780). That
// looks like a restored snapshot, and freezes the catalog. So every revision puts some key.
constexpr const char* kAnchorKey = "neap/anchor";

std::string Encode(const std::string& bytes) { return absl::Base64Escape(bytes); }

const Json& First(const Json& array) { return array.empty() ? array : array.front(); }

Item ItemOf(const Json& pair) {
  return {BytesOf(Field(pair, "key")), BytesOf(Field(pair, "value"))};
}

io::Consensus::Value ValueOf(const Json& response) {
  const Json& pairs = Field(Field(response, "response_range"), "kvs");
  return pairs.empty() ? std::nullopt : ItemOf(pairs.front()).value;
}

Json RangeOf(const std::string& key) { return {{"request_range", {{"key", Encode(key)}}}}; }

// From `first` to the end of the prefix. To etcd, a zero byte means no bound.
Json Span(const std::string& first, std::string prefix) {
  const std::string unbounded(1, '\0');
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (!prefix.empty()) ++prefix.back();
  return {{"key", Encode(first.empty() ? unbounded : first)},
          {"range_end", Encode(prefix.empty() ? unbounded : prefix)}};
}

Json Comparison(const Item& guard) {
  const std::string key = Encode(guard.key);
  if (guard.value) return {{"key", key}, {"target", "VALUE"}, {"value", Encode(*guard.value)}};
  return {{"key", key}, {"target", "CREATE"}, {"create_revision", "0"}};
}

Json Change(const Item& item) {
  const std::string key = Encode(item.key);
  if (item.value) return {{"request_put", {{"key", key}, {"value", Encode(*item.value)}}}};
  return {{"request_delete_range", {{"key", key}}}};
}

std::size_t SizeOf(const Item& item) { return item.key.size() + item.value.value_or("").size(); }

// Reports a watch message's events, and advances `seen` past them.
Result<> Follow(const Json& message, Revision& seen,
                const std::function<void(const Item&)>& changed) {
  const Revision reported = seen;
  if (Field(message, "compact_revision").is_string()) {
    return Fail(ErrorKind::kNotFound, "etcd has compacted the changes after revision {}", seen);
  }
  if (Field(message, "canceled") == true) {
    return Fail(ErrorKind::kUnavailable, "etcd cancelled the watch");
  }
  if (Field(message, "created") == true) return {};  // Earlier events are yet to come.
  const Json& events = Field(message, "events");
  if (events.empty()) seen = std::max(seen, RevisionOf(message));
  for (const Json& event : events) {
    const Revision revision = NumberOf(Field(Field(event, "kv"), "mod_revision"));
    if (revision <= reported) continue;
    Item item = ItemOf(Field(event, "kv"));
    if (Field(event, "type") == "DELETE") item.value.reset();
    seen = revision;
    changed(item);
  }
  return {};
}

}  // namespace

Etcd::Etcd(io::Runtime& runtime, Network& network, std::vector<Endpoint> endpoints)
    : runtime_(runtime), network_(network), gateway_(runtime, network, std::move(endpoints)) {}

Task<Result<Etcd::Value>> Etcd::Get(std::string key) {
  NEAP_CO_LET(const Json response,
              co_await Submit(reads_, {.request = RangeOf(key), .size_bytes = key.size()}));
  co_return ValueOf(response);
}

Task<Result<Etcd::Listing>> Etcd::List(std::string prefix) {
  Listing listing{.replacements = gateway_.replacements()};
  for (bool more = true; more;) {
    Json request = Span(listing.items.empty() ? prefix : listing.items.back().key + '\0', prefix);
    request["limit"] = kPageItems;
    request["revision"] = listing.revision;  // Zero asks for the latest.
    const Result<Json> page = co_await gateway_.Read("/v3/kv/range", std::move(request));
    // Even if etcd refused: the revision was compacted meanwhile, and another try may work.
    if (!page) co_return Fail(ErrorKind::kUnavailable, "{}", page.error().message);
    if (listing.replacements != gateway_.replacements()) {  // The page may be either etcd's.
      listing = {.replacements = gateway_.replacements()};
      continue;
    }
    if (listing.revision == 0) listing.revision = RevisionOf(*page);
    for (const Json& pair : Field(*page, "kvs")) listing.items.push_back(ItemOf(pair));
    more = Field(*page, "more") == true;
  }
  co_return listing;
}

Task<Result<std::string>> Etcd::FirstKey(std::string prefix) {
  Json request = Span(prefix, prefix);
  request["limit"] = 1;
  NEAP_CO_LET(const Json page, co_await gateway_.Read("/v3/kv/range", std::move(request)));
  co_return ItemOf(First(Field(page, "kvs"))).key;
}

Task<Result<Etcd::Swapped>> Etcd::SwapIf(std::vector<Item> conditions, Item guard,
                                         std::vector<Item> changes) {
  Operation operation{
      .width = std::max(changes.size(), conditions.size() + 1),
      .size_bytes = SizeOf(guard),
      .only_deletes = !changes.empty() && std::ranges::none_of(changes, [](const Item& change) {
        return change.value.has_value();
      })};
  Json success = Json::array();
  std::set<std::string> keys;
  for (const Item& change : changes) {
    // Checked here, because etcd would refuse the whole batch.
    if (change.key.empty() || !keys.insert(change.key).second) {
      co_return Fail(ErrorKind::kInvalid, "a swap must name each key once");
    }
    success.push_back(Change(change));
    operation.size_bytes += SizeOf(change);
  }
  Json compare = Json::array({Comparison(guard)});
  for (const Item& condition : conditions) {
    compare.push_back(Comparison(condition));
    operation.conditions.push_back(condition.key);
    operation.size_bytes += SizeOf(condition);
  }
  if (operation.width + (operation.only_deletes ? 1 : 0) >= kMaxOperations ||
      operation.size_bytes > kMaxBatchBytes) {
    co_return Fail(ErrorKind::kInvalid, "a change to {} is too large for etcd", guard.key);
  }
  keys.insert(guard.key);
  operation.keys.assign(keys.begin(), keys.end());
  operation.request["request_txn"] = {{"compare", std::move(compare)},
                                      {"success", std::move(success)},
                                      {"failure", Json::array({RangeOf(guard.key)})}};

  Json outcome;
  if (std::ranges::all_of(keys,
                          [](auto& key) { return key.starts_with(io::kWhereaboutsPrefix); })) {
    // The way of a read, which is never refused, and may be repeated.
    NEAP_CO_LET(outcome,
                co_await gateway_.Read("/v3/kv/txn", std::move(operation.request["request_txn"])));
  } else {
    NEAP_CO_LET(Json response, co_await Submit(writes_, std::move(operation)));
    outcome = std::move(response["response_txn"]);
  }
  if (Field(outcome, "succeeded") == true) co_return Swapped{.applied = true};
  co_return Swapped{.found = ValueOf(First(Field(outcome, "responses")))};
}

Task<Error> Etcd::Watch(std::string prefix, Moment after,
                        std::function<void(const Item&)> changed) {
  const auto receive = [&](const Json& message) -> Result<> {
    if (gateway_.replacements() != after.replacements) {
      return Fail(ErrorKind::kNotFound, "etcd was replaced");
    }
    return Follow(message, after.revision, changed);
  };
  while (true) {
    Json request = Span(prefix, prefix);
    // One early, since 3.4 leaves out the deletes of a first revision that is the compacted one.
    request["start_revision"] = std::max<Revision>(after.revision, 1);
    request["progress_notify"] = true;
    const Error why = co_await gateway_.Stream(
        "/v3/watch", {{"create_request", std::move(request)}}, 3 * kWatchProgressInterval, receive);
    if (why.kind == ErrorKind::kNotFound) co_return why;
    // Every node lost its watches at the same moment, so they must not all return at one.
    co_await io::Sleep(runtime_, runtime_.random().Between(100ms, 1s));
  }
}

Task<Result<Json>> Etcd::Submit(Queue& queue, Operation operation) {
  const Promise<Result<Json>> reply = operation.reply;
  operation.queued = runtime_.Now();
  queue.waiting.push_back(std::move(operation));
  const bool wanted = !gateway_.slow() || queue.waiting.size() > kWaitingPerSender * queue.senders;
  if (wanted && queue.senders < kMaxSenders) {
    ++queue.senders;
    scope_.Spawn(SendWhileWaiting(queue));
  }
  co_return co_await reply.Get();
}

Task<> Etcd::SendWhileWaiting(Queue& queue) {
  while (true) {
    co_await io::Yield(runtime_);  // For the rest of this turn's calls to join the batch.
    std::vector<Operation> batch = TakeBatch(queue);
    if (batch.empty()) break;
    Json request;
    for (Operation& operation : batch) request["success"].push_back(std::move(operation.request));
    if (std::ranges::any_of(batch, &Operation::only_deletes))
      request["success"].push_back(Change({kAnchorKey, ""}));
    const std::size_t operations = request["success"].size();

    Result<Json> reply = co_await (queue.writes ? gateway_.Write("/v3/kv/txn", std::move(request))
                                                : gateway_.Read("/v3/kv/txn", std::move(request)));
    if (reply && Field(*reply, "responses").size() != operations) {
      reply = Fail(ErrorKind::kUnknown, "etcd's reply does not match the request");
    }
    for (std::size_t i = 0; i < batch.size(); ++i) {
      batch[i].reply.Set(reply ? Result<Json>(std::move((*reply)["responses"][i]))
                               : Failure(reply.error()));
    }
  }
  --queue.senders;
}

// etcd makes all of a transaction's comparisons before any of its changes, nested ones included.
// Two swaps of one key would both succeed, so the second waits for a later batch.
std::vector<Etcd::Operation> Etcd::TakeBatch(Queue& queue) {
  std::vector<Operation> batch;
  std::vector<Operation> put_off;
  std::set<std::string> touched;
  std::size_t width = 0;
  std::size_t size_bytes = 0;
  bool anchored = false;
  const Uptime now = runtime_.Now();
  for (; !queue.waiting.empty() && put_off.size() < kMaxOperations; queue.waiting.pop_front()) {
    Operation& next = queue.waiting.front();
    if (now - next.queued > kQueueLimit) {
      next.reply.Set(Fail(ErrorKind::kUnavailable, "etcd is not keeping up"));
      continue;
    }
    const auto is_touched = [&](const std::string& key) { return touched.contains(key); };
    if (std::ranges::any_of(next.keys, is_touched) ||
        std::ranges::any_of(next.conditions, is_touched)) {
      put_off.push_back(std::move(next));
      continue;
    }
    width = std::max(width, next.width);
    size_bytes += next.size_bytes;
    anchored |= next.only_deletes;
    const bool fits =
        batch.size() + (anchored ? 1 : 0) + width < kMaxOperations && size_bytes <= kMaxBatchBytes;
    if (!fits && !batch.empty()) break;
    touched.insert(next.keys.begin(), next.keys.end());
    batch.push_back(std::move(next));
  }
  queue.waiting.insert(queue.waiting.begin(), std::make_move_iterator(put_off.begin()),
                       std::make_move_iterator(put_off.end()));
  return batch;
}

}  // namespace neap::os
