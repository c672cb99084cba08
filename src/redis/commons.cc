#include "redis/commons.h"

namespace neap::redis {
namespace {

// A monitor may connect afresh each time.
constexpr Duration kStatisticsKept = 10min;

void SweepStatistics(Commons& commons) {
  const Uptime now = commons.runtime.Now();
  if (now - commons.statistics_swept < kStatisticsKept) return;
  commons.statistics_swept = now;
  std::erase_if(commons.statistics, [&](const auto& each) {
    return now - each.second.last_seen >= kStatisticsKept && !commons.present.contains(each.first);
  });
}

}  // namespace

Seat::Seat(Commons& commons, ConnectionId id)
    : pace(commons.shares.guests()), commons_(commons), id_(id) {
  ++commons_.counters.connections;
  commons_.guests.insert(id_);
}

Seat::~Seat() {
  Leave();
  commons_.guests.erase(id_);
  --commons_.counters.connections;
}

bool Seat::MayJoin(const Tenant& tenant) const {
  const auto found = commons_.present.find(tenant.id());
  if (found == commons_.present.end()) return true;
  const std::size_t logged_in = commons_.counters.connections - commons_.guests.size();
  const std::size_t held = found->second.sessions.size();
  const auto share = [&](std::size_t all) { return tenancy::FairShare(all, logged_in, held); };
  const Server::Options& most = commons_.options;
  if (held < std::min(share(most.max_connections), share(most.descriptors) / 2 * 3)) return true;
  found->second.share->account->NoteRefusal(tenancy::Want::kConnections);
  ++found->second.share->traffic.refusals;
  return false;
}

void Seat::Join(const Tenant& tenant, const Session& session) {
  Leave();
  commons_.guests.erase(id_);
  presence_ = &*commons_.present.try_emplace(tenant.id()).first;
  if (presence().sessions.empty()) {
    SweepStatistics(commons_);
    presence().share = commons_.shares.Of(tenant.name(), tenant.id());
    presence().statistics = &commons_.statistics[tenant.id()];
  }
  ++presence().statistics->logins;
  presence().sessions.emplace(id_, &session);
  tenancy::Share& share = *presence().share;
  requests = Buffer(tenancy::Use::kRequests, share.account);
  replies = Buffer(tenancy::Use::kReplies, share.account);
  pace = tenancy::Pace(share.line);
  traffic_ = &share.traffic;
  ++share.connections;
}

void Seat::Leave() {
  if (presence_ == nullptr) return;
  pace = tenancy::Pace(commons_.shares.guests());
  traffic_ = &commons_.shares.guests_traffic();
  --presence().share->connections;
  presence().statistics->last_seen = commons_.runtime.Now();
  presence().sessions.erase(id_);
  if (presence().sessions.empty()) commons_.present.erase(DbId{presence_->first});
  presence_ = nullptr;
  commons_.guests.insert(id_);
}

}  // namespace neap::redis
