// model/chart.h: simulated runs, drawn as SVG.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "model/simulation.h"

namespace neap::model {

// One plot. Its values divide the scenario's length equally, and are drawn as steps.
struct Panel {
  std::string title;
  std::vector<double> values;
  double top = 0;  // Higher values are cut off, and the highest is written beside them.
  std::string_view unit;
  std::string_view colour;
  double mark = 0;  // A dashed line, if positive.
  std::string mark_label;
};

// Demand as a multiple of the ideal load, beside the pool's speed.
[[nodiscard]] Panel DemandPanel(const Scenario& scenario, const Outcome& outcome);
[[nodiscard]] Panel WastePanel(const Outcome& outcome);
[[nodiscard]] Panel LatenessPanel(const Outcome& outcome);

// The panels one above the other, with the scenario's outages shaded.
[[nodiscard]] std::string DrawChart(std::string_view title, const Scenario& scenario,
                                    const std::vector<Panel>& panels);

}  // namespace neap::model
