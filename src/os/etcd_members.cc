// os/etcd_members.cc: who the members of etcd are, and how they fare.
#include "os/etcd.h"
#include "os/etcd_roster.h"

namespace neap::os {
namespace {

using Json = EtcdGateway::Json;

constexpr Duration kLeaderAskLimit = 2s;
constexpr Duration kRosterLimit = 1s;

Task<Etcd::Member> Describe(EtcdGateway& gateway, std::size_t endpoint) {
  Etcd::Member member{.address = gateway.endpoints()[endpoint].address};
  const Result<Json> status = co_await gateway.Ask(endpoint, "/v3/maintenance/status");
  if (!status) co_return member;
  member.up = true;
  if (gateway.certificates_end().contains(endpoint)) {
    member.certificate_ends = gateway.certificates_end().at(endpoint);
  }
  member.file_bytes = NumberOf(Field(*status, "dbSize"));
  const std::int64_t quota_bytes = NumberOf(Field(*status, "dbSizeQuota"));
  member.quota_bytes = quota_bytes > 0 ? quota_bytes : kEtcdQuotaBytes;
  for (const Json& error : Field(*status, "errors")) {
    if (error.is_string()) member.alarms.push_back(error);
  }
  co_return member;
}

Task<std::vector<Etcd::Member>> DescribeAll(EtcdGateway& gateway) {
  std::vector<Task<Etcd::Member>> members;
  while (members.size() < gateway.endpoints().size()) {
    members.push_back(Describe(gateway, members.size()));
  }
  return WhenAll(std::move(members));
}

}  // namespace

// One that is silent may have been replaced since this process was given the addresses.
Task<std::vector<Etcd::Member>> Etcd::Members() {
  std::vector<Member> members = co_await DescribeAll(gateway_);
  if (std::ranges::all_of(members, &Member::up) || std::ranges::none_of(members, &Member::up))
    co_return members;
  const Result<EtcdRoster> roster = co_await io::WithTimeout(runtime_, kRosterLimit, ReadRoster());
  if (!roster) co_return members;
  const auto unlisted = [&](const Member& one) {
    return std::ranges::count(roster->members, one.address, &EtcdRoster::Member::client) == 0;
  };
  // Then it knows them by other addresses than their own.
  if (std::ranges::any_of(members, [&](const Member& one) { return one.up && unlisted(one); }))
    co_return members;
  for (const EtcdRoster::Member& listed : roster->members) {
    const auto gone = std::ranges::find_if(members, unlisted);
    if (gone == members.end() || !listed.started() ||
        std::ranges::count(members, listed.client, &Member::address) > 0)
      continue;
    Etcd successor(runtime_, network_, {{listed.client}});
    *gone = co_await Describe(successor.gateway_, 0);
  }
  co_return members;
}

std::vector<std::string> Etcd::Addresses() const {
  std::vector<std::string> addresses;
  for (const Endpoint& endpoint : gateway_.endpoints()) addresses.push_back(endpoint.address);
  return addresses;
}

Task<std::vector<Etcd::MemberClock>> Etcd::ReadClocks(Duration limit) {
  std::vector<Task<Result<Instant>>> asked;
  while (asked.size() < gateway_.endpoints().size()) {
    asked.push_back(gateway_.AskTime(asked.size(), limit));
  }
  const std::vector<Result<Instant>> times = co_await WhenAll(std::move(asked));
  std::vector<MemberClock> clocks;
  for (std::size_t i = 0; i < times.size(); ++i) {
    if (times[i]) clocks.push_back({gateway_.endpoints()[i].address, *times[i]});
  }
  co_return clocks;
}

std::optional<Instant> Etcd::CertificateEnds() const {
  std::optional<Instant> first;
  for (const auto& [endpoint, ends] : gateway_.certificates_end()) {
    first = std::min(first.value_or(ends), ends);
  }
  return first;
}

Task<Result<EtcdRoster>> Etcd::ReadRoster() {
  NEAP_CO_LET(const Json list, co_await gateway_.ReadOnceCurrent("/v3/cluster/member/list"));
  co_return ParseRoster(list);
}

Task<Result<>> Etcd::CommitNothing() {
  // It ends the alarm NONE, which is never raised.
  const Json request = {{"action", "DEACTIVATE"}};
  NEAP_CO_TRY(co_await gateway_.Read("/v3/maintenance/alarm", request));
  co_return {};
}

Task<Result<std::optional<EtcdPosition>>> Etcd::ReadAcknowledged(EtcdRoster roster,
                                                                 std::uint64_t member) {
  NEAP_CO_LET(const Json status, co_await gateway_.ReadOnceCurrent("/v3/maintenance/status"));
  const auto leader =
      std::ranges::find(roster.members, IdOf(Field(status, "leader")), &EtcdRoster::Member::id);
  if (leader == roster.members.end() || !leader->started())
    co_return Fail(ErrorKind::kUnavailable, "etcd's leader is not known");
  co_return co_await AskAcknowledged(runtime_, network_, leader->client, member, kLeaderAskLimit);
}

Task<Result<>> Etcd::RemoveMember(Address peer) {
  NEAP_CO_LET(const EtcdRoster roster, co_await ReadRoster());
  const EtcdRoster::Member* const member = roster.Find(peer);
  if (member == nullptr) co_return {};
  co_return co_await Remove(roster, member->id);
}

Task<Result<>> Etcd::RemoveNamesake(std::string name, Address peer) {
  NEAP_CO_LET(const EtcdRoster roster, co_await ReadRoster());
  for (const EtcdRoster::Member& member : roster.members) {
    if (member.name == name && member.peer != peer) NEAP_CO_TRY(co_await RemoveMember(member.peer));
  }
  co_return {};
}

Task<Result<>> Etcd::AdmitMember(Address peer) {
  NEAP_CO_LET(EtcdRoster roster, co_await ReadRoster());
  if (const EtcdRoster::Member* const old = roster.Find(peer)) {
    if (!old->started()) co_return {};
    NEAP_CO_TRY(co_await Remove(roster, old->id));
    co_return co_await AdmitMember(peer);
  }
  roster.members.push_back({.peer = peer});
  // One that is left alone could otherwise never have company again.
  if (roster.members.size() > 2) NEAP_CO_TRY(co_await CheckMajority(roster));
  const Json request = {{"peerURLs", Json::array({"https://" + peer})}};
  NEAP_CO_TRY(co_await gateway_.Write("/v3/cluster/member/add", request));
  if (roster.members.size() > 2) co_await StoreCommit();
  co_return {};
}

Task<Result<>> Etcd::Remove(EtcdRoster roster, std::uint64_t id) {
  std::erase_if(roster.members, [id](const EtcdRoster::Member& one) { return one.id == id; });
  NEAP_CO_TRY(co_await CheckMajority(std::move(roster)));
  const Json request = {{"ID", std::to_string(id)}};
  NEAP_CO_TRY(co_await gateway_.Write("/v3/cluster/member/remove", request));
  co_await StoreCommit();
  co_return {};
}

// A member stores that an entry is committed only with the next. Until then its folder would show
// the members from before a change. The change stands even if this fails.
Task<> Etcd::StoreCommit() { std::ignore = co_await CommitNothing(); }

Task<Result<>> Etcd::CheckMajority(EtcdRoster after) {
  std::vector<Endpoint> endpoints;
  for (const EtcdRoster::Member& member : after.members) {
    if (member.started()) endpoints.push_back({member.client});
  }
  std::size_t up = 0;
  if (!endpoints.empty()) {
    Etcd staying(runtime_, network_, std::move(endpoints));
    const std::vector<Member> members = co_await staying.Members();
    up = std::ranges::count(members, true, &Member::up);
  }
  if (2 * up > after.members.size()) co_return {};
  co_return Fail(ErrorKind::kUnavailable, "only {} of the {} members that it would then have run",
                 up, after.members.size());
}

}  // namespace neap::os
