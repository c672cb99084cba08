#include "tenancy/traffic.h"

namespace neap::tenancy {
namespace {

Histogram Difference(Histogram later, const Histogram& earlier) {
  std::ranges::transform(later.counts, earlier.counts, later.counts.begin(), std::minus());
  later.sum -= earlier.sum;
  return later;
}

}  // namespace

void Traffic::Add(const Traffic& more) {
  requests += more.requests;
  received_bytes += more.received_bytes;
  sent_bytes += more.sent_bytes;
  refusals += more.refusals;
  work_ns += more.work_ns;
  read_times.Add(more.read_times);
  write_times.Add(more.write_times);
}

Traffic Traffic::Since(const Traffic& earlier) const {
  return {requests - earlier.requests,
          received_bytes - earlier.received_bytes,
          sent_bytes - earlier.sent_bytes,
          refusals - earlier.refusals,
          work_ns - earlier.work_ns,
          Difference(read_times, earlier.read_times),
          Difference(write_times, earlier.write_times)};
}

void BilledUsage::Add(const BilledUsage& more) {
  requests += more.requests;
  received_bytes += more.received_bytes;
  sent_bytes += more.sent_bytes;
  stored_byte_hours += more.stored_byte_hours;
  pool_bytes += more.pool_bytes;
}

}  // namespace neap::tenancy
