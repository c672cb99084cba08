#include "admin/creating.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <tuple>

#include "admin/admitter.h"
#include "admin/cloning_partitions.h"
#include "admin/creating_partitions.h"
#include "admin/exporting.h"
#include "admin/inheritance.h"
#include "admin/office_hours.h"
#include "admin/serving_together.h"
#include "admin/upgrade.h"
#include "admin/waiting.h"
#include "catalog/inherited_ttls.h"
#include "catalog/password.h"

namespace neap::admin {
namespace {

using catalog::Database;

// Few enough that a small cluster's hosts all have work at once.
constexpr std::size_t kLedInOneWave = 32;
// So many cost about as many dials as a few deputies would.
constexpr std::size_t kAwaitedSingly = 32;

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

bool IsUnfinished(const Database& existing, const Database& draft) {
  return existing.origin && existing.origin == draft.origin &&
         existing.settings.identity.phase_seed == draft.settings.identity.phase_seed;
}

// In all that an operator can set.
bool SameSettings(const engine::Settings& a, const engine::Settings& b) {
  const auto chosen = [](const engine::Settings& of) {
    return std::tie(of.families, of.interval, of.slice_bytes, of.compression, of.max_bytes,
                    of.max_operations_per_s);
  };
  return chosen(a) == chosen(b) && std::ranges::all_of(a.families, [&](const std::string& name) {
           return a.RetentionOf(name) == b.RetentionOf(name);
         });
}

Task<Result<std::vector<FileInfo>>> FilesNow(Cluster& cluster, DbId id) {
  NEAP_CO_LET(const Exported exported,
              co_await cluster.Persevere([&] { return Export(cluster, id); }));
  co_return engine::Files(exported.image.manifest);
}

// How far a new clone's rewrites may settle after their phases, so that its kin don't crowd the
// pool.
Task<Result<double>> BandOfClone(Cluster& cluster, const Database& source) {
  NEAP_CO_LET(const std::size_t clones, co_await cluster.Persevere([&] {
    return cluster.catalog().CountClones(source.settings.identity.phase_seed);
  }));
  if (schedule::BandOf(clones + 1, 1) == 0) co_return 0;
  const DatabaseView view = co_await View(cluster, source);
  if (view.engine() == nullptr) co_return source.settings.identity.band;
  std::uint64_t first_slice = 0;
  for (const engine::FamilyReport& family : view.engine()->families) {
    first_slice = std::max(first_slice, family.bytes / std::max<std::uint64_t>(family.slices, 1));
  }
  std::uint64_t stored = 1;
  for (const auto& report :
       co_await cluster.CallAll(cluster.Names(catalog::Role::kHost), host::DescribeLoad{})) {
    if (report) stored += report->load.bytes;
  }
  co_return schedule::BandOf(clones + 1, static_cast<double>(first_slice * source.wanted.size()) /
                                             static_cast<double>(stored));
}

// A copy whose source has been dropped can't be asked for again, though it may yet come to serve.
Task<Result<Database>> AwaitCopy(Cluster& cluster, Database copy) {
  Result<Database> serving = co_await AwaitServing(cluster, copy.id);
  if (serving || !serving.error().message.ends_with(kSafeToRepeat)) co_return serving;
  if (!copy.origin || !copy.origin->source) co_return serving;
  const Result<Database> source = co_await cluster.catalog().Get(*copy.origin->source);
  if (!source || !source->dropped) co_return serving;
  std::string_view stuck = serving.error().message;
  stuck.remove_suffix(kSafeToRepeat.size());
  co_return Fail(serving.error().kind,
                 "{}This can't be run again, since '{}' has been dropped. `neap why {}` tells "
                 "whether the copy has got its data",
                 stuck, source->name, copy.name);
}

Task<Result<Database>> Admit(Cluster& cluster, Admitter& admitter, const Database& draft) {
  if (draft.origin && draft.origin->source) {
    NEAP_CO_TRY(co_await cluster.Persevere(
        [&] { return catalog::NoteTtlsInherited(cluster.catalog().consensus(), draft); }));
  }
  co_return co_await admitter.Admit(draft);
}

// One run of CreateDatabases.
class Creation {
 public:
  Creation(Cluster& cluster, const CreateRequest& request, std::vector<Created>& created)
      : cluster_(cluster), request_(request), created_(created), admitter_(cluster) {}

  Task<Result<>> Run() {
    NEAP_CO_TRY(co_await Prepare());
    if (request_.partitions) {
      NEAP_CO_TRY(CheckPartitions(*request_.partitions));
      NEAP_CO_LET(Password password, NextPassword());
      co_return co_await CreatePartitioned(cluster_, request_, Draft(request_.names.front()),
                                           std::move(password), created_);
    }
    NEAP_CO_TRY(co_await admitter_.Load(request_.names));
    if (partitioned_template_) co_return co_await AddFromPartitions(*partitioned_template_);
    for (const std::string& name : request_.names) {
      const Database* existing = admitter_.Existing(name);
      if (existing != nullptr && !request_.if_not_exists && !IsUnfinished(*existing, Draft(name))) {
        co_return Taken(name);
      }
      if (existing == nullptr) NEAP_CO_TRY(admitter_.CheckNotReserved(name));
    }
    NEAP_CO_LET(const std::vector<Turn> turns, co_await Plan());
    NEAP_CO_TRY(co_await ForEach(turns.size(), kCreationsAtOnce,
                                 [&](std::size_t i) { return Add(*turns[i].name, turns[i].id); }));
    const std::vector<Created*> rest = co_await AwaitMost();
    NEAP_CO_TRY(co_await ForEach(rest.size(), kCreationsAtOnce,
                                 [&](std::size_t i) { return Await(*rest[i]); }));
    const auto stale = std::ranges::find_if(created_, &Created::existed);
    if (stale == created_.end() || request_.if_not_exists) co_return {};
    if (!stale->resumed) {
      co_return Fail(ErrorKind::kInvalid,
                     "'{}' is a whole copy, but another command has given it its password",
                     stale->record.name);
    }
    co_return Fail(
        ErrorKind::kInvalid,
        "there is already a database named '{}': a whole copy of {} as it was when an "
        "earlier run was cut off. Its password is unchanged. For a fresh one, drop it first",
        stale->record.name, request_.from.value_or(""));
  }

 private:
  struct Turn {
    const std::string* name = nullptr;
    DbId id{};
    std::size_t wave = 0;
    NodeName primary;
  };

  Task<Result<>> Prepare() {
    NEAP_CO_TRY(CheckRequest(request_));
    model_.settings = cluster_.directory().settings().defaults;
    model_.settings.families = request_.families;
    if (request_.from) {
      NEAP_CO_LET(const Database source, co_await cluster_.Find(*request_.from));
      if (source.partition) partitioned_template_ = source.id;
      model_ = {.settings = source.settings, .origin = catalog::Origin{source.id}};
      model_.templates = source.templates;
      model_.templates.push_back(source.settings.identity.phase_seed);
    }
    // Stretching it once for all of them is what lets thousands be created in seconds.
    if (request_.password) {
      NEAP_CO_LET(chosen_, MakePassword(request_.password, cluster_.runtime().random()));
    }
    NEAP_CO_TRY(Apply(request_.settings, model_.settings));
    co_return CheckInterval(cluster_.directory().settings().office_hours, model_.settings.interval,
                            "a new database");
  }

  [[nodiscard]] Result<> CheckPartitions(std::uint32_t count) const {
    if (count == 0 || count > catalog::kMostPartitions) {
      return Fail(ErrorKind::kInvalid, "a database may have from 1 to {} partitions, not {}",
                  catalog::kMostPartitions, count);
    }
    if (request_.names.size() > 1 || request_.from) {
      return Fail(ErrorKind::kInvalid,
                  "a database with partitions is created by itself, and with no template");
    }
    return RequireFormat(cluster_, Format::kV6, "a database with partitions");
  }

  [[nodiscard]] Database Draft(const std::string& name) const {
    Database draft = model_;
    draft.name = name;
    draft.settings.identity = schedule::IdentityOf(name);
    return draft;
  }

  Result<Password> NextPassword() {
    return chosen_ ? *chosen_ : MakePassword({}, cluster_.runtime().random());
  }

  // Those of one primary are added together, so that it leads them all with a few calls to etcd.
  Task<Result<std::vector<Turn>>> Plan() {
    std::vector<Turn> turns;
    std::map<NodeName, std::size_t> led;
    for (const std::string& name : request_.names) {
      Turn& turn = turns.emplace_back(&name, DbId{cluster_.runtime().random().Next()});
      if (request_.names.size() <= kCreationsAtOnce || admitter_.Existing(name) != nullptr)
        continue;
      NEAP_CO_LET(turn.primary, admitter_.Plan({.id = turn.id}));
      turn.wave = led[turn.primary]++ / kLedInOneWave;
      if (turns.size() % kCreationsAtOnce == 0) co_await io::Yield(cluster_.runtime());
    }
    std::ranges::sort(
        turns, {}, [](const Turn& turn) { return std::tie(turn.wave, turn.primary, turn.name); });
    co_return turns;
  }

  Task<Result<>> Add(const std::string& name, DbId id) {
    Database draft = Draft(name);
    const Database* existing = admitter_.Existing(name);
    if (existing != nullptr && !IsUnfinished(*existing, draft)) {
      created_.push_back({.record = *existing, .existed = true});
      co_return {};
    }
    if (existing != nullptr) {
      created_.push_back({.record = *existing, .resumed = true});
      co_return {};
    }
    NEAP_CO_LET(Password password, NextPassword());
    draft.id = id;
    draft.passwords = {password.hash};
    NEAP_CO_LET(Database record, co_await Admit(cluster_, admitter_, draft));
    if (record.id != draft.id) {
      if (!request_.if_not_exists) co_return Taken(name);
      created_.push_back({.record = std::move(record), .existed = true});
      co_return {};
    }
    created_.push_back(
        {.record = std::move(record), .generated_password = std::move(password.generated)});
    cluster_.Report(fmt::format("created {} of {}", created_.size(), request_.names.size()));
    co_return {};
  }

  Task<Result<>> AddFromPartitions(DbId source) {
    std::vector<std::string> to_make;
    for (const std::string& name : request_.names) {
      const Database* const existing = admitter_.Existing(name);
      if (existing == nullptr || (existing->partitioning && !existing->partitioning->created)) {
        to_make.push_back(name);
        continue;
      }
      if (!request_.if_not_exists) co_return Taken(name);
      created_.push_back({.record = *existing, .existed = true});
      NEAP_CO_TRY(co_await Await(created_.back()));
    }
    for (const std::string& name : to_make) {
      NEAP_CO_LET(Password password, NextPassword());
      NEAP_CO_LET(Created one, co_await CreateFromPartitions(
                                   cluster_, source, name, std::move(password), request_.settings));
      if (one.existed && !request_.if_not_exists) co_return Taken(name);
      created_.push_back(std::move(one));
    }
    co_return {};
  }

  // Returns those that have yet to be awaited by themselves.
  Task<std::vector<Created*>> AwaitMost() {
    std::vector<Created*> rest;
    std::map<DbId, Created*> plain;
    for (Created& one : created_) {
      if (created_.size() > kAwaitedSingly && !one.record.origin && !one.record.partitioning) {
        plain[one.record.id] = &one;
      } else {
        rest.push_back(&one);
      }
    }
    const auto ids = plain | std::views::keys;
    co_await AwaitServingTogether(cluster_, {ids.begin(), ids.end()}, [&](Database record) {
      const DbId id = record.id;
      plain.extract(id).mapped()->record = std::move(record);
      NoteServing();
    });
    std::ranges::copy(plain | std::views::values, std::back_inserter(rest));
    co_return rest;
  }

  void NoteServing() {
    cluster_.Report(fmt::format("{} of {} serve", ++serving_, created_.size()));
  }

  Task<Result<>> Await(Created& one) {
    if (!one.existed && one.record.origin && one.record.origin == model_.origin) {
      // The run that was cut off may never have told anyone the password that it generated.
      NEAP_CO_LET(Password password, one.resumed ? NextPassword() : Password{});
      const auto original = [this] { return FilesNow(cluster_, *model_.origin->source); };
      const Passwords hashes = one.resumed ? Passwords{password.hash} : one.record.passwords;
      const Result<> finished =
          co_await FinishCopy(cluster_, one, original, model_.settings, Always(hashes));
      if (one.existed) {
        one.generated_password.clear();
      } else if (one.resumed && one.record.passwords == hashes) {
        one.generated_password = std::move(password.generated);
      }
      NEAP_CO_TRY(finished);
    } else if (one.record.partitioning) {
      NEAP_CO_TRY(co_await AwaitPartitions(cluster_, one.record));
    } else {
      NEAP_CO_LET(one.record, co_await AwaitServing(cluster_, one.record.id));
    }
    NoteServing();
    co_return {};
  }

  Cluster& cluster_;
  const CreateRequest& request_;
  std::vector<Created>& created_;
  Admitter admitter_;
  Database model_;
  std::optional<DbId> partitioned_template_;
  std::optional<Password> chosen_;
  std::size_t serving_ = 0;
};

}  // namespace

Result<> CheckRequest(const CreateRequest& request) {
  NEAP_TRY(CheckNames("database", request.names));
  NEAP_TRY(CheckNames("column family", request.families));
  if (request.families.size() > kMostFamilies) {
    return Fail(ErrorKind::kInvalid, "a database may have at most {} column families",
                kMostFamilies);
  }
  NEAP_TRY(CheckPassword(request.password));
  return CheckChange(request.settings);
}

Task<Result<>> CreateDatabases(Cluster& cluster, CreateRequest request,
                               std::vector<Created>& created) {
  Creation creation(cluster, request, created);
  co_return co_await creation.Run();
}

Task<Result<Created>> CloneDatabase(Cluster& cluster, std::string source, std::string copy) {
  NEAP_CO_LET(const Database original, co_await cluster.Find(std::move(source)));
  Database draft{.name = std::move(copy),
                 .settings = original.settings,
                 .passwords = original.passwords,
                 .origin = catalog::Origin{original.id},
                 .templates = original.templates,
                 .archiving = {original.archiving.state}};
  KeepReplicas(cluster, draft, original);
  NEAP_CO_LET(const double band, co_await BandOfClone(cluster, original));
  if (original.partition)
    co_return co_await ClonePartitions(cluster, original.id, std::move(draft), band);
  draft.settings.identity = schedule::IdentityOfClone(original.settings.identity, draft.name, band);
  NEAP_CO_LET(Created clone, co_await BeginCopy(cluster, std::move(draft),
                                                static_cast<std::uint64_t>(original.id)));
  NEAP_CO_TRY(co_await cluster.Persevere([&] {
    return cluster.catalog().NoteClone(original.settings.identity.phase_seed, clone.record.id);
  }));
  const auto files = [&] { return FilesNow(cluster, original.id); };
  const auto today = [&] { return PasswordsToday(cluster, original); };
  NEAP_CO_TRY(co_await FinishCopy(cluster, clone, files, original.settings, today));
  co_return clone;
}

Task<Result<Created>> BeginCopy(Cluster& cluster, Database draft, std::uint64_t source) {
  NEAP_CO_TRY(catalog::CheckName("database", draft.name));
  catalog::Catalog& catalog = cluster.catalog();
  Admitter admitter(cluster);
  const std::vector names = {draft.name};
  NEAP_CO_TRY(co_await admitter.Load(names));
  if (const Database* existing = admitter.Existing(draft.name)) {
    NEAP_CO_LET(const auto copied,
                co_await cluster.Persevere([&] { return catalog.SourceOf(existing->id); }));
    // A rebuilt catalog has forgotten the source.
    if (copied ? *copied != source : !IsUnfinished(*existing, draft)) co_return Taken(draft.name);
    co_return Created{
        .record = *existing, .existed = !existing->origin, .resumed = existing->origin.has_value()};
  }
  if (draft.id == DbId{}) draft.id = DbId{cluster.runtime().random().Next()};
  NEAP_CO_TRY(co_await cluster.Persevere([&] { return catalog.NoteSource(draft.id, source); }));
  NEAP_CO_LET(Database record, co_await Admit(cluster, admitter, draft));
  if (record.id != draft.id) co_return Taken(draft.name);
  co_return Created{std::move(record)};
}

// The cluster goes on with a copy whose command was cut off, so its moment may be long past, and it
// may have been in use since.
Task<Result<>> FinishCopy(Cluster& cluster, Created& copy, FilesOf original,
                          const engine::Settings& settings, PasswordsOf today) {
  const DbId id = copy.record.id;
  NEAP_CO_LET(const Database serving, co_await AwaitCopy(cluster, copy.record));
  if (copy.resumed && original) {
    NEAP_CO_LET(const auto copied, co_await FilesNow(cluster, id));
    NEAP_CO_LET(const auto current, co_await original());
    copy.existed = copied != current;
  }
  if (copy.resumed && !SameSettings(serving.settings, settings)) copy.existed = true;
  NEAP_CO_LET(const Passwords passwords, co_await today());
  const bool rekeyed = copy.resumed || passwords != copy.record.passwords;
  NEAP_CO_LET(copy.record, co_await cluster.Update(id, [&](Database& record) -> Result<> {
    NEAP_TRY(StillThere(record));
    if (!copy.existed && record.origin) record.passwords = passwords;
    return EndCopying(record);
  }));
  if (copy.existed) co_return {};
  // Somebody else may have finished it meanwhile.
  copy.existed = copy.record.passwords != passwords;
  copy.overtaken = copy.existed && !copy.resumed;
  if (!rekeyed) co_return {};
  co_return co_await AwaitHeard(cluster, copy.record);
}

PasswordsOf Always(Passwords passwords) {
  return [passwords = std::move(passwords)] {
    return [](Passwords same) -> Task<Result<Passwords>> { co_return same; }(passwords);
  };
}

Task<Result<Passwords>> PasswordsToday(Cluster& cluster, Database original) {
  NEAP_CO_LET(const Database now,
              co_await cluster.Persevere([&] { return cluster.catalog().Get(original.id); }));
  if (!now.dropped) co_return now.passwords;
  const auto last = catalog::LatestPassword(now.passwords);
  co_return last ? Passwords{*last} : original.passwords;
}

Result<> EndCopying(Database& record) {
  // Until it has an in-sync set, a new primary would need the origin to start from.
  if (record.origin && record.config.in_sync.empty()) {
    return NotYet("{} is a copy that has yet to get its data", record.name);
  }
  record.origin.reset();
  return {};
}

}  // namespace neap::admin
