#include "admin/old_expiries.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "admin/upgrade.h"
#include "catalog/backups.h"

namespace neap::admin {
namespace {

using catalog::Database;
using table::ExpiryOwner;

constexpr std::size_t kFamiliesNamed = 10;
constexpr std::size_t kChangesAtOnce = 32;

// What a catalog at format 3 or later shows of where its databases' data came from. A clone or a
// restore has its source's phase seed, and any other copy lists that among its templates.
struct Provenance {
  // Whether the database may have data that was written before format 3.
  [[nodiscard]] bool MayBeOld(const Database& record) const {
    const auto is_old = [this](std::uint64_t seed) { return old_seeds.contains(seed); };
    return rebuilt || is_old(record.settings.identity.phase_seed) ||
           std::ranges::any_of(record.templates, is_old);
  }

  std::map<DbId, Database> records;
  // Of those from before the upgrade to format 3, and those from another cluster's backups.
  std::set<std::uint64_t> old_seeds;
  bool rebuilt = false;  // Then what showed those has been lost.
};

Task<Result<Provenance>> ReadProvenance(catalog::Catalog& catalog) {
  NEAP_CO_LET(std::vector<Database> records, co_await catalog.List());
  NEAP_CO_LET(const catalog::Marks marks, co_await catalog.ReadMarks());
  NEAP_CO_LET(const auto backups, co_await catalog::ListBackups(catalog.consensus(), std::nullopt));
  Provenance provenance{.rebuilt = marks.rebuilt.has_value()};
  for (Database& record : records) {
    if (marks.upgraded && record.created <= *marks.upgraded)
      provenance.old_seeds.insert(record.settings.identity.phase_seed);
    provenance.records.emplace(record.id, std::move(record));
  }
  for (const catalog::Backup& backup : backups) {
    if (backup.place == catalog::kUnknownPlaces) provenance.old_seeds.insert(backup.phase_seed);
  }
  co_return provenance;
}

// Setting a TTL gives each family that there is an entry in `retention`, which outlasts the TTL.
// But a copy drops the empty ones at the end, if its source gains a family while it is being made.
bool MayHaveHadTtl(const Database& record, std::size_t family) {
  const engine::Settings& settings = record.settings;
  const bool copy = !record.templates.empty() ||
                    settings.identity.phase_seed != schedule::IdentityOf(record.name).phase_seed;
  return family < settings.retention.size() || (copy && settings.added_families > 0);
}

std::vector<ExpiryQuestion> QuestionsAbout(const Database& record) {
  const engine::Settings& settings = record.settings;
  std::vector<ExpiryQuestion> questions;
  for (std::size_t i = 0; i < settings.families.size() && MayHaveHadTtl(record, i); ++i) {
    const std::string& family = settings.families[i];
    questions.push_back({record.name, family, settings.RetentionOf(family)});
  }
  return questions;
}

bool Unanswered(const ExpiryQuestion& question) {
  return question.retention.old_expiries == ExpiryOwner::kUnsaid;
}

void PutAnswers(const std::vector<ExpiryQuestion>& answered, engine::Settings& settings) {
  for (std::size_t i = 0; i < settings.families.size(); ++i) {
    const auto answer = std::ranges::find(answered, settings.families[i], &ExpiryQuestion::family);
    if (answer == answered.end()) continue;
    settings.retention.resize(std::max(settings.retention.size(), i + 1));
    settings.retention[i].old_expiries = answer->retention.old_expiries;
  }
}

Result<> AskAll(const AskAboutExpiries& ask, std::vector<ExpiryQuestion>& questions) {
  if (!questions.empty()) NEAP_TRY(ask(questions));
  return CheckAnswered(questions);
}

}  // namespace

Result<> CheckAnswered(std::vector<ExpiryQuestion>& questions) {
  std::vector<std::string> names;
  for (const auto& [database, family, retention] : questions) {
    if (retention.old_expiries == ExpiryOwner::kUnsaid)
      names.push_back(fmt::format("{}/{}", database, family));
  }
  if (names.empty()) return {};
  const std::string example = names.front();
  if (const std::size_t all = names.size(); all > kFamiliesNamed) {
    names.resize(kFamiliesNamed);
    names.push_back(fmt::format("and {} more", all - kFamiliesNamed));
  }
  return Fail(
      ErrorKind::kInvalid,
      "these families have or had a TTL, and may have expiries from version 0.2, which "
      "did not store whose they are: {}. A write renews an expiry that is the family's, and not "
      "one that the tenant gave. Say which they are with --old-expiries family or "
      "--old-expiries tenant, or for one family with --old-expiries {}=family",
      fmt::join(names, ", "), example);
}

Task<Result<std::vector<ExpiryAnswers>>> AskAboutDatabases(Cluster& cluster, Format format,
                                                           AskAboutExpiries ask) {
  NEAP_CO_LET(const Provenance provenance,
              co_await cluster.Persevere([&] { return ReadProvenance(cluster.catalog()); }));
  std::map<std::string, ExpiryAnswers> by_name;
  for (const auto& [id, record] : provenance.records) {
    if (record.dropped || QuestionsAbout(record).empty()) continue;
    if (format < Format::kV3 || provenance.MayBeOld(record)) by_name[record.name].id = id;
  }
  std::vector<ExpiryQuestion> questions;
  for (const auto& [name, answers] : by_name) {
    std::ranges::move(QuestionsAbout(provenance.records.at(answers.id)),
                      std::back_inserter(questions));
  }
  NEAP_CO_TRY(AskAll(ask, questions));
  for (const ExpiryQuestion& question : questions)
    by_name.at(question.database).families.push_back(question);
  std::vector<ExpiryAnswers> all;
  all.reserve(by_name.size());
  for (auto& [name, answers] : by_name) all.push_back(std::move(answers));
  co_return all;
}

Task<Result<std::vector<Database>>> StoreAnswers(Cluster& cluster,
                                                 std::vector<ExpiryAnswers> answers) {
  std::vector<Database> records;
  NEAP_CO_TRY(
      co_await ForEach(answers.size(), kChangesAtOnce, [&](std::size_t i) -> Task<Result<>> {
        NEAP_CO_LET(Database record,
                    co_await cluster.Update(answers[i].id, [&](Database& stored) -> Result<> {
                      if (!stored.dropped) PutAnswers(answers[i].families, stored.settings);
                      return {};
                    }));
        records.push_back(std::move(record));
        cluster.Report(fmt::format("stored the answers for {} of {} databases", records.size(),
                                   answers.size()));
        co_return {};
      }));
  co_return records;
}

Task<Result<>> AskAboutBackup(Cluster& cluster, Format format, std::optional<Database> original,
                              Database& draft, AskAboutExpiries ask) {
  std::vector<ExpiryQuestion> questions = QuestionsAbout(draft);
  // One of format 4 has the answers that it needs, unless 0.4 made it as the upgrade was finished.
  std::erase_if(questions, [&](const ExpiryQuestion& question) {
    const bool needed = original && original->settings.RetentionOf(question.family).old_expiries !=
                                        ExpiryOwner::kUnsaid;
    return format >= Format::kV4 && !(needed && Unanswered(question));
  });
  if (questions.empty()) co_return {};
  if (format == Format::kV3) {
    if (cluster.runtime().format() == Format::kV3) co_return {};  // `upgrade --finish` will ask.
    if (original) {
      NEAP_CO_LET(const Provenance provenance,
                  co_await cluster.Persevere([&] { return ReadProvenance(cluster.catalog()); }));
      if (!provenance.MayBeOld(*original)) co_return {};
    }
  }
  NEAP_CO_TRY(RequireFormat(cluster, Format::kV4, "restoring version 0.2's backup with a TTL"));
  NEAP_CO_TRY(AskAll(ask, questions));
  PutAnswers(questions, draft.settings);
  co_return {};
}

Task<Result<>> PassOnAnswers(Cluster& cluster, const Database& draft, const Database& begun) {
  ExpiryAnswers answers{begun.id, QuestionsAbout(draft)};
  std::erase_if(answers.families, [&](const ExpiryQuestion& question) {
    return Unanswered(question) ||
           begun.settings.RetentionOf(question.family).old_expiries != ExpiryOwner::kUnsaid;
  });
  if (!answers.families.empty()) NEAP_CO_TRY(co_await StoreAnswers(cluster, {std::move(answers)}));
  co_return {};
}

Task<Result<>> CheckSameAnswers(Cluster& cluster, AskAboutExpiries ask) {
  NEAP_CO_LET(const auto records,
              co_await cluster.Persevere([&] { return cluster.catalog().List(); }));
  std::vector<ExpiryQuestion> stored;
  for (const Database& record : records) {
    if (!record.dropped)
      std::ranges::remove_copy_if(QuestionsAbout(record), std::back_inserter(stored), Unanswered);
  }
  std::vector<ExpiryQuestion> again = stored;
  NEAP_CO_TRY(AskAll(ask, again));
  const auto other = std::ranges::mismatch(stored, again, {}, &ExpiryQuestion::retention,
                                           &ExpiryQuestion::retention)
                         .in1;
  if (other == stored.end()) co_return {};
  co_return Fail(ErrorKind::kInvalid,
                 "an earlier run said that the old expiries of {}/{} are the {}'s, and that can no "
                 "longer be changed. Leave out --old-expiries",
                 other->database, other->family,
                 other->retention.old_expiries == ExpiryOwner::kFamily ? "family" : "tenant");
}

}  // namespace neap::admin
