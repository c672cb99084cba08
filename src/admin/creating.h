// admin/creating.h: new databases, empty or copied from another.
//
// A copy is a record with an `origin`; its first primary fetches the data itself. The command that
// sees it serve clears the origin. So running one again finishes an unfinished copy. A repeat says
// that the copy existed if it had been finished, or if its data may differ from its source's. It
// then sets no password. Giving a copy a password finishes it, so that no repeat undoes that.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "admin/cluster.h"
#include "admin/settings.h"

namespace neap::admin {

struct CreateRequest {
  std::vector<std::string> names;
  std::vector<std::string> families = {"default"};
  // A database whose families, settings and data they start with. Their phases are their own.
  std::optional<std::string> from;
  std::optional<std::string> password;  // Otherwise each gets a generated one.
  SettingsChange settings;
  bool if_not_exists = false;
  std::optional<std::uint32_t> partitions;  // It then takes one name, and no template.
  // These two need `partitions`. See catalog::Partitioning.
  bool automatic = false;
  std::optional<std::uint64_t> partition_bytes;
};

// Fails if no cluster could grant it.
[[nodiscard]] Result<> CheckRequest(const CreateRequest& request);

struct Created {
  catalog::Database record;
  std::string generated_password;
  bool existed = false;
  bool resumed = false;  // An earlier run began it.
  // It `existed` only in that another command gave it a password before this one had ended.
  bool overtaken = false;
};

// Returns when they all serve. It adds each to `created` as soon as the catalog has it, so that
// after a failure no generated password is lost. A bad or taken name changes nothing.
Task<Result<>> CreateDatabases(Cluster& cluster, CreateRequest request,
                               std::vector<Created>& created);

// The copy has the source's phases, settings and passwords.
Task<Result<Created>> CloneDatabase(Cluster& cluster, std::string source, std::string copy);

// Places the draft and adds it to the catalog, or returns the copy of `source` that has its name.
// `source` is any number that tells this source from all others.
Task<Result<Created>> BeginCopy(Cluster& cluster, catalog::Database draft, std::uint64_t source);
// Waits for it to serve. One that an earlier run began `existed`, unless it has all that an
// operator can choose of `settings`, and the very files that `original` gives, if that is not null.
// Only then does it get the passwords, which are asked for after the wait. It fails if its primary
// does not hear of those, and `existed` too if another command has finished it with others.
using FilesOf = std::function<Task<Result<std::vector<FileInfo>>>()>;
using Passwords = std::vector<catalog::PasswordHash>;
using PasswordsOf = std::function<Task<Result<Passwords>>()>;
Task<Result<>> FinishCopy(Cluster& cluster, Created& copy, FilesOf original,
                          const engine::Settings& settings, PasswordsOf today);
[[nodiscard]] PasswordsOf Always(Passwords passwords);
// For a clone of that database. If it has been dropped since, this is its last password.
Task<Result<Passwords>> PasswordsToday(Cluster& cluster, catalog::Database original);
// Marks it as finished, if it is a copy. kUnavailable until it has its data.
[[nodiscard]] Result<> EndCopying(catalog::Database& record);

}  // namespace neap::admin
