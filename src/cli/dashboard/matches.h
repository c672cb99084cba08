// cli/dashboard/matches.h: the dashboard's list of databases. One with partitions has one row.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "admin/whole_view.h"
#include "cli/operate/operating.h"

namespace neap::cli::dashboard {

// An empty field lets all pass.
struct Filter {
  std::string name;  // Any part of it.
  std::string host;
  std::string state;
};

struct Match {
  admin::WholeView whole;
  std::string_view state;  // The worst that any partition is in.
};

// An exact match comes first, then those in trouble, then the largest.
[[nodiscard]] std::vector<Match> Search(std::span<const admin::DatabaseView> views,
                                        const Filter& filter);

[[nodiscard]] std::string_view WorstState(const admin::WholeView& whole);
[[nodiscard]] Json RowJson(const Match& match);

}  // namespace neap::cli::dashboard
