#include "model/chart.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <iterator>

namespace neap::model {
namespace {

constexpr double kWidth = 900;
constexpr double kLeft = 56;
constexpr double kRight = kWidth - 20;
constexpr double kHeading = 40;
constexpr double kPanelHeading = 26;
constexpr double kPlotHeight = 110;
constexpr double kPanelHeight = kPanelHeading + kPlotHeight + 12;
constexpr double kFooter = 36;

// The least of 1, 2, 5, 10, 20... that is at least `value`.
double RoundUp(double value) {
  const double decade = std::pow(10, std::floor(std::log10(value)));
  for (const double digit : {1, 2, 5}) {
    if (digit * decade >= value) return digit * decade;
  }
  return 10 * decade;
}

std::vector<double> Scaled(std::vector<double> values, double factor) {
  for (double& value : values) value *= factor;
  return values;
}

class Canvas {
 public:
  Canvas(const Scenario& scenario, double height) : scenario_(scenario) {
    Add(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {0} {1}" width="{0}" height="{1}" )"
        R"(font-family="Helvetica, Arial, sans-serif" font-size="12">)",
        kWidth, height);
    Add(R"(<rect width="{}" height="{}" fill="#fff"/>)", kWidth, height);
  }

  std::string Finish() && { return std::move(svg_) + "</svg>\n"; }

  void Text(double x, double y, std::string_view text, std::string_view style) {
    std::string escaped;
    for (const char c : text) {
      escaped += c == '<' || c == '&' ? fmt::format("&#{};", int{c}) : std::string(1, c);
    }
    Add(R"(<text x="{:.1f}" y="{:.1f}" fill="#333" {}>{}</text>)", x, y, style, escaped);
  }

  void DrawPanel(const Panel& panel, double top) {
    const auto y = [&](double value) {
      return top + kPlotHeight * (1 - std::min(value / panel.top, 1.0));
    };
    Text(kLeft, top - 8, panel.title, R"(font-size="13" font-weight="bold")");
    ShadeOutages(top);
    for (const double level : {0.0, panel.top / 2, panel.top}) {
      Line(y(level), R"(stroke="#ddd")");
      Text(kLeft - 6, y(level) + 4, fmt::format("{:g}{}", level, panel.unit), kFlushRight);
    }

    const double step = (kRight - kLeft) / static_cast<double>(panel.values.size());
    std::string path = fmt::format("M{} {:.1f}", kLeft, y(0));
    for (std::size_t i = 0; i < panel.values.size(); ++i) {
      path += fmt::format("V{:.1f}H{:.1f}", y(panel.values[i]), kLeft + step * (i + 1.0));
    }
    Add(R"(<path d="{0}V{1:.1f}" fill="{2}" fill-opacity="0.3" stroke="{2}"/>)", path, y(0),
        panel.colour);

    if (panel.mark > 0 && panel.mark <= panel.top) {
      Line(y(panel.mark), R"(stroke="#333" stroke-dasharray="5 4")");
      Text(kRight - 2, y(panel.mark) - 4, panel.mark_label, kFlushRight);
    }
    if (const double highest = std::ranges::max(panel.values); highest > panel.top) {
      Text(kRight, top - 8, fmt::format("cut off: reaches {:.3g}{}", highest, panel.unit),
           kFlushRight);
    }
  }

  void DrawTimeAxis(double top) {
    const auto step =
        static_cast<std::uint32_t>(RoundUp(std::max(scenario_.intervals / 20.0, 1.0)));
    for (std::uint32_t time = 0; time <= scenario_.intervals; time += step) {
      Text(X(time), top + 4, std::to_string(time), kCentred);
    }
    Text(X(scenario_.intervals / 2.0), top + 24,
         "intervals (shaded: the power or part of the pool is out)", kCentred);
  }

 private:
  static constexpr std::string_view kFlushRight = R"(text-anchor="end")";
  static constexpr std::string_view kCentred = R"(text-anchor="middle")";

  template <class... Args>
  void Add(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(svg_), format, std::forward<Args>(args)...);
    svg_ += '\n';
  }

  [[nodiscard]] double X(double time) const {
    return kLeft + (kRight - kLeft) * std::min(time / scenario_.intervals, 1.0);
  }

  void Line(double y, std::string_view style) {
    Add(R"(<path d="M{} {:.1f}H{}" {}/>)", kLeft, y, kRight, style);
  }

  void ShadeOutages(double top) {
    for (const auto& [at, event] : scenario_.events) {
      double lasts = 0;
      if (const auto* loss = std::get_if<PowerLoss>(&event)) lasts = loss->down;
      if (const auto* pool = std::get_if<PoolCapacity>(&event)) {
        lasts = pool->factor < 1 ? pool->lasts : 0;
      }
      if (lasts == 0) continue;
      Add(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}" fill="#eee"/>)", X(at), top,
          X(at + lasts) - X(at), kPlotHeight);
    }
  }

  const Scenario& scenario_;
  std::string svg_;
};

}  // namespace

Panel DemandPanel(const Scenario& scenario, const Outcome& outcome) {
  return {.title = "Demand, as a multiple of the ideal load",
          .values = Scaled(outcome.demand, schedule::kBinsPerInterval / scenario.IdealBytes()),
          .top = 2 * std::ceil(std::clamp(scenario.headroom, 2.0, 5.0)),
          .unit = "x",
          .colour = "#1f6fb2",
          .mark = scenario.headroom,
          .mark_label = "the pool"};
}

Panel WastePanel(const Outcome& outcome) {
  return {.title = "Waste",
          .values = Scaled(outcome.waste, 100),
          .top = 2 * RoundUp(std::max(std::ranges::max(outcome.waste) * 50, 2.0)),
          .unit = "%",
          .colour = "#c77700"};
}

Panel LatenessPanel(const Outcome& outcome) {
  return {.title = "Worst lateness, in intervals",
          .values = outcome.lateness,
          .top = 2 * RoundUp(std::max(std::ranges::max(outcome.lateness) / 2, 0.05)),
          .colour = "#b02a37"};
}

std::string DrawChart(std::string_view title, const Scenario& scenario,
                      const std::vector<Panel>& panels) {
  Canvas canvas(scenario, kHeading + kPanelHeight * static_cast<double>(panels.size()) + kFooter);
  canvas.Text(kLeft, 26, title, R"(font-size="16" font-weight="bold")");
  double top = kHeading;
  for (const Panel& panel : panels) {
    canvas.DrawPanel(panel, top + kPanelHeading);
    top += kPanelHeight;
  }
  canvas.DrawTimeAxis(top);
  return std::move(canvas).Finish();
}

}  // namespace neap::model
