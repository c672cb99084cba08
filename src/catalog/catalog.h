// catalog/catalog.h: reads and changes the records in the consensus store.
//
// Nothing is cached. A call fails with kUnavailable or kUnknown while the store is out of reach,
// and a change that failed with kUnknown may yet apply.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/cluster_id.h"
#include "catalog/records.h"
#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

// Among the reserved names, it stands for all. No database can be called this.
inline constexpr const char* kEveryName = "*";

// What the catalog knows of the gaps in its own knowledge.
struct Marks {
  std::optional<Instant> rebuilt;
  std::set<std::string> reserved;
  std::set<NodeName> unheard;       // A rebuild was told to do without what these hosts may have.
  std::optional<Instant> upgraded;  // To format 3. No database that it had then is newer.
};

// The latest start of each host, at some moment. One that has had none may be left out.
using Starts = std::map<NodeName, Start>;

class Catalog {
 public:
  struct Swapped {
    bool applied = false;  // By this very call.
    Database record;       // As it is now.
  };
  // Edits a record in place, or fails to leave it alone. It may be run more than once.
  template <class Record>
  using Change = std::function<Result<>(Record&)>;
  // The record is null if it has left the part of the catalog that is being followed.
  using Changed = std::function<void(DbId, const Database*)>;

  Catalog(io::Runtime& runtime, io::Consensus& consensus)
      : runtime_(runtime), consensus_(consensus) {}

  [[nodiscard]] io::Consensus& consensus() { return consensus_; }

  // A dropped database keeps its record for good. So kNotFound from Get or Swap, for an id that
  // once existed, means that the catalog was lost: it is never a reason to erase anything.
  Task<Result<Database>> Get(DbId id);
  // kNotFound if there is no such database, or it was dropped.
  Task<Result<Database>> Find(std::string name);
  // The last database to have had this name, even if it was dropped.
  Task<Result<Database>> FindLatest(std::string name);
  // Dropped ones too, in no useful order.
  Task<Result<std::vector<Database>>> List();
  // Those that `host` is a holder of.
  Task<Result<std::vector<Database>>> ListHeldBy(NodeName host);

  // Adds the record, with its version raised by one, unless a live database has its name. Then that
  // one is returned: if its id is the same, an earlier try applied. It never replaces a record.
  // With a `life`, it fails with kInvalid if the catalog has been lost since that was read.
  Task<Result<Swapped>> Create(Database database, io::Consensus::Value life = {});
  // Adds a split's child, and its place in the first's map, if these two records are still as they
  // are given. So none appears after a drop, or misses a change to its parent.
  Task<Result<Swapped>> CreateChild(Database child, Database first, Database parent);
  // Something that only this catalog has, and none that follows its loss.
  Task<Result<std::string>> Life();
  Task<Result<>> CheckLife(std::string life);

  // One compare-and-swap from `current` to `next`. It raises the version past the current one, and
  // adds members that are not yet holders. Repeating a call that failed with kUnknown settles it:
  // once the repeat has an answer the first can no longer apply, and `record` shows whether it did.
  Task<Result<Swapped>> Swap(Database current, Database next,
                             std::vector<io::Consensus::Item> conditions = {});
  // Reads, changes and swaps, until that applies or the change changes nothing.
  Task<Result<Database>> Update(DbId id, Change<Database> change);
  // The same, for a change that is made on behalf of these `starts`. If one of their hosts has
  // started again, nothing changes, however late the swap comes, and this is absent.
  Task<Result<std::optional<Database>>> UpdateUnlessRestarted(DbId id, Starts starts,
                                                              Change<Database> change);

  // Reports the databases that `host` holds, calls `listed`, and then reports changes for ever. It
  // rides out the store's absence, and may list again, so a record may be reported twice. Only a
  // removal that it watched is reported as null: Get tells what became of one that a listing lacks.
  // It starts fetching at once, but reports nothing until `ready` has returned.
  Task<> Follow(NodeName host, Changed changed, std::function<void()> listed,
                std::function<Task<>()> ready = nullptr);
  // The same for every database.
  Task<> FollowAll(Changed changed, std::function<void()> listed);

  // Adds the node or renews its addresses. Whether it is draining stays as it was, unless `node`
  // has a later version. It first raises the cluster's format to this process's, which is how a new
  // catalog gets one.
  Task<Result<>> Register(Node node);
  // Those that have not been removed.
  Task<Result<std::map<NodeName, Node>>> ListNodes();
  // For a rebuild: stores what hosts recall, unless the catalog has that version or a later one.
  Task<Result<>> PutBack(Node node);
  Task<Result<>> PutBack(ClusterSettings settings);
  Task<Result<>> SetDraining(NodeName name, bool draining);
  // Marks a host as draining, unless `check` fails. That is shown every host, as they all still are
  // when the mark is made. It may be run more than once.
  using DrainCheck = std::function<Task<Result<>>(std::vector<Node> hosts)>;
  Task<Result<>> BeginDrain(NodeName name, DrainCheck check);
  // Leaves a tombstone, because a node that is merely missing was lost with the catalog.
  Task<Result<>> Unregister(NodeName name, bool only_if_drained = false, bool clean = false);

  // Never lowers it. Fails with kTooNew if the cluster is past what this program can read.
  Task<Result<>> RaiseFormat(Format format);

  Task<Result<std::optional<Start>>> LatestStart(NodeName host);
  Task<Result<Starts>> ListStarts();
  // Fails unless this very call replaced `current`.
  Task<Result<>> ReplaceStart(NodeName host, std::optional<Start> current, Start next);

  // The ids that the cluster has, or had under earlier credentials.
  Task<Result<>> NoteId(ClusterId id);
  Task<Result<bool>> HasHadId(ClusterId id);

  // Starts from the defaults if no settings were stored. Returns the new ones.
  Task<Result<ClusterSettings>> UpdateSettings(Change<ClusterSettings> change);
  Task<Result<bool>> HasSettings();
  Task<Result<ClusterSettings>> SetPoolPaused(bool paused);

  Task<Result<Marks>> ReadMarks();
  Task<Result<>> MarkUpgraded(Instant time);
  Task<Result<>> SetUnheard(NodeName host, bool unheard);
  // Once a rebuild has put back all that it can. Nodes that saw the store replaced may then change
  // it again.
  Task<Result<>> MarkRebuilt(Instant time);
  Task<Result<bool>> WasRebuilt();

  // The names that a rebuild keeps for databases that it could not put back.
  Task<Result<std::set<std::string>>> ReservedNames();
  Task<Result<>> SetReserved(std::string name, bool reserved, io::Consensus::Value life = {});

  // What a clone or a restore was made from, so that a repeat of its command can be told.
  Task<Result<>> NoteSource(DbId copy, std::uint64_t source);
  Task<Result<std::optional<std::uint64_t>>> SourceOf(DbId copy);

  // The clones that have these phases. The count may include some that were dropped lately.
  Task<Result<>> NoteClone(std::uint64_t phase_seed, DbId clone);
  Task<Result<std::size_t>> CountClones(std::uint64_t phase_seed);

  // Makes `next` the controller if `current` still is. An empty name is nobody.
  Task<Result<>> ReplaceController(NodeName current, NodeName next);

 private:
  // As Create. Fails with kUnavailable unless `unchanged` are, and makes the `also` writes too.
  Task<Result<Swapped>> CreateIf(Database database, io::Consensus::Value life,
                                 std::vector<io::Consensus::Item> unchanged,
                                 std::vector<io::Consensus::Item> also);
  template <class Record>
  Task<Result<std::optional<Record>>> Read(std::string key);
  // A missing key reads as the default, and is written even if that is left as it is.
  template <class Record>
  Task<Result<>> Edit(std::string key, Change<Record> change);
  // The least version that a change gets now. It is past any that a rebuild may have missed.
  Task<Result<std::uint64_t>> LeastVersion();
  // For keys that have nothing to say but that they exist.
  Task<Result<std::set<std::string>>> ListFlags(std::string prefix);
  Task<Result<>> SetFlag(std::string key, bool set, io::Consensus::Value life = {});
  Task<Result<std::vector<Database>>> ListUnder(std::string prefix);
  Task<> FollowUnder(std::string prefix, Changed changed, std::function<void()> listed,
                     std::function<Task<>()> ready);

  io::Runtime& runtime_;
  io::Consensus& consensus_;
};

}  // namespace neap::catalog
