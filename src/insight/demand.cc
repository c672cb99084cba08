#include "insight/demand.h"

#include <algorithm>
#include <utility>

#include "insight/schedule.h"

namespace neap::insight {
namespace {

using host::Review;
using schedule::kBinsPerInterval;

// So that one look's bins line up with the next one's.
Instant RoundDown(Instant time, Duration unit) { return time - time.time_since_epoch() % unit; }

void AddBins(std::vector<double>& sum, const std::vector<double>& part) {
  for (std::size_t i = 0; i < std::min(sum.size(), part.size()); ++i) sum[i] += part[i];
}

// Returns the hosts that gave nothing. It doesn't wait again for one that the survey missed.
template <class Message>
Task<std::vector<NodeName>> Gather(admin::Cluster& cluster, const admin::Survey& survey,
                                   Message message,
                                   std::function<void(const typename Message::Reply&)> add) {
  std::vector<NodeName> asked;
  std::vector<NodeName> missing;
  for (const admin::HostView& host : survey.hosts) {
    (host.report ? asked : missing).push_back(host.node.name);
  }
  const auto replies = co_await cluster.CallAll(asked, message, admin::kBulkCall);
  for (std::size_t i = 0; i < asked.size(); ++i) {
    if (replies[i]) {
      add(*replies[i]);
    } else {
      missing.push_back(asked[i]);
    }
  }
  co_return missing;
}

}  // namespace

Duration Forecast::LongestWait(double capacity) const {
  double queued = 0;
  double most = 0;
  Instant start = window.start;
  for (const double bytes : outlook.demand) {
    const Instant from = std::exchange(start, start + bin());
    const double open_s =
        clock ? ToSeconds(clock->Read(start) - clock->Read(from)) / clock->full_speed()
              : ToSeconds(bin());
    queued = std::max(0.0, queued + bytes - (capacity * open_s));
    most = std::max(most, queued);
  }
  return Scale(1s, most / capacity);
}

Task<Slices> ListSlices(admin::Cluster& cluster, const admin::Survey& survey) {
  Slices slices;
  slices.missing_hosts = co_await Gather(
      cluster, survey, host::ListSlices{}, [&](const std::vector<host::ListedFamily>& part) {
        slices.families.insert(slices.families.end(), part.begin(), part.end());
      });
  co_return slices;
}

Task<Forecast> LookAhead(admin::Cluster& cluster, const admin::Survey& survey, Duration interval) {
  const std::vector<double> bins(kBinsPerInterval);
  Forecast forecast{.window = {RoundDown(survey.taken, interval / kBinsPerInterval), interval,
                               survey.settings.worker_bytes_per_s},
                    .outlook = {bins, bins, bins},
                    .clock = ClockOf(survey.settings)};
  forecast.missing_hosts = co_await Gather(cluster, survey, host::Forecast{forecast.window},
                                           [&](const host::Outlook& part) {
                                             AddBins(forecast.outlook.demand, part.demand);
                                             AddBins(forecast.outlook.triggers, part.triggers);
                                             AddBins(forecast.outlook.phases, part.phases);
                                           });
  co_return forecast;
}

Task<Past> LookBack(admin::Cluster& cluster, const admin::Survey& survey, Duration interval) {
  const Instant start =
      RoundDown(survey.taken, interval / Review::kSteps) - Scale(interval, Review::kIntervals - 1);
  Past past{.window = {start, interval, survey.settings.worker_bytes_per_s}};
  Review& sum = past.review;
  sum.demand.resize(((survey.taken - start) / (interval / kBinsPerInterval)) + 1);
  sum.steps.resize(((Review::kIntervals - 1) * Review::kSteps) + 1);
  sum.overdue.resize(sum.steps.size());
  past.missing_hosts =
      co_await Gather(cluster, survey, host::ReviewRewrites{past.window}, [&](const Review& part) {
        AddBins(sum.demand, part.demand);
        for (std::size_t i = 0; i < std::min(sum.steps.size(), part.steps.size()); ++i) {
          sum.steps[i].Add(part.steps[i]);
          if (i < part.overdue.size()) sum.overdue[i] = std::max(sum.overdue[i], part.overdue[i]);
        }
      });
  co_return past;
}

}  // namespace neap::insight
