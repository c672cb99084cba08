#include "admin/old_expiries.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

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
std::vector<ExpiryQuestion> QuestionsAbout(const Database& record) {
  const engine::Settings& settings = record.settings;
  const bool any_ttl = std::ranges::any_of(settings.retention, &engine::Retention::has_ttl);
  std::vector<ExpiryQuestion> questions;
  for (std::size_t i = 0; i < std::min(settings.families.size(), settings.retention.size()); ++i) {
    const engine::Retention& retention = settings.retention[i];
    questions.push_back(
        {record.name, settings.families[i], retention, any_ttl && !retention.has_ttl()});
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

// An answer that is in force has decided how later expiries were stored.
Result<> CheckKept(const std::vector<ExpiryQuestion>& stored,
                   const std::vector<ExpiryQuestion>& again) {
  const auto kept = [](const ExpiryQuestion& before, const ExpiryQuestion& now) {
    return Unanswered(before) || before.retention == now.retention;
  };
  const auto other = std::ranges::mismatch(stored, again, kept).in1;
  if (other == stored.end()) return {};
  return Fail(ErrorKind::kInvalid,
              "an earlier run said that the old expiries of {}/{} are the {}'s, and that can no "
              "longer be changed. Leave out --old-expiries",
              other->database, other->family,
              other->retention.old_expiries == ExpiryOwner::kFamily ? "family" : "tenant");
}

}  // namespace

// In a family that had no TTL under 0.2, `family` would have writes clear the tenant's expiries.
void ExpiryQuestion::AnswerWithOthers(ExpiryOwner owner) {
  if (settled) return;
  if (!bystander || owner != ExpiryOwner::kFamily) retention.old_expiries = owner;
}

Result<> CheckAnswered(std::vector<ExpiryQuestion>& questions) {
  std::vector<std::string> names;
  bool any_bystander = false;
  for (const ExpiryQuestion& question : questions) {
    if (!Unanswered(question)) continue;
    any_bystander |= question.bystander;
    names.push_back(fmt::format("{}/{}{}", question.database, question.family,
                                question.retention.has_ttl() ? "" : " (none now)"));
  }
  if (names.empty()) return {};
  const std::string example = names.front().substr(0, names.front().find(' '));
  if (const std::size_t all = names.size(); all > kFamiliesNamed) {
    names.resize(kFamiliesNamed);
    names.push_back(fmt::format("and {} more", all - kFamiliesNamed));
  }
  return Fail(
      ErrorKind::kInvalid,
      "these families may have had a TTL, and expiries from version 0.2, which "
      "did not store whose they are: {}. A write renews an expiry that is the family's, and not "
      "one that the tenant gave. Say which they are with --old-expiries family or "
      "--old-expiries tenant, or for one family with --old-expiries {}=family. If the data "
      "was never in version 0.2, the answer is tenant{}",
      fmt::join(names, ", "), example,
      any_bystander ? ". Some may have had no TTL under 0.2, and then the answer is tenant. So for "
                      "those, `family` counts only if it names the family"
                    : "");
}

Task<Result<std::vector<ExpiryAnswers>>> AskAboutDatabases(Cluster& cluster, Format format,
                                                           AskAboutExpiries ask) {
  NEAP_CO_LET(const Provenance provenance,
              co_await cluster.Persevere([&] { return ReadProvenance(cluster.catalog()); }));
  std::map<std::string, ExpiryAnswers> by_name;
  for (const auto& [id, record] : provenance.records) {
    if (record.dropped || QuestionsAbout(record).empty()) continue;
    const bool answered = !std::ranges::all_of(QuestionsAbout(record), Unanswered);
    if (format < Format::kV3 || answered || provenance.MayBeOld(record))
      by_name[record.name].id = id;
  }
  std::vector<ExpiryQuestion> questions;
  for (const auto& [name, answers] : by_name) {
    std::ranges::move(QuestionsAbout(provenance.records.at(answers.id)),
                      std::back_inserter(questions));
  }
  // Version 0.4 asked about each family that had a TTL then, and a migration about none that the
  // catalog had lost. The rest may have got their first since.
  const bool in_force = format >= Format::kV4;
  if (in_force && std::ranges::any_of(questions, Unanswered)) {
    for (ExpiryQuestion& question : questions)
      (Unanswered(question) ? question.bystander : question.settled) = true;
  }
  const std::vector<ExpiryQuestion> stored = questions;
  NEAP_CO_TRY(AskAll(ask, questions));
  if (in_force) NEAP_CO_TRY(CheckKept(stored, questions));
  for (std::size_t i = 0; i < questions.size(); ++i) {
    if (!in_force || Unanswered(stored[i]))
      by_name.at(questions[i].database).families.push_back(questions[i]);
  }
  std::erase_if(by_name, [](const auto& answers) { return answers.second.families.empty(); });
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
  const auto has_answer = [&](const ExpiryQuestion& question) {
    return original &&
           original->settings.RetentionOf(question.family).old_expiries != ExpiryOwner::kUnsaid;
  };
  if (format >= Format::kV4) std::erase_if(questions, std::not_fn(Unanswered));
  // No cluster reaches format 6 with a question open. One of format 4 or 5 may have had some, and
  // only the original's own catalog can tell that it had none.
  bool may_be_old = format < Format::kV6;
  if (may_be_old && format >= Format::kV3 && original && !questions.empty()) {
    NEAP_CO_LET(const Provenance provenance,
                co_await cluster.Persevere([&] { return ReadProvenance(cluster.catalog()); }));
    may_be_old = provenance.MayBeOld(*original);
  }
  std::erase_if(questions, [&](const ExpiryQuestion& question) {
    return !may_be_old && (format < Format::kV4 || !has_answer(question));
  });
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
  co_return CheckKept(stored, again);
}

}  // namespace neap::admin
