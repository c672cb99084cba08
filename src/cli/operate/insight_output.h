// cli/operate/insight_output.h: what the commands that look into the fleet share with the
// dashboard.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/operate/operating.h"
#include "insight/demand.h"
#include "insight/finding.h"
#include "insight/health.h"

namespace neap::cli {

// The headlines of `status`: pairs of a subject and a clause.
[[nodiscard]] std::vector<Table::Row> Headlines(const insight::Health& health);
[[nodiscard]] Json HealthJson(const insight::Health& health);

[[nodiscard]] Json ForecastJson(const insight::Forecast& forecast, const insight::Health& health);

[[nodiscard]] Json FindingsJson(const std::vector<insight::Finding>& findings);
[[nodiscard]] std::string FindingsText(const std::vector<insight::Finding>& findings);

// All that `status` and `why` say.
[[nodiscard]] Result<Outcome> StatusOf(const admin::Survey& survey);
[[nodiscard]] Outcome WhyOf(const std::string& name, std::span<const admin::DatabaseView> views,
                            const admin::Survey& survey);

// "a, b, c and 7 more"
[[nodiscard]] std::string SomeOf(const std::vector<std::string>& names);

template <class T>
[[nodiscard]] Json OrNull(const std::optional<T>& value) {
  return value ? Json(*value) : Json();
}

}  // namespace neap::cli
