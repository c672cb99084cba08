#include "redis/commons.h"

namespace neap::redis {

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
  return false;
}

void Seat::Join(const Tenant& tenant, const Session& session) {
  Leave();
  commons_.guests.erase(id_);
  presence_ = &*commons_.present.try_emplace(tenant.id()).first;
  if (presence().sessions.empty())
    presence().share = commons_.shares.Of(tenant.name(), tenant.id());
  presence().sessions.emplace(id_, &session);
  tenancy::Share& share = *presence().share;
  requests = Buffer(tenancy::Use::kRequests, share.account);
  replies = Buffer(tenancy::Use::kReplies, share.account);
  pace = tenancy::Pace(share.line);
}

void Seat::Leave() {
  if (presence_ == nullptr) return;
  pace = tenancy::Pace(commons_.shares.guests());
  presence().sessions.erase(id_);
  if (presence().sessions.empty()) commons_.present.erase(DbId{presence_->first});
  presence_ = nullptr;
  commons_.guests.insert(id_);
}

}  // namespace neap::redis
