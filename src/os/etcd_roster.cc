#include "os/etcd_roster.h"

#include <absl/strings/numbers.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <fstream>

#include "base/codec.h"
#include "os/etcd_gateway.h"
#include "os/http_socket.h"

namespace neap::os {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::json;

// A file of the log begins with a checksum's record, and then the one with the ids.
constexpr std::size_t kLogHeadBytes = 128;
constexpr std::size_t kLengthBytes = 8;
constexpr std::uint64_t kIdentityRecord = 1;

const unsigned char* Unsigned(const char* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

std::uint64_t IdFrom(std::string_view bytes) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  SHA1(Unsigned(bytes.data()), bytes.size(), digest.data());
  return boost::endian::load_big_u64(digest.data());
}

// A peer writes it as a number, and the gateway as a string.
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

}  // namespace

const EtcdRoster::Member* EtcdRoster::Find(const Address& peer) const {
  const auto found = std::ranges::find(members, peer, &Member::peer);
  return found == members.end() ? nullptr : &*found;
}

bool EtcdRoster::Lists(const EtcdIdentity& identity) const {
  return cluster == identity.cluster &&
         std::ranges::count(members, identity.member, &Member::id) > 0;
}

Result<EtcdRoster> ParseRoster(const Json& reply) {
  return RosterOf(IdOf(Field(Field(reply, "header"), "cluster_id")), Field(reply, "members"));
}

Task<Result<EtcdRoster>> AskRoster(io::Runtime& runtime, Network& network, Address peer,
                                   Duration limit) {
  HttpSocket socket(network.DialServer(peer, /*tls=*/true).stream);
  http::request<http::string_body> request(http::verb::get, "/members", 11);
  request.set(http::field::host, peer);
  socket.Send(request);
  http::response_parser<http::string_body> parser;
  NEAP_CO_TRY(co_await io::WithTimeout(runtime, limit, socket.Read(parser)));
  const Json members = Json::parse(parser.get().body(), nullptr, false);
  std::uint64_t cluster = 0;
  if (members.is_discarded() ||
      !absl::SimpleHexAtoi(std::string(parser.get()["X-Etcd-Cluster-ID"]), &cluster)) {
    co_return Fail(ErrorKind::kUnknown, "it does not answer as etcd does");
  }
  co_return RosterOf(cluster, members);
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

std::optional<EtcdIdentity> ReadIdentity(const fs::path& log_folder) {
  std::string head(kLogHeadBytes, '\0');
  std::error_code unreadable;
  for (fs::directory_iterator file(log_folder, unreadable), end; file != end;
       file.increment(unreadable)) {
    if (file->path().extension() != ".wal") continue;
    std::ifstream(file->path(), std::ios::binary).read(head.data(), kLogHeadBytes);
    break;
  }
  // Each record follows its length, and is padded to a multiple of that length's size.
  const std::size_t first_bytes = *Unsigned(head.data());
  const std::size_t second = (2 + (first_bytes + kLengthBytes - 1) / kLengthBytes) * kLengthBytes;
  if (second >= head.size()) return std::nullopt;

  // In protobuf: the record's type, its checksum, the size of its data, and then the two ids.
  const Bytes record(head.substr(second));
  Decoder decoder(record);
  bool as_expected = true;
  const auto take = [&](std::uint64_t tag) {
    as_expected &= decoder.Take<std::uint64_t>() == tag;
    return decoder.Take<std::uint64_t>();
  };
  const std::uint64_t type = take(0x08);
  take(0x10);
  take(0x1a);
  const std::uint64_t member = take(0x08);
  const std::uint64_t cluster = take(0x10);
  if (type != kIdentityRecord || !as_expected || decoder.failed()) return std::nullopt;
  return EtcdIdentity{cluster, member};
}

}  // namespace neap::os
