// insight/archive.h: whether the archive keeps up, and erases on time.
#pragma once

#include <optional>
#include <vector>

#include "admin/survey.h"
#include "insight/finding.h"

namespace neap::insight {

// What the copy from a rewind was made to replace. Null unless it is one, and the catalog has that.
[[nodiscard]] const catalog::Database* OriginalOf(const admin::Survey& survey,
                                                  const catalog::Database& copy);

// Over the hosts that answered.
[[nodiscard]] archive::Lag ArchiveLag(const admin::Survey& survey);

// The databases that are archived, and that this leaves out, since no primary serves them.
[[nodiscard]] std::size_t CountUnreported(const admin::Survey& survey);

// Of credentials that will expire.
[[nodiscard]] std::optional<Finding> CheckCredentials(const catalog::Archive& archive);

[[nodiscard]] std::vector<Finding> CheckArchive(const admin::Survey& survey);

}  // namespace neap::insight
