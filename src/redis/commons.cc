#include "redis/commons.h"

#include "redis/limits.h"

namespace neap::redis {

Seat::Seat(Commons& commons, ConnectionId id) : commons_(commons), id_(id) {
  ++commons_.counters.connections;
  commons_.guests.insert(id_);
}

Seat::~Seat() {
  Leave();
  commons_.guests.erase(id_);
  --commons_.counters.connections;
}

bool Seat::MayJoin(const std::string& tenant) const {
  const auto found = commons_.accounts.find(tenant);
  if (found == commons_.accounts.end()) return true;
  const std::size_t logged_in = commons_.counters.connections - commons_.guests.size();
  const std::size_t held = found->second.connections;
  return held < FairShare(commons_.options.max_connections, logged_in, held);
}

void Seat::Join(const std::string& tenant) {
  Leave();
  commons_.guests.erase(id_);
  account_ = &*commons_.accounts.try_emplace(tenant).first;
  ++account().connections;
}

void Seat::Leave() {
  if (account_ == nullptr) return;
  Hold(0);
  if (--account().connections == 0) commons_.accounts.erase(std::string(account_->first));
  account_ = nullptr;
  commons_.guests.insert(id_);
}

// Guests have tight limits of their own. Counting them would let anyone shrink the tenants' shares.
void Seat::Hold(std::size_t bytes) {
  if (account_ == nullptr) return;
  account().buffered_bytes += bytes - held_bytes_;
  commons_.counters.buffered_bytes += bytes - held_bytes_;
  held_bytes_ = bytes;
}

std::size_t Seat::allowance() const {
  if (account_ == nullptr) return kGuaranteedBytes;
  const std::size_t share = FairShare(commons_.options.max_buffered_bytes,
                                      commons_.counters.buffered_bytes, account().buffered_bytes);
  const std::size_t siblings = account().buffered_bytes - held_bytes_;
  return std::max(share - std::min(share, siblings), kGuaranteedBytes);
}

}  // namespace neap::redis
