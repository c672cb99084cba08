// redis/session.h: what one client's commands mean, apart from how their bytes come and go.
//
// Data commands gather in a batch for the primary. Any other command waits for that batch and is
// then answered here, so replies keep their order and one batch at most is in flight. That of a
// partitioned database is divided: see redis/lanes.h.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "redis/commons.h"
#include "redis/lanes.h"
#include "redis/pending_batch.h"
#include "redis/pubsub/receipts.h"
#include "redis/routing.h"

namespace neap::redis {

// What a client has chosen. Commands inside MULTI change it at once; it is put back unless EXEC
// runs.
struct Profile {
  Protocol protocol = Protocol::kResp2;
  FamilyIndex family = 0;
  std::string name;
};

struct Watches {
  struct ByKey {
    using is_transparent = void;
    using Name = std::pair<FamilyIndex, std::string_view>;

    static Name NameOf(const WatchedKey& watched) { return {watched.family, watched.key}; }
    static Name NameOf(const Name& name) { return name; }
    bool operator()(const auto& a, const auto& b) const { return NameOf(a) < NameOf(b); }
  };

  std::set<WatchedKey, ByKey> keys;
  std::size_t size_bytes = 0;
  PartitionIndex partition = 0;  // That gave the first of their marks.
  bool failed = false;           // Some key could not be watched, so EXEC must not run unguarded.
};

// Between MULTI and EXEC. The block's steps are in the session's batch.
struct Block {
  Profile before;
  bool doomed = false;
  std::uint64_t digest = 0;  // Of the client's own words, if any watches might guard it.
};

// A block whose EXEC got an error. If it is sent again, its watches still guard it.
struct FailedBlock {
  std::uint64_t digest = 0;
  Watches watches;
};

struct Subscriptions {
  [[nodiscard]] std::size_t size() const { return topics.size(); }
  // Replies count shard channels apart from the rest.
  [[nodiscard]] std::size_t Count(bool of_shards) const {
    return of_shards ? sharded : size() - sharded;
  }

  std::set<pubsub::Topic> topics;
  std::size_t sharded = 0;
  std::size_t size_bytes = 0;
  // Those that match a channel on which a sentinel announces, with that channel.
  std::multimap<pubsub::Topic, std::string_view> announced;
  std::shared_ptr<pubsub::Member> member;  // Of its host's listener.
  std::string messages;                    // They wait here while a reply is being written.
  std::size_t ranked_bytes = 0;            // Its place in Presence::laggards, if it has one.
};

// The fields are for the commands in session_commands.h.
struct Session {
  // What it needs to know of its connection, to keep within the tenant's memory.
  class Pipe {
   public:
    // What has come after the present request.
    [[nodiscard]] virtual std::size_t input_bytes() const = 0;
    // Replies that have left `out`, and are still in memory.
    [[nodiscard]] virtual std::size_t written_bytes() const = 0;
    // Sends `out`, and waits for the client to take enough. False if it has been given up on.
    virtual Task<bool> AwaitReader(std::size_t max_unsent_bytes) = 0;
    // Sends `out`, and waits until the client has gone or the host is draining.
    virtual Task<> AwaitHangUp() = 0;
    // Closes it without sending the rest, and gives its replies' memory back to the tenant.
    virtual void CutOff() = 0;
    [[nodiscard]] virtual Attendance& attendance() = 0;

   protected:
    ~Pipe() = default;
  };

  // What is sent at one time.
  struct Load {
    [[nodiscard]] bool bulk() const { return writes && bytes >= tenancy::Intake::kBulkBytes; }

    bool writes = false;
    std::size_t bytes = 0;
    bool may_wait = false;  // It may stay at its primary to wait, so its time means nothing.
  };

  Session(Commons& shared, ConnectionId id, Pipe& connection)
      : commons(shared), seat(shared, id), pipe(connection) {}
  ~Session();

  // That of a well-formed data command, if it may join the batch. Null for anything else.
  [[nodiscard]] const Signature* Batchable(Args args) const;
  // Adds it to the batch.
  Task<> AddGradually(Access access, Args args);
  // Takes any other command that need not wait for the batch to be run. After one that it does not
  // take, or when the input ends, run the batch and then call OpenShortBlock.
  [[nodiscard]] bool Defer(Args args);
  // Makes an ordinary block of `short_block`, and answers what is in it.
  void OpenShortBlock();
  [[nodiscard]] bool has_batch() const { return !block && !batch.empty(); }
  // Tries the batch once. That answers some of it, or rules some of it out.
  Task<> RunBatch() { return routed() ? lanes.Advance() : TryBatch(); }
  // The same, for the steps that it is confined to.
  Task<> TryBatch();
  // Whether it matters which slot a command is for.
  [[nodiscard]] bool routed() const { return cluster_client || tenant->partitioned(); }
  // These two need !has_batch().
  Task<> Handle(Args args);
  // `name` is the request's first word.
  void Reject(std::string_view error, std::string_view name = {});

  // Runs the batch and appends its replies to `out`. The error is a reply for the client.
  // A repeat is of a command that has been counted as an operation already.
  Task<Result<Footer>> Submit(Header header, bool repeat = false);
  // Submit's parts, in their order. Explain counts a failure, and makes a reply
  // of it.
  [[nodiscard]] bool MustWaitToSend(Load load) const;
  Task<> AwaitSending(Load load);
  [[nodiscard]] Batch Seal(PendingBatch& steps, const Header& header, bool repeat) const;
  void ExpectReplies(std::size_t last_bytes);
  void NoteSent(Load load, Uptime began, bool answered);
  [[nodiscard]] Error Explain(const Error& error, bool writes) const;
  // Takes a place in the tenant's intake, or changes its size. Submit gives it up.
  Task<> AwaitIntake(std::size_t bytes);
  // Adds `called` to its tenant's statistics.
  void ReportCalls();
  // Ends a MULTI block without running it, and forgets the watched keys.
  void Discard();
  void LogOut();

  // Inside MULTI, what a queued command writes here becomes its part of EXEC's reply.
  [[nodiscard]] Writer reply() {
    return {queued_reply ? *queued_reply : out.text(), profile.protocol};
  }
  // In RESP2 a message looks like a reply, so a subscriber may send few commands.
  [[nodiscard]] bool only_listening() const {
    return subscriptions.size() > 0 && profile.protocol == Protocol::kResp2;
  }
  // It chose the family in another database, and must SELECT one of this one's.
  [[nodiscard]] bool lacks_family() const { return tenant && profile.family >= tenant->families(); }
  // What stays buffered for as long as the client likes.
  [[nodiscard]] std::size_t held_bytes() const {
    // EXEC sends a copy of the watched keys.
    const std::size_t watched_bytes = watches.size_bytes + failed_block.watches.size_bytes;
    return batch.size_bytes() + (2 * watched_bytes) + subscriptions.size_bytes + waiting_bytes;
  }
  // Claims that, and `more_bytes`, without waiting. The error is a reply for the client.
  Result<> TryHold(std::size_t more_bytes = 0);
  // The reply for a claim that was refused.
  [[nodiscard]] std::string OutOfMemory(const Error& refusal) const;
  [[nodiscard]] std::size_t unread_bytes() const {
    return pipe.written_bytes() + out.view().size() + subscriptions.messages.size() +
           lanes.early_bytes();
  }

  Commons& commons;
  Seat seat;
  Pipe& pipe;
  std::shared_ptr<Tenant> tenant;  // Null until it logs in.
  bool cluster_client = false;     // By its login. It gets MOVED.
  Profile profile;
  PendingBatch batch;
  Lanes lanes{*this};
  PartitionIndex partition = 0;          // Where Submit last sent it.
  std::optional<SlotSet> scanned_slots;  // Those with which a cluster client's SCAN began.
  SlotSet slots_at_login;                // Those that this host led then.
  std::optional<tenancy::Window::Place> intake;
  Watches watches;
  FailedBlock failed_block;
  SentScripts sent_scripts;
  std::size_t waiting_bytes = 0;  // What a blocked command keeps while it waits.
  std::optional<Block> block;
  // The steps after a MULTI that has yet to be answered. If its EXEC is in the same input, the
  // block joins the pipeline's batch.
  PendingBatch short_block;
  bool in_short_block = false;
  std::optional<std::string> queued_reply;
  Subscriptions subscriptions;
  pubsub::Receipts receipts;
  // Since ReportCalls: the commands that it has accepted, and how long their batches took.
  CommandCounts called;
  Duration batches_took{};

  SharedBuffer out;
  std::size_t expected_reply_bytes = 0;  // For the next batch, going by the last few.
  bool found_no_room = false;  // The last batch failed for want of room for its first reply.
  Signal wake;                 // For the connection: there is something to read or to send.
  bool quitting = false;
};

// The reply for something that surely was not done.
[[nodiscard]] std::string NotDone(const Error& error);
// The reply for a command that some hosts may not know yet.
[[nodiscard]] std::string NotUntilUpgrade(std::string_view command);

}  // namespace neap::redis
