// cli/serve/metrics.h: one answer to /metrics. Nodes keep plain counters, which are read when
// scraped.
#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <string>
#include <vector>

#include "base/histogram.h"

namespace neap::cli {

class Metrics {
 public:
  explicit Metrics(std::string prefix) : prefix_(std::move(prefix)) {}

  void Gauge(const std::string& name, const std::string& help, double value,
             const prometheus::Labels& labels = {}) {
    prometheus::BuildGauge().Name(prefix_ + name).Help(help).Register(registry_).Add(labels, value);
  }

  void Count(const std::string& name, const std::string& help, double value,
             const prometheus::Labels& labels = {}) {
    auto family = prometheus::BuildCounter().Name(prefix_ + name + "_total").Help(help);
    family.Register(registry_).Add(labels).Increment(value);
  }

  void Times(const std::string& name, const std::string& help, const Histogram& times,
             const prometheus::Labels& labels = {}) {
    std::vector<double> bounds(Histogram::kBounds.size());
    std::ranges::transform(Histogram::kBounds, bounds.begin(), ToSeconds);
    auto family = prometheus::BuildHistogram().Name(prefix_ + name + "_seconds").Help(help);
    family.Register(registry_)
        .Add(labels, bounds)
        .ObserveMultiple({times.counts.begin(), times.counts.end()}, ToSeconds(times.sum));
  }

  [[nodiscard]] std::string Text() const {
    return prometheus::TextSerializer().Serialize(registry_.Collect());
  }

 private:
  std::string prefix_;
  prometheus::Registry registry_;
};

}  // namespace neap::cli
