#include "admin/cloning_partitions.h"

#include "admin/barrier.h"
#include "admin/copying_partitions.h"
#include "admin/creating_partitions.h"
#include "admin/waiting.h"
#include "host/copies/barrier.h"

namespace neap::admin {
namespace {

using catalog::Database;

constexpr int kMostMoments = 5;
// One for each member. Then the fault is more likely the lender's.
constexpr std::size_t kMostFailedImports = 3;
constexpr Duration kProgressPause = 500ms;

std::uint64_t TagOfClone(DbId source) { return static_cast<std::uint64_t>(source); }

struct Request {
  DbId source{};
  Database draft;
  std::uint64_t tag = 0;  // As PartitionedCopy::source.
  // Is given an exact copy of the moment, and says how this one differs.
  std::function<Result<>(PartitionedCopy&, const Database& first_original)> shape;
};

// One try, with one moment.
class Cloning {
 public:
  Cloning(Cluster& cluster, const Request& request) : cluster_(cluster), request_(request) {}

  [[nodiscard]] bool lost_moment() const { return lost_moment_; }

  Task<Result<Created>> Run() {
    Database draft = request_.draft;
    NEAP_CO_LET(std::optional<Database> finished,
                co_await DropUnfinishedCopy(cluster_, draft.name, request_.tag));
    if (finished) co_return Created{.record = *std::move(finished), .existed = true};
    NEAP_CO_LET(ExportedPartitions moment, co_await cluster_.Persevere([&] {
      return ExportPartitions(cluster_, request_.source);
    }));
    NEAP_CHECK(moment.partitioning);
    draft.settings = WholeSettings(moment.partitions.front().record);
    draft.passwords = moment.partitions.front().record.passwords;
    PartitionedCopy copy{std::move(draft), request_.tag, *moment.partitioning};
    for (const Exported& original : moment.partitions)
      copy.originals.push_back(original.record.settings);
    NEAP_CO_TRY(request_.shape(copy, moment.partitions.front().record));
    copy.fill = [&](std::size_t number, DbId id) { return Fill(id, moment.partitions[number]); };
    co_return co_await CopyPartitions(cluster_, std::move(copy), /*resume=*/false);
  }

 private:
  Task<Result<>> Fill(DbId copy, Exported& original) {
    if (request_.tag == TagOfClone(request_.source)) {
      NEAP_CO_TRY(co_await cluster_.Persevere([&] {
        return cluster_.catalog().NoteClone(original.record.settings.identity.phase_seed, copy);
      }));
    }
    std::size_t failures = 0;
    co_return co_await cluster_.Persevere([&] { return TryToFill(copy, original, failures); });
  }

  // Succeeds once the data is safe on the partition's in-sync replicas.
  Task<Result<>> TryToFill(DbId copy, const Exported& original, std::size_t& failures) {
    NEAP_CO_LET(const DatabaseView view, co_await ViewNow(cluster_, copy));
    NEAP_CO_TRY(StillThere(view.record));
    if (!view.record.config.in_sync.empty()) co_return {};
    std::vector<NodeName> ready = view.record.wanted;
    std::erase_if(ready, [&](const NodeName& host) { return view.Unseen(host); });
    const NodeName member = ready.empty() ? "" : ready[failures % ready.size()];
    if (view.primary() == nullptr && view.replicas.contains(member)) {
      Scope watching;
      watching.Spawn(ShowProgress(copy));
      const host::ImportFrom import{{copy, original.image, original.record.id},
                                    original.record.config.primary};
      const Result<rpc::Done> taken =
          co_await WhileAlive(cluster_, member, cluster_.Call(member, import, kLongCall));
      if (!taken && (++failures == kMostFailedImports || original.channel->closed())) {
        lost_moment_ = true;
        co_return Fail(ErrorKind::kNotFound, "{} could not be copied: {}. {}", original.record.name,
                       taken.error().message, kSafeToRepeat);
      }
    }
    co_return NotYet("{}: {}", view.record.name, Outstanding(view));
  }

  Task<> ShowProgress(DbId copy) {
    for (std::string last;;) {
      co_await io::Sleep(cluster_.runtime(), kProgressPause);
      const Result<DatabaseView> view = co_await ViewNow(cluster_, copy);
      if (!view) continue;
      const std::string now = fmt::format("{}: {}", view->record.name, Outstanding(*view));
      if (std::exchange(last, now) != now) cluster_.Report(now);
    }
  }

  Cluster& cluster_;
  const Request& request_;
  bool lost_moment_ = false;
};

Task<Result<Created>> Copy(Cluster& cluster, Request request) {
  NEAP_CO_TRY(catalog::CheckName("database", request.draft.name));
  for (int moments = 1;; ++moments) {
    Cloning cloning(cluster, request);
    Result<Created> clone = co_await cloning.Run();
    if (clone || !cloning.lost_moment()) co_return clone;
    if (moments == kMostMoments) co_return NotYet("{}", clone.error().message);
  }
}

}  // namespace

Task<Result<Created>> ClonePartitions(Cluster& cluster, DbId source, Database draft, double band) {
  const auto shape = [&cluster, band](PartitionedCopy& copy, const Database& original) -> Result<> {
    copy.today = [&cluster, original] { return PasswordsToday(cluster, original); };
    for (engine::Settings& settings : copy.originals)
      settings.identity = schedule::IdentityOfClone(settings.identity, copy.draft.name, band);
    return {};
  };
  return Copy(cluster, {source, std::move(draft), TagOfClone(source), shape});
}

Task<Result<Created>> CreateFromPartitions(Cluster& cluster, DbId source, std::string name,
                                           Password password, SettingsChange change) {
  Request request{source, {.name = std::move(name)}, ~TagOfClone(source)};
  request.shape = [&](PartitionedCopy& copy, const Database& original) {
    copy.draft.passwords = {password.hash};
    copy.draft.templates = original.templates;
    copy.draft.templates.push_back(original.settings.identity.phase_seed);
    const std::vector<std::string> names =
        NamesOfPartitions(copy.draft.name, copy.originals.size());
    for (std::size_t i = 0; i < names.size(); ++i)
      copy.originals[i].identity = schedule::IdentityOf(names[i]);
    return Apply(change, copy.draft.settings);
  };
  NEAP_CO_LET(Created created, co_await Copy(cluster, std::move(request)));
  if (!created.existed) created.generated_password = std::move(password.generated);
  co_return created;
}

}  // namespace neap::admin
