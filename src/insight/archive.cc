#include "insight/archive.h"

#include <algorithm>
#include <set>

#include "archive/window.h"
#include "catalog/partitions.h"

namespace neap::insight {
namespace {

bool IsComplete(const admin::Survey& survey, const catalog::Database& first) {
  const auto is_live_part = [&](const admin::DatabaseView& view) {
    return WholeId(view.record) == first.id && view.in_catalog && !view.record.dropped;
  };
  return !first.partitioning ||
         std::cmp_greater_equal(std::ranges::count_if(survey.databases, is_live_part),
                                first.partitioning->slots.size());
}

// It may be dropped only while all of the original is there.
std::string RemedyForCopy(const admin::Survey& survey, const catalog::Database& copy) {
  const catalog::Database* const original = OriginalOf(survey, copy);
  if (original == nullptr) {
    return fmt::format(
        "Keep it: the catalog lacks its original, so it may be the only copy. Run `neap catalog "
        "rebuild` with every host up. If it stays, `neap db clone {} NAME` serves it again.",
        copy.name);
  }
  if (original->archiving.replaced_by == copy.id) {
    return fmt::format(
        "Keep it: it is now '{0}'. If this lasts, run that `neap db rewind {0}` again.",
        original->name);
  }
  if (!original->dropped && !IsComplete(survey, *original)) {
    return fmt::format(
        "Keep it: '{}' lacks a partition, so this may be the only whole copy. `neap db clone {} "
        "NAME` serves it again.",
        original->name, copy.name);
  }
  return fmt::format("If none is running, run it again, or `neap db drop {}`.", copy.name);
}

}  // namespace

const catalog::Database* OriginalOf(const admin::Survey& survey, const catalog::Database& copy) {
  const std::optional<DbId> id = copy.archiving.replaces;
  if (!id) return nullptr;
  for (const admin::DatabaseView& view : survey.databases) {
    if (view.record.id == id && view.in_catalog) return &view.record;
  }
  const auto erased = std::ranges::find(survey.erased, id, &catalog::Database::id);
  return erased == survey.erased.end() ? nullptr : &*erased;
}

archive::Lag ArchiveLag(const admin::Survey& survey) {
  archive::Lag all;
  for (const admin::HostView& host : survey.hosts) {
    if (!host.report) continue;
    const archive::Lag& lag = host.report->archive;
    all.behind += lag.behind;
    all.late += lag.late;
    all.oldest_change = std::max(all.oldest_change, lag.oldest_change);
    if (all.trouble.empty() && !lag.trouble.empty())
      all.trouble = fmt::format("{}: {}", host.node.name, lag.trouble);
  }
  return all;
}

std::size_t CountUnreported(const admin::Survey& survey) {
  if (!survey.settings.archive) return 0;
  std::set<DbId> unreported;
  for (const admin::DatabaseView& view : survey.databases) {
    if (!view.serving() && archive::WhyLeftOut(*survey.settings.archive, view.record).empty())
      unreported.insert(WholeId(view.record));
  }
  return unreported.size();
}

std::optional<Finding> CheckCredentials(const catalog::Archive& archive) {
  if (archive.store.session_token.empty()) return std::nullopt;
  return Finding{Severity::kWarning, "archive",
                 "The archive's credentials are temporary. Once they expire, nothing is archived "
                 "or erased there.",
                 "Run `neap archive set --to` with lasting ones, or with fresh ones before that."};
}

std::vector<Finding> CheckArchive(const admin::Survey& survey) {
  const archive::Lag lag = ArchiveLag(survey);
  const std::string why = lag.trouble.empty() ? "" : ": " + lag.trouble;
  std::vector<Finding> findings;
  if (lag.behind > 0) {
    findings.push_back({Severity::kProblem, "archive",
                        fmt::format("The archive is up to {} behind, for {} of the databases{}.",
                                    FormatDuration(lag.oldest_change), lag.behind, why),
                        "Run `neap archive show`."});
  }
  if (lag.late > 0) {
    findings.push_back(
        {Severity::kProblem, "archive",
         fmt::format("The archive is late in erasing, for {} of the databases{}.", lag.late, why),
         "Run `neap purges --late`."});
  }
  if (findings.empty() && !why.empty()) {
    findings.push_back({Severity::kWarning, "archive",
                        fmt::format("The archive is in trouble{}.", why),
                        "Run `neap archive show`."});
  }
  if (survey.settings.archive) {
    if (auto expiring = CheckCredentials(*survey.settings.archive))
      findings.push_back(*std::move(expiring));
  }
  for (const admin::DatabaseView& view : survey.databases) {
    const catalog::Database& copy = view.record;
    if (copy.dropped || !copy.archiving.replaces || PartitionNumber(copy) > 0) continue;
    findings.push_back({Severity::kWarning, "archive",
                        fmt::format("{} is the copy of a rewind that has not finished.", copy.name),
                        RemedyForCopy(survey, copy)});
  }
  return findings;
}

}  // namespace neap::insight
