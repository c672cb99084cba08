// admin/creating_partitions.h: a new database that has partitions.
//
// Its first partition takes the name, and the others follow one by one. It has no password until
// they all serve, so nobody can have used one whose creation was cut off.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "admin/admitter.h"
#include "admin/creating.h"
#include "admin/partitions.h"

namespace neap::admin {

// As CreateDatabases, for one name. The draft has the name and the settings. It finishes what an
// earlier run with the same settings began.
Task<Result<>> CreatePartitioned(Cluster& cluster, const CreateRequest& request,
                                 catalog::Database draft, Password password,
                                 std::vector<Created>& created);

// Until they all serve, and have stored the latest edition. Fails if the database is incomplete.
Task<Result<>> AwaitPartitions(Cluster& cluster, catalog::Database first);

// What an Admitter must be loaded with.
[[nodiscard]] std::vector<std::string> NamesOfPartitions(const std::string& name,
                                                         std::size_t count);

// Adds the partitions that `first` lists and the catalog lacks. `adjust` may change each draft.
Task<Result<Partitions>> AdmitOtherPartitions(Cluster& cluster, Admitter& admitter,
                                              catalog::Database first,
                                              std::function<void(catalog::Database&)> adjust);

// Waits until they all serve, and gives them the passwords. As soon as it knows whose passwords
// those are, it fills in `outcome`, which `existed` if another command has finished first.
Task<Result<>> FinishPartitions(Cluster& cluster, Partitions partitions, PasswordsOf today,
                                std::optional<Created>& outcome);

}  // namespace neap::admin
