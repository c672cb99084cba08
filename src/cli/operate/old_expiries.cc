#include "cli/operate/old_expiries.h"

#include <unistd.h>

#include <iostream>
#include <set>

namespace neap::cli {
namespace {

using admin::ExpiryQuestion;
using table::ExpiryOwner;

constexpr const char* kFlag = "--old-expiries";

ExpiryOwner OwnerNamed(std::string_view word) {
  if (word == "family") return ExpiryOwner::kFamily;
  return word == "tenant" ? ExpiryOwner::kTenant : ExpiryOwner::kUnsaid;
}

void Store(const std::string& item, OldExpiriesFlag& given) {
  const std::size_t equals = item.find('=');
  const bool named = equals != std::string::npos;
  const ExpiryOwner owner = OwnerNamed(named ? item.substr(equals + 1) : item);
  if (owner == ExpiryOwner::kUnsaid || equals == 0) {
    throw CLI::ValidationError(
        kFlag, fmt::format("'{}' is not family or tenant, alone or after DB= or DB/FAMILY=", item));
  }
  if (given.try_emplace(named ? item.substr(0, equals) : "", owner).first->second != owner) {
    throw CLI::ValidationError(kFlag, fmt::format("'{}' contradicts an earlier answer", item));
  }
}

// A name that is mistyped must not leave its family with the answer for all the rest.
Result<> ApplyFlag(const OldExpiriesFlag& given, std::vector<ExpiryQuestion>& questions) {
  std::set<std::string> known;
  for (ExpiryQuestion& question : questions) {
    const std::string own = fmt::format("{}/{}", question.database, question.family);
    known.insert({std::string(), question.database, own});
    for (const std::string& scope : {std::string(), question.database}) {
      if (given.contains(scope)) question.AnswerWithOthers(given.at(scope));
    }
    if (given.contains(own)) question.retention.old_expiries = given.at(own);
  }
  for (const auto& [scope, owner] : given) {
    if (known.contains(scope)) continue;
    return Fail(ErrorKind::kInvalid,
                "{} names '{}', which is no database or DB/FAMILY that may have old expiries",
                kFlag, scope);
  }
  return {};
}

std::string DescribeTtl(const engine::Retention& retention) {
  if (!retention.has_ttl()) return "no TTL now, but may have had one";
  return retention.default_ttl > 0s ? "a default TTL of " + FormatDuration(retention.default_ttl)
                                    : "a longest TTL of " + FormatDuration(retention.max_ttl);
}

Result<> Prompt(std::vector<ExpiryQuestion>& questions) {
  bool explained = false;
  ExpiryOwner for_the_rest = ExpiryOwner::kUnsaid;
  for (ExpiryQuestion& question : questions) {
    auto& [database, family, retention, bystander, settled] = question;
    if (retention.old_expiries == ExpiryOwner::kUnsaid) question.AnswerWithOthers(for_the_rest);
    if (retention.old_expiries != ExpiryOwner::kUnsaid) continue;
    if (!std::exchange(explained, true)) {
      fmt::print(stderr,
                 "Version 0.2 did not store whose an expiry is. For the expiries in each family "
                 "that don't say, answer:\n"
                 "  family  they came from the family's TTL, so a write renews them, as for a "
                 "queue\n"
                 "  tenant  the tenant gave them, so they run out on time, as for a rate limit\n"
                 "`all family` or `all tenant` answers for the rest too.\n");
    }
    fmt::print(stderr, "{}/{} has {}. Whose are its old expiries? ", database, family,
               DescribeTtl(retention));
    std::string answer;
    std::getline(std::cin, answer);
    constexpr std::string_view kAll = "all ";
    const bool all = answer.starts_with(kAll);
    retention.old_expiries = OwnerNamed(all ? answer.substr(kAll.size()) : answer);
    if (retention.old_expiries == ExpiryOwner::kUnsaid)
      return Fail(ErrorKind::kInvalid, "that is not family or tenant, so nothing was changed");
    if (all) for_the_rest = retention.old_expiries;
  }
  return {};
}

}  // namespace

void AddOldExpiriesFlag(CLI::App& command, OldExpiriesFlag& given) {
  const auto store = [&given](const std::vector<std::string>& items) {
    for (const std::string& item : items) Store(item, given);
  };
  command
      .add_option_function<std::vector<std::string>>(
          kFlag, store, "Whose the expiries from version 0.2 are, in families that have had a TTL")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("[DB[/FAMILY]=]family|tenant");
}

admin::AskAboutExpiries AnswerWith(OldExpiriesFlag given) {
  return [given = std::move(given)](std::vector<ExpiryQuestion>& questions) -> Result<> {
    NEAP_TRY(ApplyFlag(given, questions));
    return isatty(STDIN_FILENO) != 0 ? Prompt(questions) : admin::CheckAnswered(questions);
  };
}

}  // namespace neap::cli
