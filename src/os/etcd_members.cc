// os/etcd_members.cc: who the members of etcd are, and how they fare.
#include "os/etcd.h"

namespace neap::os {
namespace {

using Json = EtcdGateway::Json;

constexpr std::string_view kScheme = "https://";

Json UrlsOf(const Address& peer) { return Json::array({std::string(kScheme) + peer}); }

// One that was added has none until it serves.
bool Started(const Json& member) { return member.contains("clientURLs"); }

Task<Result<Json>> ListMembers(EtcdGateway& gateway) {
  NEAP_CO_LET(const Json list, co_await gateway.Read("/v3/cluster/member/list", Json::object()));
  co_return Field(list, "members");
}

Task<Result<>> Remove(EtcdGateway& gateway, const Json& member) {
  NEAP_CO_TRY(co_await gateway.Write("/v3/cluster/member/remove", {{"ID", Field(member, "ID")}}));
  co_return {};
}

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

}  // namespace

Task<std::vector<Etcd::Member>> Etcd::Members() {
  std::vector<Task<Member>> members;
  while (members.size() < gateway_.endpoints().size()) {
    members.push_back(Describe(gateway_, members.size()));
  }
  return WhenAll(std::move(members));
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

Task<Result<>> Etcd::RemoveMember(Address peer) {
  NEAP_CO_LET(const Json members, co_await ListMembers(gateway_));
  for (const Json& member : members) {
    if (Field(member, "peerURLs") == UrlsOf(peer)) co_return co_await Remove(gateway_, member);
  }
  co_return {};
}

Task<Result<>> Etcd::RemoveNamesake(std::string name, Address peer) {
  NEAP_CO_LET(const Json members, co_await ListMembers(gateway_));
  for (const Json& member : members) {
    if (Field(member, "name") == name && Field(member, "peerURLs") != UrlsOf(peer))
      NEAP_CO_TRY(co_await Remove(gateway_, member));
  }
  co_return {};
}

Task<Result<std::vector<Etcd::Peer>>> Etcd::AdmitMember(Address peer) {
  NEAP_CO_LET(Json members, co_await ListMembers(gateway_));
  const auto own = std::ranges::find_if(
      members, [&](const Json& member) { return Field(member, "peerURLs") == UrlsOf(peer); });
  if (own == members.end() || Started(*own)) {
    if (own != members.end()) NEAP_CO_TRY(co_await Remove(gateway_, *own));
    NEAP_CO_LET(const Json added,
                co_await gateway_.Write("/v3/cluster/member/add", {{"peerURLs", UrlsOf(peer)}}));
    members = Field(added, "members");
  }
  std::vector<Peer> peers;
  for (const Json& member : members) {
    for (const Json& url : Field(member, "peerURLs")) {
      if (!url.is_string()) continue;
      peers.push_back({url.get<std::string>().substr(kScheme.size()), Started(member)});
    }
  }
  co_return peers;
}

}  // namespace neap::os
