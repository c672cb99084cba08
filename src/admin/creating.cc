#include "admin/creating.h"

#include <algorithm>
#include <set>

#include "admin/placing.h"
#include "admin/waiting.h"
#include "control/placement.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Enough for etcd and the hosts' logs to commit many with each sync.
constexpr std::size_t kAtOnce = 256;
constexpr std::size_t kMostFamilies = 64;

Result<> CheckNames(std::string_view what, const std::vector<std::string>& names) {
  if (names.empty()) return Fail(ErrorKind::kInvalid, "name at least one {}", what);
  std::set<std::string_view> seen;
  for (const std::string& name : names) {
    NEAP_TRY(catalog::CheckName(what, name));
    if (!seen.insert(name).second)
      return Fail(ErrorKind::kInvalid, "{} '{}' is named twice", what, name);
  }
  return {};
}

Failure Taken(const std::string& name) {
  return Fail(ErrorKind::kInvalid, "there is already a database named '{}'", name);
}

bool IsUnfinished(const Database& existing, const Database& draft) {
  return existing.origin && existing.origin == draft.origin &&
         existing.settings.identity.phase_seed == draft.settings.identity.phase_seed;
}

// After a loss every name looks free, and a newcomer would take it from a tenant that has data.
Task<Result<>> CheckCatalogNotLost(Cluster& cluster) {
  for (const auto& usage :
       co_await cluster.CallAll(cluster.Names(catalog::Role::kHost), control::GetUsage{})) {
    if (!usage || usage->replicas.empty()) continue;
    const Result<Database> record = co_await cluster.Persevere(
        [&] { return cluster.catalog().Get(usage->replicas.front().id); });
    if (record) break;
    if (record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
    co_return Fail(
        ErrorKind::kInvalid,
        "the hosts have databases that the catalog lacks. Run `neap catalog rebuild` first");
  }
  co_return {};
}

// The names of databases that hosts hold and the catalog lacks: a rebuild has left them frozen.
Task<std::set<std::string>> FrozenNames(Cluster& cluster, const std::vector<Database>& records) {
  std::set<DbId> known;
  for (const Database& record : records) known.insert(record.id);
  const std::vector<NodeName> hosts = cluster.Names(catalog::Role::kHost);
  const auto usages = co_await cluster.CallAll(hosts, control::GetUsage{});
  std::set<std::string> names;
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    if (!usages[i]) continue;
    host::DescribeReplicas unknown{.with_records = true};
    for (const control::ReplicaUsage& replica : usages[i]->replicas) {
      if (!known.contains(replica.id)) unknown.ids.push_back(replica.id);
    }
    if (unknown.ids.empty()) continue;
    const auto reports = co_await cluster.Call(hosts[i], std::move(unknown), kBulkCall);
    if (!reports) continue;
    for (const host::ReplicaReport& report : *reports) {
      if (report.record && !report.record->dropped) names.insert(report.record->name);
    }
  }
  co_return names;
}

// Adds drafts to the catalog, each on the hosts that are best after those before it.
class Admitter {
 public:
  explicit Admitter(Cluster& cluster) : cluster_(cluster) {}

  Task<Result<>> Load() {
    NEAP_CO_LET(auto records,
                co_await cluster_.Persevere([&] { return cluster_.catalog().List(); }));
    if (records.empty()) NEAP_CO_TRY(co_await CheckCatalogNotLost(cluster_));
    frozen_ = co_await FrozenNames(cluster_, records);
    map_ = co_await MapFleet(cluster_, records);
    for (Database& record : records) {
      if (!record.dropped) existing_[record.name] = std::move(record);
    }
    co_return {};
  }

  [[nodiscard]] const Database* Existing(const std::string& name) const {
    const auto found = existing_.find(name);
    return found == existing_.end() ? nullptr : &found->second;
  }

  Task<Result<Database>> Admit(Database draft) {
    if (frozen_.contains(draft.name)) {
      co_return Fail(ErrorKind::kInvalid,
                     "the hosts have a database named '{}' that the catalog lacks. Run `neap "
                     "catalog rebuild` first",
                     draft.name);
    }
    Random& random = cluster_.runtime().random();
    NEAP_CO_LET(const control::HostList hosts,
                control::PlaceNew(map_, cluster_.directory().settings().replicas, random));
    draft.id = DbId{random.Next()};
    draft.created = cluster_.runtime().WallTime();
    draft.wanted = map_.Names(hosts);
    map_.Set(draft);
    NEAP_CO_LET(auto outcome,
                co_await cluster_.Persevere([&] { return cluster_.catalog().Create(draft); }));
    if (outcome.record.id != draft.id) co_return Taken(draft.name);
    co_return std::move(outcome.record);
  }

 private:
  Cluster& cluster_;
  control::FleetMap map_;
  std::map<std::string, Database> existing_;
  std::set<std::string> frozen_;
};

// One run of CreateDatabases.
class Creation {
 public:
  Creation(Cluster& cluster, const CreateRequest& request, std::vector<Created>& created)
      : cluster_(cluster), request_(request), created_(created), admitter_(cluster) {}

  Task<Result<>> Run() {
    NEAP_CO_TRY(co_await Prepare());
    NEAP_CO_TRY(co_await admitter_.Load());
    for (const std::string& name : request_.names) {
      const Database* existing = admitter_.Existing(name);
      if (existing != nullptr && !request_.if_not_exists && !IsUnfinished(*existing, Draft(name))) {
        co_return Taken(name);
      }
    }
    NEAP_CO_TRY(co_await ForEach(request_.names.size(), kAtOnce,
                                 [&](std::size_t i) { return Add(request_.names[i]); }));
    co_return co_await ForEach(created_.size(), kAtOnce,
                               [&](std::size_t i) { return Await(created_[i].record); });
  }

 private:
  Task<Result<>> Prepare() {
    NEAP_CO_TRY(CheckNames("database", request_.names));
    NEAP_CO_TRY(CheckNames("column family", request_.families));
    if (request_.families.size() > kMostFamilies) {
      co_return Fail(ErrorKind::kInvalid, "a database may have at most {} column families",
                     kMostFamilies);
    }
    model_.settings = cluster_.directory().settings().defaults;
    model_.settings.families = request_.families;
    if (request_.from) {
      NEAP_CO_LET(const Database source, co_await cluster_.Find(*request_.from));
      model_ = {.settings = source.settings, .origin = catalog::Origin{source.id}};
    }
    // Stretching it once for all of them is what lets thousands be created in seconds.
    if (request_.password) {
      NEAP_CO_LET(chosen_, MakePassword(request_.password, cluster_.runtime().random()));
    }
    co_return Apply(request_.settings, model_.settings);
  }

  [[nodiscard]] Database Draft(const std::string& name) const {
    Database draft = model_;
    draft.name = name;
    draft.settings.identity = schedule::IdentityOf(name);
    return draft;
  }

  Task<Result<>> Add(const std::string& name) {
    Database draft = Draft(name);
    const Database* existing = admitter_.Existing(name);
    if (existing != nullptr && !IsUnfinished(*existing, draft)) {
      created_.push_back({.record = *existing, .existed = true});
      co_return {};
    }
    NEAP_CO_LET(Password password,
                chosen_ ? *chosen_ : MakePassword({}, cluster_.runtime().random()));
    draft.passwords = {password.hash};
    // The run that was cut off never told anyone the password that it generated.
    const auto rekey = [&](Database& record) -> Result<> {
      record.passwords = draft.passwords;
      return {};
    };
    NEAP_CO_LET(Database record,
                co_await (existing != nullptr ? cluster_.Update(existing->id, rekey)
                                              : admitter_.Admit(draft)));
    created_.push_back({std::move(record), std::move(password.generated)});
    cluster_.Report(fmt::format("created {} of {}", created_.size(), request_.names.size()));
    co_return {};
  }

  Task<Result<>> Await(Database& record) {
    const bool copy = record.origin && record.origin == model_.origin;
    NEAP_CO_LET(record, co_await (copy ? FinishCopy(cluster_, record.id)
                                       : AwaitServing(cluster_, record.id)));
    cluster_.Report(fmt::format("{} of {} serve", ++serving_, created_.size()));
    co_return {};
  }

  Cluster& cluster_;
  const CreateRequest& request_;
  std::vector<Created>& created_;
  Admitter admitter_;
  Database model_;
  std::optional<Password> chosen_;
  std::size_t serving_ = 0;
};

}  // namespace

Task<Result<>> CreateDatabases(Cluster& cluster, CreateRequest request,
                               std::vector<Created>& created) {
  Creation creation(cluster, request, created);
  co_return co_await creation.Run();
}

Task<Result<Database>> CloneDatabase(Cluster& cluster, std::string source, std::string copy) {
  NEAP_CO_LET(const Database original, co_await cluster.Find(std::move(source)));
  Database draft{.name = std::move(copy),
                 .settings = original.settings,
                 .passwords = original.passwords,
                 .origin = catalog::Origin{original.id}};
  draft.settings.identity.copy_seed = schedule::IdentityOf(draft.name).copy_seed;
  NEAP_CO_LET(const Database begun, co_await BeginCopy(cluster, std::move(draft)));
  co_return co_await FinishCopy(cluster, begun.id);
}

Task<Result<Database>> BeginCopy(Cluster& cluster, Database draft) {
  NEAP_CO_TRY(catalog::CheckName("database", draft.name));
  Admitter admitter(cluster);
  NEAP_CO_TRY(co_await admitter.Load());
  const Database* existing = admitter.Existing(draft.name);
  if (existing == nullptr) co_return co_await admitter.Admit(std::move(draft));
  if (!IsUnfinished(*existing, draft)) co_return Taken(draft.name);
  co_return *existing;
}

Task<Result<Database>> FinishCopy(Cluster& cluster, DbId id) {
  NEAP_CO_TRY(co_await AwaitServing(cluster, id));
  co_return co_await cluster.Update(id, [](Database& record) -> Result<> {
    // Until it has an in-sync set, a new primary would need the origin to start from.
    if (record.config.in_sync.empty()) return NotYet("{}: it has yet to commit", record.name);
    record.origin.reset();
    return {};
  });
}

}  // namespace neap::admin
