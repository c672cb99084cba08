#include "redis/round.h"

#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "base/codec.h"
#include "base/rare.h"
#include "redis/batch_format.h"

namespace neap::redis {
namespace {

constexpr std::size_t kSizeBytes = 4;
// No member is begun once the replies come to this.
constexpr std::size_t kMostReplyBytes = 96 * kKiB;
// What its connection's own work takes. Uncharged, a flood of small batches would get more of the
// loop in rounds than alone.
constexpr std::size_t kMemberCost = 3 * kOperationCost;

}  // namespace

Batch JoinIntoRound(std::span<const Batch> members) {
  constexpr std::size_t kFramingBytes = 32;
  Batch round{.login = members.front().login, .round = true};
  std::size_t size_bytes = kFramingBytes;
  for (const Batch& member : members) {
    NEAP_CHECK(member.login.password == round.login.password);
    // The oldest login is the first to be revoked.
    round.login.version = std::min(round.login.version, member.login.version);
    round.operations += member.operations;
    round.writes |= member.writes;
    round.grows |= member.grows;
    round.room_bytes = std::max(round.room_bytes, kMostReplyBytes + member.room_bytes);
    size_bytes += kFramingBytes + member.commands.size();
  }
  std::string commands;
  commands.reserve(size_bytes);
  Encoder encoder(commands);
  for (const Batch& member : members) encoder.Put(member);
  round.commands = Bytes(std::move(commands));
  return round;
}

Result<std::vector<std::string_view>> SplitRoundResult(std::string_view result,
                                                       std::size_t members) {
  std::vector<std::string_view> results;
  results.reserve(members);
  while (results.size() < members && result.size() >= kSizeBytes) {
    const std::size_t size =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(result.data()));
    if (size > result.size() - kSizeBytes) break;
    results.push_back(result.substr(kSizeBytes, size));
    result.remove_prefix(kSizeBytes + size);
  }
  if (results.size() == members) return results;
  return Fail(ErrorKind::kUnknown, "the primary's answer is malformed");
}

Result<> ExecuteRound(const Batch& round, engine::Transaction& transaction, std::string& out,
                      Venue venue) {
  Meter& meter = transaction.meter();
  Leavers* const leavers = std::exchange(venue.leavers, nullptr);
  venue.culprit = nullptr;
  const std::size_t round_start = out.size();
  Decoder members(round.commands);
  Batch member;
  std::size_t number = 0;
  for (; !members.rest().empty(); ++number) {
    members.Get(member);
    if (members.failed() || member.round || number == kMostRoundMembers ||
        (member.writes && !round.writes))
      return Fail(ErrorKind::kInvalid, "a forwarded round is malformed");
    const bool over = out.size() - round_start >= kMostReplyBytes || meter.ShouldRest();
    const bool gone = leavers != nullptr && leavers->Has(number);
    const std::size_t start = out.append(kSizeBytes, '\0').size();
    if (!over && !gone && transaction.TryPart(Execute(member, transaction, out, venue))) {
      boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&out[start - kSizeBytes]),
                                      static_cast<std::uint32_t>(out.size() - start));
      continue;
    }
    if (meter.starved()) return Meter::Starved();
    Rare<"redis: a batch is left out of its round">();
    out.resize(start);
    if (leavers != nullptr) leavers->Add(number);
  }
  meter.Spend(number * kMemberCost);
  AppendFooter({}, out);
  return {};
}

}  // namespace neap::redis
