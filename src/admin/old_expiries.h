// admin/old_expiries.h: has the operator say whose the expiries from before format 3 are.
//
// A write renews an expiry that came from its family's TTL, and leaves alone one that the tenant
// gave. Format 2 stored both alike, and they stay so through rewrites, clones and backups.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "admin/cluster.h"

namespace neap::admin {

// A family that may have had a TTL, and such expiries.
struct ExpiryQuestion {
  // For an answer that is given for many families at once. kFamily leaves a bystander as it is.
  void AnswerWithOthers(table::ExpiryOwner owner);

  std::string database;
  std::string family;
  engine::Retention retention;  // The answer goes in `old_expiries`. An earlier run's may be there.
  // Another family's TTL, or a later one, explains why it seems to have had one under 0.2.
  bool bystander = false;
  bool settled = false;  // Its answer is in force, and one for many is meant for the others.
};

// Answers them all, or fails. It is not called with none.
using AskAboutExpiries = std::function<Result<>(std::vector<ExpiryQuestion>&)>;

// The refusal for those that have no answer, which names the flag. It succeeds if there are none.
Result<> CheckAnswered(std::vector<ExpiryQuestion>& questions);

struct ExpiryAnswers {
  DbId id{};
  std::vector<ExpiryQuestion> families;
};

// Asks about every database that may have some, in a cluster that is at `format`. It changes
// nothing.
Task<Result<std::vector<ExpiryAnswers>>> AskAboutDatabases(Cluster& cluster, Format format,
                                                           AskAboutExpiries ask);
// Returns the records. No earlier release can read them.
Task<Result<std::vector<catalog::Database>>> StoreAnswers(Cluster& cluster,
                                                          std::vector<ExpiryAnswers> answers);

// Asks about a backup of that format, if it may have some, and puts the answers in `draft`.
// `original` is the record of the database that was backed up, if this cluster has it.
Task<Result<>> AskAboutBackup(Cluster& cluster, Format format,
                              std::optional<catalog::Database> original, catalog::Database& draft,
                              AskAboutExpiries ask);
// Gives a restore that an earlier run began those of `draft`'s answers that it has none for.
Task<Result<>> PassOnAnswers(Cluster& cluster, const catalog::Database& draft,
                             const catalog::Database& begun);

// For an upgrade that is repeated once its answers are in force. Fails if it now gives others.
Task<Result<>> CheckSameAnswers(Cluster& cluster, AskAboutExpiries ask);

}  // namespace neap::admin
