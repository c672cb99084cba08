// cli/operate/scenario.h: the live fleet, as a scenario for `neap simulate`.
#pragma once

#include <string>

#include "admin/survey.h"
#include "base/result.h"

namespace neap::cli {

// `room` is the pool's speed for periodic rewrites, in bytes a second, or zero if that is unknown.
// If the file is a scenario already, its events and its length are kept. Returns what to tell the
// operator.
Task<Result<std::string>> WriteScenario(admin::Cluster& cluster, const admin::Survey& survey,
                                        double room, std::string path);

}  // namespace neap::cli
