#include "redis/listed_slots.h"

#include "redis/arguments.h"
#include "redis/session.h"

namespace neap::redis {
namespace {

constexpr std::size_t kPartitionsAtOnce = 256;

struct Claims {
  SlotSet here;
  SlotSet nobodys;        // CLUSTER SLOTS gives these to whichever host is asked.
  bool unmapped = false;  // This host leads a child that its map has yet to give slots to.
};

Task<Result<Claims>> FindClaims(Tenant& tenant) {
  const std::shared_ptr<const SlotMap> map = tenant.map();
  const std::vector<SlotSet>& slots = map->slots();
  Claims claims;
  for (PartitionIndex partition = 1; partition <= slots.size(); ++partition) {
    const bool mapped = partition < slots.size() && !slots[partition].ranges.empty();
    claims.unmapped |= !mapped && tenant.partitioned() && tenant.LeadsHere(partition);
  }
  if (map->stretches().size() == 1) co_return Claims{SlotSet::All()};

  enum class Whose : std::uint8_t { kAnothers, kOwn, kNobodys };
  std::vector<Whose> whose(slots.size(), Whose::kAnothers);
  const auto find = [&](std::size_t partition) -> Task<Result<>> {
    if (slots[partition].ranges.empty()) co_return {};
    if (!tenant.LeadsHere(partition)) {
      NEAP_CO_LET(const Leader leader, co_await tenant.FindLeader(partition));
      if (!leader.here) co_return {};
    }
    whose[partition] = tenant.LeadsHere(partition) ? Whose::kOwn : Whose::kNobodys;
    co_return {};
  };
  NEAP_CO_TRY(co_await ForEach(slots.size(), kPartitionsAtOnce, find));
  for (const auto& [range, partition] : map->stretches()) {
    if (whose[partition] == Whose::kOwn) claims.here.ranges.push_back(range);
    if (whose[partition] == Whose::kNobodys) claims.nobodys.ranges.push_back(range);
  }
  co_return claims;
}

bool IsByShard(std::string_view step) {
  return step == kScanStep || step == kCountStep || step == kCountFamiliesStep ||
         IsWord(step, "keys") || IsWord(step, "randomkey");
}

}  // namespace

SlotSet SlotsLedHere(Tenant& tenant) {
  const std::shared_ptr<const SlotMap> map = tenant.map();
  if (map->stretches().size() == 1) return SlotSet::All();
  SlotSet led;
  for (const auto& [slots, partition] : map->stretches()) {
    if (tenant.LeadsHere(partition)) led.ranges.push_back(slots);
  }
  return led;
}

Task<Result<SlotSet>> ListedSlots(Session& session, std::string_view step) {
  if (!session.cluster_client || !IsByShard(step)) co_return SlotSet::All();
  if (step == kScanStep && session.scanned_slots) co_return *session.scanned_slots;
  co_await session.tenant->RefreshMap();
  for (MapWait wait(session);;) {
    NEAP_CO_LET(Claims claims, co_await FindClaims(*session.tenant));
    // SCAN may give a key twice, but must miss none. The client's map may be as old as its
    // connection, and lack the hosts that those slots have gone to, or will go to.
    if (!claims.unmapped && step == kScanStep)
      co_return claims.here.With(claims.nobodys).With(session.slots_at_login);
    if (!claims.unmapped && claims.nobodys.ranges.empty()) co_return std::move(claims.here);
    NEAP_CO_TRY(co_await wait.Refresh());
  }
}

}  // namespace neap::redis
