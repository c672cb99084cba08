#include "admin/admitter.h"

#include "control/placement.h"

namespace neap::admin {

using catalog::Database;

Failure Taken(const std::string& name) {
  return Fail(ErrorKind::kInvalid, "there is already a database named '{}'", name);
}

Task<Result<>> Admitter::Load(const std::vector<std::string>& names) {
  map_.SetNodes(cluster_.directory().nodes());
  const std::vector<NodeName> hosts = cluster_.Names(catalog::Role::kHost);
  NEAP_CO_TRY(co_await ForEach(hosts.size(), kCallsAtOnce,
                               [&](std::size_t i) { return Consult(hosts[i]); }));
  NEAP_CO_TRY(co_await CheckCatalogNotLost());
  NEAP_CO_LET(reserved_,
              co_await cluster_.Persevere([&] { return cluster_.catalog().ReservedNames(); }));
  co_return co_await ForEach(names.size(), kCreationsAtOnce,
                             [&](std::size_t i) { return LookUp(names[i]); });
}

Task<Result<>> Admitter::Consult(NodeName host) {
  const Result<host::LoadReport> report = co_await cluster_.Call(host, host::DescribeLoad{});
  map_.SetUp(host, report.has_value());
  if (!report) co_return {};
  map_.SetLoad(host, report->load, report->nearly_full);
  if (report->sample) sample_ = report->sample;
  for (const auto& [id, name] : report->strays) strays_.emplace(name, id);
  co_return {};
}

Task<Result<bool>> Admitter::CatalogLacks(DbId id) {
  const Result<Database> record =
      co_await cluster_.Persevere([&] { return cluster_.catalog().Get(id); });
  if (!record && record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
  co_return !record;
}

// After a loss every name looks free, and a newcomer would take it from a tenant that has data.
Task<Result<>> Admitter::CheckCatalogNotLost() {
  if (!sample_) co_return {};
  NEAP_CO_LET(const bool lacks, co_await CatalogLacks(*sample_));
  if (!lacks) co_return {};
  NEAP_CO_LET(const bool rebuilt,
              co_await cluster_.Persevere([&] { return cluster_.catalog().WasRebuilt(); }));
  if (rebuilt) co_return {};
  co_return Fail(
      ErrorKind::kInvalid,
      "the hosts have databases that the catalog lacks. Run `neap catalog rebuild` first");
}

Task<Result<>> Admitter::LookUp(const std::string& name) {
  Result<Database> record = co_await cluster_.Find(name);
  if (record) {
    existing_[name] = std::move(*record);
    co_return {};
  }
  if (record.error().kind != ErrorKind::kNotFound) co_return Failure(record.error());
  for (auto [stray, end] = strays_.equal_range(name); stray != end; ++stray) {
    NEAP_CO_LET(const bool lost, co_await CatalogLacks(stray->second));
    if (lost) reserved_.insert(name);
  }
  co_return {};
}

const Database* Admitter::Existing(const std::string& name) const {
  const auto found = existing_.find(name);
  return found == existing_.end() ? nullptr : &found->second;
}

Task<Result<Database>> Admitter::Admit(Database draft) {
  if (reserved_.contains(draft.name) || reserved_.contains(catalog::kEveryName)) {
    co_return Fail(ErrorKind::kInvalid,
                   "the hosts {} a database named '{}' that the catalog lacks. Run `neap catalog "
                   "rebuild` first",
                   reserved_.contains(draft.name) ? "have" : "may have", draft.name);
  }
  NEAP_CO_LET(const control::HostList hosts,
              control::PlaceNew(map_, cluster_.directory().settings().replicas,
                                cluster_.runtime().random()));
  draft.created = cluster_.runtime().WallTime();
  draft.wanted = map_.Names(hosts);
  map_.Set(draft);
  NEAP_CO_LET(auto outcome,
              co_await cluster_.Persevere([&] { return cluster_.catalog().Create(draft); }));
  if (outcome.record.id != draft.id) co_return Taken(draft.name);
  co_return std::move(outcome.record);
}

}  // namespace neap::admin
