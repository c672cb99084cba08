#include "engine/lines.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "base/checksum.h"
#include "engine/lines_copy.h"

namespace neap::engine {
namespace {

// A key's hash begins with its family, for which 16 bits are plenty.
constexpr int kFamilyShift = 48;
// Past this many, any ready key is taken for one that may feed them.
constexpr std::size_t kMostKeysFollowed = 256;

constexpr std::array kRoles{Role::kTaker, Role::kConsumer, Role::kReader};

// A group goes with its stream, and its consumers are told.
bool Concerns(const Write& write, Role role) {
  return role == Role::kConsumer || (write.entry.typed && !write.entry.tombstone);
}

}  // namespace

KeyHash HashOf(FamilyIndex family, std::string_view key) {
  return KeyHash{(std::uint64_t{family} << kFamilyShift) |
                 (Checksum(key, family) >> (64 - kFamilyShift))};
}

FamilyIndex FamilyOf(KeyHash key) {
  return static_cast<FamilyIndex>(static_cast<std::uint64_t>(key) >> kFamilyShift);
}

bool Deletes(const Write& range, std::string_view key) {
  return key >= range.entry.key && (!range.end || key < *range.end);
}

// What a mover makes ready joins the end of the queue.
bool Lines::Turn::operator<(const Turn& other) const {
  return std::forward_as_tuple(entry, movers.size(), write, movers) <
         std::forward_as_tuple(other.entry, other.movers.size(), other.write, other.movers);
}

bool Lines::Ready::HoldsUp(const KeyUse& use) const {
  return use.writes || roles.contains(Role::kTaker) || roles.contains(Role::kConsumer);
}

void Lines::Join(Instant since, const Client& client, const std::optional<Consumer>& consumer) {
  NEAP_CHECK(clients_.emplace(since, client).second);
  for (std::size_t i = 0; client.role == Role::kConsumer && i < client.keys.size(); ++i) {
    std::optional<std::string>& name = streams_[client.keys[i]];
    if (!name && consumer) name = consumer->streams[i];
  }
  if (consumer) groups_[since] = consumer->group;
  for (const KeyHash key : client.keys) {
    standing_.emplace(key, client.role, since);
    if (client.destination) ++moves_[{*client.destination, key}];
    OnLooked({key, since});
  }
}

void Lines::Leave(Instant since) {
  const auto left = clients_.extract(since);
  if (!left) return;
  groups_.erase(since);
  const Client& client = left.mapped();
  for (const KeyHash key : client.keys) {
    standing_.erase({key, client.role, since});
    if (client.role == Role::kConsumer && !FirstFrom(key, client.role, Instant::min())) {
      streams_.erase(key);
    }
    if (client.destination && --moves_.at({*client.destination, key}) == 0) {
      moves_.erase({*client.destination, key});
    }
    Advance(key, client.role);
  }
}

void Lines::OnLooked(Place place) {
  const Client* const client = Find(place.since);
  if (client == nullptr || !HasYetToLook(place.key, client->role, place.since)) return;
  ready_.at(place.key).roles.at(client->role).looked.insert(place.since);
  Advance(place.key, client->role);
}

void Lines::OnGroupLooked(KeyHash key, KeyHash group) {
  std::vector<Instant> members = YetToLook(key, Role::kConsumer, SIZE_MAX);
  if (members.empty()) return;
  const std::size_t others = std::erase_if(members, [&](Instant since) {
    const auto found = groups_.find(since);
    return found == groups_.end() || found->second != group;
  });
  Progress& progress = ready_.at(key).roles.at(Role::kConsumer);
  if (others == 0) progress.next = Instant::max();
  if (others > 0) progress.looked.insert(members.begin(), members.end());
  Advance(key, Role::kConsumer);
}

void Lines::BeginEntry(std::optional<Instant> served, Uptime now) {
  next_turn_ = {++entries_, now};
  const Client* const client = served ? Find(*served) : nullptr;
  if (client == nullptr) return;
  const std::vector<std::size_t> ready = ReadyFor(*served, client->keys);
  if (ready.empty()) return;
  next_turn_ = ready_.at(client->keys[ready.front()]).turn;
  next_turn_.movers.push_back(*served);
}

bool Lines::WouldMakeReady(const Write& write, KeyHash key) const {
  if (Concerns(write, Role::kTaker) && clients_.contains(kAbsentees)) return true;
  return std::ranges::any_of(kRoles, [&](Role role) {
    return Concerns(write, role) && FirstFrom(key, role, Instant::min());
  });
}

void Lines::PlaceAbsentees(KeyHash key) {
  if (clients_.contains(kAbsentees) && standing_.emplace(key, Role::kTaker, kAbsentees).second) {
    clients_.at(kAbsentees).keys.push_back(key);
  }
}

void Lines::InheritReady(KeyHash key, const Turn& turn) {
  PlaceAbsentees(key);
  entries_ = std::max(entries_, turn.entry);
  Ready& ready = ready_[key];
  ready.turn = turn;
  ready.turn.logged = Uptime::min();
  for (const Role role : kRoles) ready.roles[role] = {};
  for (const Role role : kRoles) Advance(key, role);
}

void Lines::OnWrite(const Write& write, KeyHash key) {
  if (Concerns(write, Role::kTaker)) PlaceAbsentees(key);
  if (!IsReady(key)) {
    if (!WouldMakeReady(write, key)) return;
    ready_[key].turn = next_turn_;
    if (copy_ != nullptr) copy_->SetReady(key, &next_turn_);
    ++next_turn_.write;
  }
  Ready& ready = ready_.at(key);
  ready.emptied = !Concerns(write, Role::kTaker);
  if (!ready.emptied) ready.last_entry = entries_;
  for (const Role role : kRoles) {
    if (Concerns(write, role)) ready.roles[role] = {};
  }
}

void Lines::EndWrites(KeyHash key) {
  if (!IsReady(key)) return;
  // A key that one transaction has filled and emptied keeps its turn, by which a mover may have
  // filled it again.
  Ready& ready = ready_.at(key);
  if (ready.emptied && !(ready.last_entry == entries_ && IsDestination(key))) {
    ready.roles.erase(Role::kTaker);
  }
  for (const Role role : kRoles) Advance(key, role);
}

void Lines::Advance(KeyHash key, Role role) {
  const auto ready = ready_.find(key);
  if (ready == ready_.end()) return;
  std::map<Role, Progress>& roles = ready->second.roles;
  if (const auto line = roles.find(role); line != roles.end()) {
    const std::vector<Instant> next = YetToLook(key, role, 1);
    if (next.empty()) {
      roles.erase(line);
    } else {
      line->second.next = next.front();
    }
  }
  if (!roles.empty()) return;
  ready_.erase(ready);
  if (copy_ != nullptr) copy_->SetReady(key, nullptr);
}

const Lines::Client* Lines::Find(Instant since) const {
  const auto found = clients_.find(since);
  return found == clients_.end() ? nullptr : &found->second;
}

bool Lines::Awaited(KeyHash key) const {
  if (clients_.contains(kAbsentees)) return true;
  const auto first = standing_.lower_bound({key, kRoles.front(), Instant::min()});
  return (first != standing_.end() && std::get<KeyHash>(*first) == key) || IsDestination(key);
}

std::vector<KeyHash> Lines::StreamsIn(const Write& range) const {
  std::vector<KeyHash> keys;
  for (auto at = streams_.lower_bound(KeyHash{std::uint64_t{range.family} << kFamilyShift});
       at != streams_.end() && FamilyOf(at->first) == range.family; ++at) {
    if (!at->second || Deletes(range, *at->second)) keys.push_back(at->first);
  }
  return keys;
}

std::vector<Instant> Lines::FirstInLine(KeyHash key, Role role, std::size_t most) const {
  std::vector<Instant> clients;
  const Standing last(key, role, Instant::max());
  for (auto at = standing_.lower_bound({key, role, Instant::min()});
       at != standing_.end() && *at <= last && clients.size() < most; ++at) {
    clients.push_back(std::get<Instant>(*at));
  }
  return clients;
}

bool Lines::IsDestination(KeyHash key) const {
  const auto move = moves_.lower_bound({key, KeyHash{}});
  return move != moves_.end() && move->first.first == key;
}

std::optional<Instant> Lines::FirstFrom(KeyHash key, Role role, Instant since) const {
  const auto first = standing_.lower_bound({key, role, since});
  if (first == standing_.end() || *first > Standing(key, role, Instant::max())) return std::nullopt;
  return std::get<Instant>(*first);
}

bool Lines::HasYetToLook(KeyHash key, Role role, Instant since) const {
  const auto ready = ready_.find(key);
  if (ready == ready_.end()) return false;
  const auto line = ready->second.roles.find(role);
  return line != ready->second.roles.end() && since >= line->second.next &&
         !line->second.looked.contains(since);
}

std::vector<Instant> Lines::YetToLook(KeyHash key, Role role, std::size_t most) const {
  std::vector<Instant> clients;
  const auto ready = ready_.find(key);
  if (ready == ready_.end() || !ready->second.roles.contains(role)) return clients;
  const Progress& progress = ready->second.roles.at(role);
  const Standing last(key, role, Instant::max());
  for (auto at = standing_.lower_bound({key, role, progress.next});
       at != standing_.end() && *at <= last && clients.size() < most; ++at) {
    const Instant since = std::get<Instant>(*at);
    if (!progress.looked.contains(since)) clients.push_back(since);
  }
  return clients;
}

std::vector<Instant> Lines::FirstOfEachGroup(KeyHash key, std::size_t most) const {
  std::map<KeyHash, std::size_t> counts;
  std::vector<Instant> first;
  for (const Instant since : YetToLook(key, Role::kConsumer, SIZE_MAX)) {
    const auto group = groups_.find(since);
    if (group == groups_.end() || ++counts[group->second] <= most) first.push_back(since);
  }
  return first;
}

std::vector<std::size_t> Lines::ReadyFor(Instant since, std::span<const KeyHash> keys) const {
  std::vector<std::pair<const Turn*, std::size_t>> turns;
  const Client* const client = Find(since);
  for (std::size_t i = 0; client != nullptr && i < keys.size(); ++i) {
    if (HasYetToLook(keys[i], client->role, since)) turns.emplace_back(&ready_.at(keys[i]).turn, i);
  }
  std::ranges::sort(turns, [](const auto& left, const auto& right) {
    return left.first == right.first ? left.second < right.second : *left.first < *right.first;
  });
  std::vector<std::size_t> indexes;
  indexes.reserve(turns.size());
  for (const auto& [turn, index] : turns) indexes.push_back(index);
  return indexes;
}

// Among many busy keys, some always are ready. So one that became so after a command came counts
// only if the command names it, or might change it.
std::optional<Lines::Place> Lines::AheadAt(KeyHash key, const KeyUse& use, Uptime came) const {
  return FindFeeding({key}, [&](KeyHash other, const Ready& ready) {
    return ready.HoldsUp(use) && (other == key || ready.turn.logged <= came);
  });
}

std::optional<Lines::Place> Lines::AheadAnywhere(const KeyUse& use, Uptime came) const {
  return FindReady([&](KeyHash key, const Ready& ready) {
    return use.only_family.value_or(FamilyOf(key)) == FamilyOf(key) && ready.HoldsUp(use) &&
           (use.writes || ready.turn.logged <= came);
  });
}

// Each waits only for an earlier turn, or for a client before it, so none waits for itself.
std::optional<Lines::Place> Lines::AheadOf(Place place) const {
  const Client* const client = Find(place.since);
  if (client == nullptr || client->role == Role::kReader ||
      !HasYetToLook(place.key, client->role, place.since)) {
    return std::nullopt;
  }
  const Ready& own = ready_.at(place.key);
  std::optional<Place> ahead = place;
  if (own.roles.at(client->role).next == place.since) {
    std::vector<KeyHash> keys = client->keys;
    if (client->destination) keys.push_back(*client->destination);
    ahead = FindFeeding(std::move(keys), [&own](KeyHash /*key*/, const Ready& ready) {
      return ready.HoldsUp({.writes = false}) && ready.turn < own.turn;
    });
  }
  // If an earlier key of its own has been put again, it must go back to that.
  const auto first_ready = [&] {
    return client->keys[ReadyFor(place.since, client->keys).front()];
  };
  return ahead && first_ready() == place.key ? ahead : std::nullopt;
}

std::optional<Lines::Place> Lines::FindFeeding(
    std::vector<KeyHash> keys, absl::FunctionRef<bool(KeyHash, const Ready&)> matters) const {
  if (ready_.empty()) return std::nullopt;
  std::set<KeyHash> followed;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    if (keys.size() > kMostKeysFollowed) return FindReady(matters);
    const KeyHash key = keys[i];
    if (!followed.insert(key).second) continue;
    if (const auto ready = ready_.find(key); ready != ready_.end() && matters(key, ready->second)) {
      return Place{key};
    }
    for (auto move = moves_.lower_bound({key, KeyHash{}});
         move != moves_.end() && move->first.first == key && keys.size() <= kMostKeysFollowed;
         ++move) {
      keys.push_back(move->first.second);
    }
  }
  return std::nullopt;
}

std::optional<Lines::Place> Lines::FindReady(
    absl::FunctionRef<bool(KeyHash, const Ready&)> matters) const {
  for (const auto& [key, ready] : ready_) {
    if (matters(key, ready)) return Place{key};
  }
  return std::nullopt;
}

}  // namespace neap::engine
