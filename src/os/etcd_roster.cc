#include "os/etcd_roster.h"

#include <absl/strings/numbers.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

#include "os/etcd_gateway.h"
#include "os/etcd_protobuf.h"
#include "os/http_socket.h"

namespace neap::os {
namespace {

using Json = nlohmann::json;

const unsigned char* Unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

std::uint64_t IdFrom(std::string_view bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(Unsigned(bytes.data()), bytes.size(), digest.data());
  return boost::endian::load_big_u64(digest.data());
}

Result<EtcdRoster> RosterOf(std::uint64_t cluster, const Json& members) {
  EtcdRoster roster{cluster};
  for (const Json& member : members) {
    const Json& name = Field(member, "name");
    roster.members.push_back({.id = IdOf(Field(member, member.contains("ID") ? "ID" : "id")),
                              .name = name.is_string() ? name.get<std::string>() : "",
                              .peer = AddressOf(Field(member, "peerURLs")),
                              .client = AddressOf(Field(member, "clientURLs"))});
  }
  if (cluster == 0 || roster.Lists({cluster, 0})) {
    return Fail(ErrorKind::kUnknown, "etcd's list of members lacks an id");
  }
  return roster;
}

Task<Result<http::response<http::string_body>>> Get(io::Runtime& runtime, Network& network,
                                                    Address address, std::string path,
                                                    Duration limit) {
  HttpSocket socket(network.DialServer(address, /*tls=*/true).stream);
  http::request<http::string_body> request(http::verb::get, path, 11);
  request.set(http::field::host, address);
  socket.Send(request);
  http::response_parser<http::string_body> parser;
  NEAP_CO_TRY(co_await io::WithTimeout(runtime, limit, socket.Read(parser)));
  co_return parser.release();
}

// etcd serves its client address only once it has had a quorum.
Task<Result<std::uint64_t>> ReadTerm(io::Runtime& runtime, Network& network, Address client,
                                     Duration limit) {
  if (!client.empty()) {
    if (const auto response = co_await Get(runtime, network, client, "/debug/vars", limit)) {
      const Json variables = Json::parse(response->body(), nullptr, false);
      if (const std::uint64_t term = IdOf(Field(Field(variables, "raft.status"), "term")))
        co_return term;
    }
  }
  co_await io::Sleep(runtime, limit);  // The other way may yet tell.
  co_return Fail(ErrorKind::kUnavailable, "etcd does not tell its term");
}

// Until then it keeps asking for votes. A member fetches such messages from a stream, where each
// follows its length. Those that only keep the stream open have no term.
Task<Result<std::uint64_t>> OverhearTerm(Network& network, EtcdRoster::Member member,
                                         EtcdIdentity asker) {
  constexpr std::size_t kHeadBytes = 8;
  constexpr std::size_t kTermField = 4;
  HttpSocket socket(network.DialServer(member.peer, /*tls=*/true).stream);
  http::request<http::string_body> request(
      http::verb::get, fmt::format("/raft/stream/message/{:x}", asker.member), 11);
  request.set(http::field::host, member.peer);
  request.set("X-Etcd-Cluster-ID", fmt::format("{:x}", asker.cluster));
  request.set("X-Raft-To", fmt::format("{:x}", member.id));
  request.set("X-Server-Version", "3.4.0");
  request.set("X-Min-Cluster-Version", "3.0.0");
  socket.Send(request);
  http::response_parser<http::string_body> parser;
  while (!parser.is_done()) {
    NEAP_CO_TRY(co_await socket.ReadSome(parser));
    if (!parser.is_header_done() || parser.get().result() != http::status::ok) continue;
    for (std::string_view rest = parser.get().body(); rest.size() >= kHeadBytes;) {
      const std::uint64_t size_bytes = boost::endian::load_big_u64(Unsigned(rest.data()));
      rest.remove_prefix(kHeadBytes);
      if (rest.size() < size_bytes) break;
      const std::optional<Protobuf> message = ParseProtobuf(rest.substr(0, size_bytes));
      if (message && message->numbers[kTermField] > 0) co_return message->numbers[kTermField];
      rest.remove_prefix(size_bytes);
    }
  }
  co_return Fail(ErrorKind::kUnavailable, "etcd has no messages for this member");
}

Task<Result<std::uint64_t>> OverhearTermOrWait(io::Runtime& runtime, Network& network,
                                               EtcdRoster::Member member, EtcdIdentity asker,
                                               Duration limit) {
  Result<std::uint64_t> term = co_await OverhearTerm(network, std::move(member), asker);
  if (!term) co_await io::Sleep(runtime, limit);  // The other way may yet tell.
  co_return term;
}

}  // namespace

std::uint64_t IdOf(const Json& field) {
  if (field.is_number_unsigned()) return field.get<std::uint64_t>();
  std::uint64_t id = 0;
  return field.is_string() && absl::SimpleAtoi(field.get<std::string>(), &id) ? id : 0;
}

Address AddressOf(const Json& urls) {
  if (!urls.is_array() || urls.empty() || !urls.front().is_string()) return {};
  const std::string url = urls.front();
  return url.substr(url.rfind('/') + 1);
}

const EtcdRoster::Member* EtcdRoster::Find(const Address& peer) const {
  const auto found = std::ranges::find(members, peer, &Member::peer);
  return found == members.end() ? nullptr : &*found;
}

bool EtcdRoster::Lists(const EtcdIdentity& identity) const {
  return cluster == identity.cluster &&
         std::ranges::count(members, identity.member, &Member::id) > 0;
}

std::vector<EtcdSeat> EtcdRoster::Seats() const {
  std::vector<EtcdSeat> seats;
  seats.reserve(members.size());
  for (const Member& member : members) seats.push_back({member.id, member.peer});
  return seats;
}

Result<EtcdRoster> ParseRoster(const Json& reply) {
  return RosterOf(IdOf(Field(Field(reply, "header"), "cluster_id")), Field(reply, "members"));
}

Task<Result<EtcdRoster>> AskRoster(io::Runtime& runtime, Network& network, Address peer,
                                   Duration limit) {
  NEAP_CO_LET(const auto response, co_await Get(runtime, network, peer, "/members", limit));
  const Json members = Json::parse(response.body(), nullptr, false);
  std::uint64_t cluster = 0;
  if (members.is_discarded() ||
      !absl::SimpleHexAtoi(std::string(response["X-Etcd-Cluster-ID"]), &cluster)) {
    co_return Fail(ErrorKind::kUnknown, "it does not answer as etcd does");
  }
  co_return RosterOf(cluster, members);
}

Task<Result<std::optional<EtcdPosition>>> AskAcknowledged(io::Runtime& runtime, Network& network,
                                                          Address leader, std::uint64_t member,
                                                          Duration limit) {
  NEAP_CO_LET(const auto response, co_await Get(runtime, network, leader, "/debug/vars", limit));
  const Json variables = Json::parse(response.body(), nullptr, false);
  const Json& raft = Field(variables, "raft.status");
  const Json& state = Field(raft, "raftState");
  if (state.is_string() && state != "StateLeader")
    co_return Fail(ErrorKind::kUnavailable, "etcd at {} no longer leads", leader);
  const Json& match =
      Field(Field(Field(raft, "progress"), fmt::format("{:x}", member).c_str()), "match");
  if (!match.is_number_unsigned()) co_return std::nullopt;
  co_return EtcdPosition{.term = IdOf(Field(raft, "term")), .index = IdOf(match)};
}

Task<Result<std::uint64_t>> AskTerm(io::Runtime& runtime, Network& network,
                                    EtcdRoster::Member member, EtcdIdentity asker, Duration limit) {
  return io::WithTimeout(runtime, limit,
                         WhenEither(ReadTerm(runtime, network, member.client, limit),
                                    OverhearTermOrWait(runtime, network, member, asker, limit)));
}

EtcdIdentity FirstIdentity(const std::vector<Address>& peers, const Address& peer,
                           const std::string& token) {
  const auto id_at = [&](const Address& address) { return IdFrom("https://" + address + token); };
  std::vector<std::uint64_t> ids;
  std::ranges::transform(peers, std::back_inserter(ids), id_at);
  std::ranges::sort(ids);
  for (std::uint64_t& id : ids) boost::endian::native_to_big_inplace(id);
  return {IdFrom({reinterpret_cast<const char*>(ids.data()), ids.size() * sizeof(ids.front())}),
          id_at(peer)};
}

}  // namespace neap::os
