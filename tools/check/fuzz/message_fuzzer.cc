// A channel receives any bytes at all, and must decode or refuse them.
//
// Requests that decode go on to a running primary, follower or worker, which must stay up. Only a
// catalog record in a message is put right first: members take those on trust, as if from etcd.
#include "control/messages.h"
#include "files/fetcher.h"
#include "pool/protocol.h"
#include "replication/timing.h"
#include "table/writer.h"
#include "tests/host/cluster.h"
#include "tools/check/fuzz/fuzzer.h"

namespace neap {
namespace {

namespace r = replication;

constexpr DbId kDb = host::Cluster::kDb;

// Keeps what a channel writes, and lets the caller play the other side.
struct Tap final : io::Stream {
  void Start(Receiver& started) override { receiver = &started; }
  void PauseReceiving(bool /*paused*/) override {}
  void Write(Bytes bytes) override { written.append(bytes.view()); }
  [[nodiscard]] std::size_t unsent_bytes() const override { return 0; }

  Receiver* receiver = nullptr;
  std::string written;
};

struct Tapped {
  explicit Tapped(const rpc::Handlers* handlers)
      : channel(std::make_shared<rpc::Channel>(world.AddMachine("tap").runtime(),
                                               std::unique_ptr<Tap>(tap), handlers)) {}

  sim::World world;
  Tap* tap = new Tap;  // The channel owns it, until it closes.
  std::shared_ptr<rpc::Channel> channel;
};

template <class Message>
concept IsCall = requires { typename Message::Reply; };

template <class Message>
void Post(rpc::Channel& channel, const Message& message) {
  if constexpr (IsCall<Message>) {
    std::ignore = channel.Call(message, 1s);
  } else {
    channel.Send(message);
  }
}

// Gives `use` each of these messages that arrives.
template <class... Messages>
void Take(rpc::Handlers& handlers, auto use) {
  const auto take = [&]<class Message>(std::type_identity<Message>) {
    handlers.On<Message>([use](rpc::Channel&, Message message) {
      use(message);
      if constexpr (IsCall<Message>) {
        return []() -> Task<Result<typename Message::Reply>> { co_return {}; }();
      }
    });
  };
  (take(std::type_identity<Messages>()), ...);
}

template <class Message>
void CheckRoundTrip(const Message& message) {
  const Bytes encoded(Encode(message));
  NEAP_CHECK(Encode(Decode<Message>(encoded).value()) == encoded.view());
}

std::string Conversation(const auto&... messages) {
  Tapped sender(nullptr);
  (Post(*sender.channel, messages), ...);
  sender.world.RunFor(1ms);
  return sender.tap->written;
}

pool::Offer SmallJob() {
  table::Writer writer(table::Style{});
  writer.Add({.key = "k", .value = "v"});
  writer.Finish();
  const Bytes run = writer.Take();
  return {.slices = {{{.size_bytes = run.size(), .bytes = run}, {.size_bytes = 100}}}};
}

using Request = std::function<void(rpc::Channel&, const catalog::Database&)>;

void Prepare(host::Cluster& cluster) { NEAP_CHECK(cluster.Do(0, {"SET", "k", "v"}) == "OK"); }

void Deliver(const std::vector<Request>& requests, const Address& node, Duration rest = 1s,
             bool lies_may_win = false) {
  if (requests.empty()) return;
  host::Cluster cluster;
  Prepare(cluster);
  sim::Machine& sender = cluster.world().AddMachine("sender");
  const auto channel = std::make_shared<rpc::Channel>(
      sender.runtime(), sender.network().Dial(node, io::Audience::kMembers), nullptr);
  // All go at once, or the real primary would take its follower back between Attach and Append.
  const catalog::Database record = cluster.Record();
  for (const Request& request : requests) request(*channel, record);
  cluster.world().RunFor(rest);
  const std::string value = cluster.Do(0, {"GET", "k"});
  NEAP_CHECK(value == "v" || lies_may_win);
}

}  // namespace

void Fuzz(std::string_view input) {
  std::vector<Request> for_host;
  std::vector<Request> for_replicas;
  std::vector<Request> for_worker;
  const auto into = [](std::vector<Request>& requests) {
    return [&requests](const auto& message) {
      CheckRoundTrip(message);
      requests.emplace_back([message](rpc::Channel& channel, const catalog::Database& record) {
        auto copy = message;
        if constexpr (requires { copy.record; }) copy.record = record;
        Post(channel, copy);
      });
    };
  };
  rpc::Handlers handlers;
  Take<host::DescribeHost, host::DescribeCluster, host::DescribeLoad, host::DescribeReplicas,
       host::Forecast, host::ReviewRewrites, host::FindDatabase, host::Scour, host::Verify,
       host::Export, host::Import, files::ReadChunk, files::ReadRecipe, files::DoubtFile,
       control::GetUsage>(handlers, into(for_host));
  Take<pool::Offer>(handlers, into(for_worker));
  Take<r::Ping, r::Attach, r::Detach, r::Stock, r::Poll, r::FlushSoon>(handlers,
                                                                       into(for_replicas));
  bool forged_entries = false;
  Take<r::Append, r::Restore>(handlers, [&](const auto& message) {
    forged_entries = true;
    into(for_replicas)(message);
  });
  bool take_over = false;
  Take<r::TakeOver>(handlers, [&](const r::TakeOver& message) {
    take_over = true;
    into(for_replicas)(message);
  });
  Take<r::Pong, r::Ack, pool::ReadInput, pool::WritePiece, pool::SkimInput>(
      handlers, [](const auto& message) { CheckRoundTrip(message); });
  Tapped(&handlers).tap->receiver->OnData(input);
  Deliver(for_host, "host-0:2");
  Deliver(for_replicas, "host-0:2");
  // A follower that has believed a forged entry must be evicted before the primary can go on. If it
  // leads instead, it may answer anything, but must stay up.
  Deliver(for_replicas, "host-1:2", forged_entries ? r::kCatchUp + 1s : 1s,
          forged_entries && take_over);
  Deliver(for_worker, "worker:2");
}

std::vector<std::string> Seeds() {
  host::Cluster cluster;
  Prepare(cluster);
  const catalog::Database record = cluster.Record();
  const r::History& log = cluster.replica(1).store().history();
  const LogIndex last = log.last().index;
  const r::Entry entry = log.at(last);
  const r::Entry edit{entry.epoch, entry.time, true,
                      Bytes(Encode(engine::Edit{.flushed_index = last}))};
  const FileInfo file{FileId{7}, 100};
  return {
      Conversation(host::DescribeHost{}, host::DescribeCluster{}, host::Forecast{},
                   host::DescribeReplicas{{kDb}, true}, host::FindDatabase{"acme"}),
      Conversation(host::Scour{kDb}, host::Verify{kDb}, host::Export{kDb}, host::Import{kDb}),
      Conversation(files::ReadChunk{kDb, file.id}, files::DoubtFile{kDb, file},
                   control::GetUsage{}),
      Conversation(SmallJob(), pool::ReadInput{}),
      Conversation(SmallJob(), pool::WritePiece{}, files::ReadRecipe{kDb, file.id}),
      Conversation(r::Ping{}, r::Pong{}, r::Attach{record, last},
                   r::Append{kDb, last, last + 2, {entry, edit}}, r::Ack{kDb, 2},
                   r::Stock{kDb, {file}}, r::Detach{record}),
      Conversation(r::Ping{}, r::Attach{record, last}, r::TakeOver{kDb}, r::FlushSoon{kDb}),
      Conversation(r::Ping{}, r::Attach{record, last}, r::Append{kDb, last, last, {entry, edit}},
                   r::TakeOver{kDb}),
      Conversation(
          r::Poll{record},
          r::Restore{record, {log.manifest(), log.last(), log.time(), last, {entry, edit}}}),
  };
}

}  // namespace neap
