// insight/suspects.h: one finding for all that failed the same check.
#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "insight/finding.h"

namespace neap::insight {

// The finding tells of the worst, and names each once.
class Suspects {
 public:
  void Add(std::string name, double badness, Severity severity, std::string what) {
    all_.push_back({std::move(name), badness, severity, std::move(what)});
  }

  void Report(std::vector<Finding>& findings, std::string topic, std::string remedy) {
    if (all_.empty()) return;
    std::ranges::sort(all_, [](const Suspect& a, const Suspect& b) {
      return std::tie(b.severity, b.badness, a.name) < std::tie(a.severity, a.badness, b.name);
    });
    Finding finding{all_.front().severity, std::move(topic), all_.front().what, std::move(remedy)};
    std::set<std::string_view> named;
    for (const Suspect& suspect : all_) {
      if (named.insert(suspect.name).second) finding.names.push_back(suspect.name);
    }
    findings.push_back(std::move(finding));
  }

 private:
  struct Suspect {
    std::string name;
    double badness;
    Severity severity;
    std::string what;
  };

  std::vector<Suspect> all_;
};

}  // namespace neap::insight
