#include "admin/live_import.h"

#include "admin/admitter.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "feed/api.h"
#include "feed/backlog.h"
#include "feed/source_link.h"
#include "feed/source_times.h"
#include "rdb/reader.h"

namespace neap::admin {
namespace {

using catalog::Database;
using catalog::SourceServer;
using feed::SourceInfo;
using feed::SourceLink;
using feed::Standing;

constexpr Duration kCallLimit = 6s;
constexpr Duration kSilenceLimit = 60s;
constexpr Duration kSpoolPause = 10ms;
constexpr Duration kHandOverPause = 20ms;
constexpr std::size_t kReadBytes = 256 * kKiB;
// A source counts as quiet if nothing is written for this long, in one of so many tries.
constexpr Duration kQuietTime = 1s;
constexpr int kQuietTries = 5;

// Calls a database's primary, wherever that is.
class Caller {
 public:
  Caller(Cluster& cluster, DbId id) : cluster_(cluster), id_(id) {}

  [[nodiscard]] DbId id() const { return id_; }

  template <class Message>
  Task<Result<Standing>> Try(Message message) {
    if (primary_.empty()) {
      NEAP_CO_LET(const Database record, co_await cluster_.catalog().Get(id_));
      NEAP_CO_TRY(StillThere(record));
      if (!record.live_import) co_return Standing{{.sealed = true}};
      if (record.config.primary.empty()) co_return NotYet("{} has no primary yet", record.name);
      primary_ = record.config.primary;
    }
    message.id = id_;
    Result<Standing> standing = co_await cluster_.Call(primary_, std::move(message), kCallLimit);
    if (!standing) primary_.clear();
    co_return standing;
  }

  template <class Message>
  Task<Result<Standing>> Ask(Message message) {
    co_return co_await cluster_.Persevere([&] { return Try(message); });
  }

 private:
  Cluster& cluster_;
  DbId id_;
  NodeName primary_;
};

Result<> CheckGoing(const Standing& standing) {
  if (!standing.stopped) return {};
  return Fail(ErrorKind::kInvalid,
              "the import has stopped: {}. The database lacks what the source has done since. Drop "
              "it and import again, or take it as it is with --finish --accept-loss",
              standing.trouble);
}

Task<Result<SourceInfo>> Describe(Cluster& cluster, SourceServer server) {
  SourceLink link(cluster.runtime(), cluster.network(), std::move(server));
  NEAP_CO_TRY(co_await link.LogIn());
  co_return co_await link.Describe();
}

Result<> CheckSuitable(const SourceInfo& info, const Address& address, bool follow) {
  if (info.cluster) {
    return Fail(ErrorKind::kInvalid,
                "{} is a node of a cluster, and has only some of its keys. Create a database, and "
                "have each of the cluster's primaries send its keys there with MIGRATE ... COPY",
                address);
  }
  if (info.role.empty())
    return Fail(ErrorKind::kInvalid, "{} holds no data. Name the server, not a sentinel", address);
  if (follow && info.role != "master")
    return Fail(ErrorKind::kInvalid, "{} is a replica, and may lag. Name its primary", address);
  return {};
}

Task<Result<feed::SourceSetup>> DescribeSetup(Cluster& cluster, SourceServer server) {
  SourceLink link(cluster.runtime(), cluster.network(), std::move(server));
  NEAP_CO_TRY(co_await link.LogIn());
  co_return co_await link.DescribeSetup();
}

std::vector<std::string> WarningsOf(const SourceInfo& info, const feed::SourceSetup& setup) {
  std::vector<std::string> warnings;
  if (!setup.databases) {
    warnings.emplace_back(
        "The source would not say how many SELECT numbers it has. If it has more than this "
        "database, add them with `neap db set --add-family`.");
  } else if (*setup.databases > kMostFamilies) {
    warnings.push_back(fmt::format("The source has {} SELECT numbers, and Neap has only {}.",
                                   *setup.databases, kMostFamilies));
  }
  if (!info.eviction_policy.empty()) {
    warnings.push_back(fmt::format(
        "The source evicts keys ({}). Neap never does: at --max-bytes it refuses writes.",
        rdb::Shown(info.eviction_policy)));
  }
  if (!setup.notifications || !setup.notifications->empty()) {
    warnings.push_back(fmt::format("The source {} keyspace notifications. Neap sends none.",
                                   setup.notifications ? "sends" : "may send"));
  }
  if (!setup.users || setup.users->size() > 1) {
    warnings.push_back(fmt::format(
        "The source {} users besides `default`. Neap has none: a database's password allows "
        "every command.",
        setup.users ? "has" : "may have"));
  }
  return warnings;
}

// Keeps the commands that follow a snapshot, until there is a database to relay them to.
class Relayer {
 public:
  Relayer(Cluster& cluster, SourceLink& link, transfer::Position start, transfer::Scratch& scratch)
      : cluster_(cluster), link_(link), start_(std::move(start)), spool_(scratch) {
    link.KeepAlive();
    scope_.Spawn(Spool());
  }

  // Until the primary has reached the source itself.
  // `times` is null unless the source is from before Redis 7.
  Task<Result<>> Run(DbId id, SourceServer server, feed::SourceTimes* times) {
    const Result<SourceInfo> info = co_await Describe(cluster_, std::move(server));
    const std::uint64_t known_end = info && info->history == start_.history ? info->offset : 0;
    Caller caller(cluster_, id);
    std::optional<Uptime> asked;
    for (feed::Backlog backlog(start_.offset);;) {
      const std::uint64_t end = start_.offset + spool_.size_bytes();
      const Result<std::string_view> whole = backlog.Whole();
      const std::string_view commands = whole.value_or("");
      if (whole && commands.empty() && backlog.received() < end) {
        NEAP_CO_LET(const auto more, spool_.Read(backlog.received() - start_.offset, kReadBytes));
        backlog.Append(more);
        continue;
      }
      // If this can go no further, the primary finds out whether anyone can.
      const bool last = !whole || (backlog.received() == end && (end >= known_end || !spooling_));
      if (last && !asked) asked = cluster_.runtime().Now();
      feed::Relay relay{
          id,
          {start_.history, backlog.offset(), Bytes(std::string(commands)), times != nullptr},
          last};
      if (times != nullptr) relay.piece.ages = times->AgesOf(backlog.offset(), commands.size());
      NEAP_CO_LET(const Standing standing, co_await caller.Ask(std::move(relay)));
      NEAP_CO_TRY(CheckGoing(standing));
      if (standing.position.direct || standing.position.sealed) co_return {};
      if (asked && cluster_.runtime().Now() - *asked > cluster_.patience()) {
        co_return Fail(ErrorKind::kUnknown,
                       "it is copied, but its primary is not following: {}. {}", standing.trouble,
                       kSafeToRepeat);
      }
      // It has an earlier run's snapshot, and needs commands from before this one's.
      if (standing.position.history != start_.history || standing.position.offset < start_.offset)
        co_return {};
      const bool moved = standing.position.offset > backlog.offset();
      backlog.DropThrough(standing.position.offset);
      if (!moved) co_await io::Sleep(cluster_.runtime(), kHandOverPause);
      if (moved && !asked) {
        cluster_.Report(fmt::format("applied {} of the {} written since the snapshot",
                                    FormatSize(backlog.offset() - start_.offset),
                                    FormatSize(spool_.size_bytes())));
      }
    }
  }

 private:
  Task<> Spool() {
    for (;; co_await io::Sleep(cluster_.runtime(), kSpoolPause)) {
      const Result<std::string> more = co_await link_.Read(kSilenceLimit);
      if (!more || (!more->empty() && !spool_.Append(*more))) break;
    }
    spooling_ = false;
  }

  Cluster& cluster_;
  SourceLink& link_;
  transfer::Position start_;
  transfer::ScratchFile spool_;
  bool spooling_ = true;
  Scope scope_;
};

Task<Result<>> AwaitTakeOver(Cluster& cluster, DbId id) {
  Caller caller(cluster, id);
  co_return co_await cluster.Persevere([&]() -> Task<Result<>> {
    NEAP_CO_LET(const Standing standing, co_await caller.Try(feed::Inquire{.take_over = true}));
    NEAP_CO_TRY(CheckGoing(standing));
    if (standing.position.direct || standing.position.sealed) co_return {};
    co_return NotYet("its primary has yet to reach the source. {}", standing.trouble);
  });
}

rdb::Source ReaderOf(std::shared_ptr<transfer::Scratch> scratch, transfer::ScratchFile file) {
  struct State {
    std::shared_ptr<transfer::Scratch> scratch;
    transfer::ScratchFile file;
    std::uint64_t offset = 0;
    std::string piece;
  };
  const auto state = std::make_shared<State>(std::move(scratch), std::move(file));
  return [state]() -> Result<std::string_view> {
    NEAP_LET(state->piece, state->file.Read(state->offset, kReadBytes));
    state->offset += state->piece.size();
    return state->piece;
  };
}

Task<Result<Imported>> Copy(Cluster& cluster, ImportRequest request, const SourceServer& server,
                            const SourceInfo& info, bool follow,
                            std::shared_ptr<transfer::Scratch> scratch) {
  auto link = std::make_unique<SourceLink>(cluster.runtime(), cluster.network(), server);
  NEAP_CO_TRY(co_await link->LogIn());
  std::unique_ptr<feed::SourceTimes> times;
  if (follow && info.before_redis_7)
    times = std::make_unique<feed::SourceTimes>(cluster.runtime(), cluster.network(), server);
  transfer::ScratchFile snapshot(*scratch);
  const auto store = [&](std::string_view piece) {
    cluster.Report(fmt::format("fetched {} of the snapshot", FormatSize(snapshot.size_bytes())));
    return snapshot.Append(piece);
  };
  cluster.Report("the source is making a snapshot");
  NEAP_CO_LET(const transfer::Position start, co_await link->FetchSnapshot(store));
  rdb::Source source = ReaderOf(scratch, std::move(snapshot));
  if (!follow) {
    link.reset();
    co_return co_await ImportRdb(cluster, std::move(request), std::move(source), scratch);
  }

  Relayer relayer(cluster, *link, start, *scratch);
  const Promise<Result<>> relayed;
  Scope relaying;
  const auto relay = [&](DbId id) {
    relaying.Spawn(Fulfil(relayer.Run(id, server, times.get()), relayed));
  };
  request.sequel = Sequel{server, start, relay};
  NEAP_CO_LET(Imported imported,
              co_await ImportRdb(cluster, std::move(request), std::move(source), scratch));
  if (!imported.copy.existed) NEAP_CO_TRY(co_await relayed.Get());
  co_return imported;
}

// It fails with kNotFound once the import is over.
Task<Result<Database>> ReadImporting(Cluster& cluster, DbId id) {
  NEAP_CO_LET(Database record, co_await cluster.catalog().Get(id));
  NEAP_CO_TRY(StillThere(record));
  if (record.live_import) co_return record;
  co_return Fail(ErrorKind::kNotFound, "another command has finished the import meanwhile");
}

// Returns where the database stands, once it has all that the source had at some time in the call.
Task<Result<transfer::Position>> CatchUp(Cluster& cluster, Caller& caller, SourceServer server) {
  std::optional<SourceInfo> source;
  co_return co_await cluster.Persevere([&]() -> Task<Result<transfer::Position>> {
    NEAP_CO_LET(const Standing standing, co_await caller.Try(feed::Inquire{.take_over = true}));
    NEAP_CO_TRY(CheckGoing(standing));
    const transfer::Position& position = standing.position;
    // The source may have been written since. The primary soon lifts a seal that is not used.
    if (position.sealed) {
      NEAP_CO_TRY(co_await ReadImporting(cluster, caller.id()));
      co_return NotYet("its primary has yet to go on, after a --finish that was cut off");
    }
    if (!source || source->history != position.history) {
      const Result<SourceInfo> info = co_await Describe(cluster, server);
      if (!info) {
        co_return Fail(info.error().kind, "{}. If it is gone for good, add --accept-loss",
                       info.error().message);
      }
      if (info->role != "master") {
        co_return Fail(ErrorKind::kInvalid,
                       "{} has become a replica, and may lack its primary's latest writes. Make it "
                       "the primary again, or add --accept-loss",
                       server.address);
      }
      source = *info;
    }
    const bool same = source->history == position.history;
    if (same && position.offset >= source->offset) co_return position;
    if (!standing.trouble.empty()) co_return NotYet("{}", standing.trouble);
    if (!same) co_return NotYet("the source has a new history, which the primary has yet to join");
    co_return NotYet("{} of the source's commands to go",
                     FormatSize(source->offset - position.offset));
  });
}

// For a failure from the swap on.
template <class T>
Result<T> MayHaveEnded(Result<T> result) {
  if (result) return result;
  return Fail(result.error().kind,
              "the import may have ended, so let nobody write to the source until `neap db show` "
              "says: {}",
              result.error().message);
}

// Seals the position and ends the import, if the count of changes is still that, or none is given.
// Returns false if the seal was refused, or may have lapsed.
Task<Result<bool>> SealAndEnd(Cluster& cluster, Caller& caller,
                              std::optional<std::uint64_t> changes) {
  NEAP_CO_LET(const Database record,
              co_await cluster.Persevere([&] { return ReadImporting(cluster, caller.id()); }));
  NEAP_CO_LET(const Standing after, co_await caller.Ask(feed::Seal{.changes = changes}));
  if (changes) NEAP_CO_TRY(CheckGoing(after));
  if (!after.position.sealed || (changes && after.position.changes != *changes)) co_return false;
  Database ended = record;
  ended.live_import.reset();
  NEAP_CO_TRY(EndCopying(ended));
  NEAP_CO_LET(const auto swapped, MayHaveEnded(co_await cluster.Persevere(
                                      [&] { return cluster.catalog().Swap(record, ended); })));
  co_return !swapped.record.live_import;
}

Task<Result<>> EndOnceQuiet(Cluster& cluster, Caller& caller, SourceServer server) {
  for (int written = 0; written < kQuietTries;) {
    NEAP_CO_LET(const transfer::Position first, co_await CatchUp(cluster, caller, server));
    co_await io::Sleep(cluster.runtime(), kQuietTime);
    NEAP_CO_LET(const transfer::Position second, co_await CatchUp(cluster, caller, server));
    if (second.changes != first.changes) {
      ++written;
      continue;
    }
    NEAP_CO_LET(const bool ended, co_await SealAndEnd(cluster, caller, first.changes));
    if (ended) co_return {};
  }
  co_return Fail(ErrorKind::kInvalid,
                 "{} is still being written, and later writes would be lost. Stop its writers, "
                 "and run this again. The import goes on meanwhile",
                 server.address);
}

}  // namespace

Task<Result<ServerImported>> ImportServer(Cluster& cluster, ImportRequest request,
                                          SourceServer server, bool follow,
                                          std::shared_ptr<transfer::Scratch> scratch) {
  if (follow) NEAP_CO_TRY(RequireFormat(cluster, Format::kV6, "--follow"));
  if (follow && request.partitions) {
    co_return Fail(ErrorKind::kInvalid,
                   "--follow can't have --partitions, since one of the source's commands may span "
                   "them. Split the database after --finish");
  }
  NEAP_CO_TRY(CheckRequest(cluster, request));
  Admitter admitter(cluster);
  const std::vector names = {request.name};
  NEAP_CO_TRY(co_await admitter.Load(names));
  const Database* const existing = admitter.Existing(request.name);
  if (existing != nullptr) {
    const auto& live = existing->live_import;
    const bool unfinished =
        existing->partitioning ? !existing->partitioning->created : existing->origin.has_value();
    const bool resumable = follow ? live && live->source == server : !live && unfinished;
    if (!resumable) co_return Taken(request.name);
  }
  request.server = server.address;
  NEAP_CO_LET(const SourceInfo info, co_await Describe(cluster, server));
  NEAP_CO_TRY(CheckSuitable(info, server.address, follow));
  // A proxy may hang up on a command that it does not allow.
  const auto setup = (co_await DescribeSetup(cluster, server)).value_or(feed::SourceSetup{});
  if (setup.databases) request.least_families = *setup.databases;

  ServerImported done{.backlog_bytes = info.backlog_bytes, .warnings = WarningsOf(info, setup)};
  if (follow && info.needs_replicas) {
    done.warnings.emplace_back(
        "The source's min-replicas-to-write counts this import as a replica. Raise it by one until "
        "--finish.");
  }
  if (existing != nullptr && follow && !existing->origin) {
    done.record = *existing;
  } else {
    NEAP_CO_LET(done.copied,
                co_await Copy(cluster, request, server, info, follow, std::move(scratch)));
    if (done.copied->copy.existed) co_return Taken(request.name);
    done.record = done.copied->copy.record;
  }
  if (follow) NEAP_CO_TRY(co_await AwaitTakeOver(cluster, done.record.id));
  co_return done;
}

Task<Result<Database>> FinishImport(Cluster& cluster, Database record, bool as_it_is) {
  if (record.live_import) {
    Caller caller(cluster, record.id);
    if (!as_it_is) NEAP_CO_TRY(co_await EndOnceQuiet(cluster, caller, record.live_import->source));
    for (bool ended = !as_it_is; !ended;) {
      NEAP_CO_LET(ended, co_await SealAndEnd(cluster, caller, std::nullopt));
    }
    NEAP_CO_LET(record, MayHaveEnded(co_await cluster.Persevere(
                            [&] { return cluster.catalog().Get(caller.id()); })));
  }
  NEAP_CO_TRY(MayHaveEnded(co_await AwaitHeard(cluster, record)));
  co_return record;
}

std::string DescribeImport(const catalog::LiveImport& live) {
  const Address& source = live.source.address;
  if (live.stopped) return fmt::format("has stopped following {}: {}", source, live.trouble);
  if (!live.trouble.empty()) return fmt::format("is behind {}: {}", source, live.trouble);
  return fmt::format("follows {}, and is read-only", source);
}

}  // namespace neap::admin
