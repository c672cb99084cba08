#include "collections/sorted_set.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>

#include "collections/stored_members.h"

namespace neap::collections {
namespace {

constexpr std::uint64_t kMendedAtOnce = 256;
constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

// A number that is in the scores' order. The two zeros are one.
std::uint64_t OrderOf(double score) {
  const auto bits = std::bit_cast<std::uint64_t>(score == 0 ? 0.0 : score);
  return (bits & kSignBit) != 0 ? ~bits : bits | kSignBit;
}

std::string KeyOf(std::uint64_t order, std::string_view member) {
  std::string key(kScoreBytes, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()), order);
  return key.append(member.substr(0, kMaxMemberBytes + 1));
}

Scored Parse(std::string_view key) {
  if (key.size() < kScoreBytes) return {};
  const std::uint64_t order =
      boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()));
  return {key.substr(kScoreBytes),
          std::bit_cast<double>((order & kSignBit) != 0 ? order & ~kSignBit : ~order)};
}

Item IndexItem(std::string_view key) { return {Parse(key).member, key.substr(0, kScoreBytes)}; }

}  // namespace

Task<Result<std::optional<double>>> SortedSet::ScoreOf(std::string_view member) {
  NEAP_CO_LET(const auto score, co_await ScoreToReplace(member));
  if (!score) NEAP_CO_TRY(co_await CheckMended());
  co_return score;
}

Task<Result<std::optional<double>>> SortedSet::ScoreToReplace(std::string_view member) {
  if (large()) {
    NEAP_CO_LET(const auto stored, co_await LookUp(member));
    co_return stored ? std::optional(Parse(stored->view()).score) : std::nullopt;
  }
  NEAP_CO_TRY(co_await Pace(root_.items.size()));
  const auto found = std::ranges::find(root_.items, member,
                                       [](const Item& item) { return Parse(item.key).member; });
  co_return found == root_.items.end() ? std::nullopt : std::optional(Parse(found->key).score);
}

Task<Result<std::uint64_t>> SortedSet::RankOf(Scored scored) {
  const std::string key = KeyOf(OrderOf(scored.score), scored.member);
  NEAP_CO_LET(const Position position, co_await Find(key));
  co_return position.rank;
}

Task<Result<std::uint64_t>> SortedSet::RankOfMember(Scored scored) {
  const std::string key = KeyOf(OrderOf(scored.score), scored.member);
  NEAP_CO_LET(const Position position, co_await Find(key));
  if (!position.value) co_return Incomplete();
  co_return position.rank;
}

Task<Result<std::uint64_t>> SortedSet::RankByMember(std::string_view member) {
  Ranks unknown{0, size()};
  while (unknown.size() > 0) {
    const std::uint64_t middle = unknown.first + (unknown.size() / 2);
    NEAP_CO_LET(const Scored there, co_await At(middle));
    there.member < member ? unknown.first = middle + 1 : unknown.end = middle;
  }
  co_return unknown.first;
}

Task<Result<std::uint64_t>> SortedSet::RankAbove(double score) {
  const std::string key = KeyOf(OrderOf(score) + 1, {});
  NEAP_CO_LET(const Position position, co_await Find(key));
  co_return position.rank;
}

Task<Result<Scored>> SortedSet::At(std::uint64_t rank) {
  NEAP_CO_LET(const Item item, co_await Tree::At(rank));
  co_return Parse(item.key);
}

Task<Result<>> SortedSet::ForEach(Ranks ranks, Direction direction, Visitor visit) {
  co_return co_await Tree::ForEach(ranks, direction,
                                   [visit](const Item& item) { return visit(Parse(item.key)); });
}

Task<Result<std::uint64_t>> SortedSet::Scan(std::uint64_t cursor, std::uint64_t count,
                                            Visitor visit) {
  if (!large()) {
    NEAP_CO_TRY(co_await ForEach({0, size()}, Direction::kUp, visit));
    co_return 0;
  }
  co_return co_await ScanIndex(
      cursor, count, engine::Contents::kKeysAndValues,
      [visit](const Item& item) { return visit({item.key, Parse(item.value).score}); });
}

Task<Result<>> SortedSet::Put(Scored scored, std::optional<double> old) {
  NEAP_CO_TRY(CheckSizes({scored.member}));
  if (old) {
    NEAP_CO_LET(const std::uint64_t rank, co_await RankOfMember({scored.member, *old}));
    NEAP_CO_TRY(co_await Tree::Erase({rank, rank + 1}));
  }
  const bool was_large = large();
  const std::string key = KeyOf(OrderOf(scored.score), scored.member);
  NEAP_CO_LET(const Position position, co_await Find(key));
  NEAP_CO_TRY(co_await Insert(position.rank, {key}));
  if (was_large) Index(IndexItem(key));
  if (was_large || !large()) co_return {};
  co_return co_await Tree::ForEach({0, size()}, Direction::kUp, [this](const Item& item) {
    Index(IndexItem(item.key));
    return true;
  });
}

Task<Result<>> SortedSet::Erase(Ranks ranks) {
  NEAP_CO_TRY(co_await CheckMended());
  if (large()) {
    NEAP_CO_TRY(co_await ForEach(ranks, Direction::kUp, [this](const Scored& scored) {
      Unindex(scored.member);
      return true;
    }));
  }
  co_return co_await Tree::Erase(ranks);
}

Task<Result<bool>> SortedSet::Mend() {
  NEAP_CO_LET(const Mended mended, co_await Tree::Mend());
  // An empty set would be deleted.
  if (std::uint64_t cursor = 0; size() == 0) NEAP_CO_TRY(co_await Relist(cursor));
  co_return mended.whole;
}

Task<Result<bool>> SortedSet::Reindex(std::string& last_key) {
  NEAP_CO_LET(const Position last, co_await Find(last_key));
  std::uint64_t rank = last.rank;
  std::string previous;
  for (std::uint64_t left = kMendedAtOnce; left > 0 && rank < size(); --left) {
    NEAP_CO_LET(const Item item, co_await Tree::At(rank));
    const Item indexed = IndexItem(item.key);
    NEAP_CO_LET(const auto score, co_await LookUp(indexed.key));
    last_key = item.key;
    if (item.key == previous || (score && score->view() != indexed.value)) {
      NEAP_CO_TRY(co_await Tree::Erase({rank, rank + 1}));
      continue;
    }
    if (!score) Index(indexed);
    root_.changed = root_.changed || !score;
    previous = item.key;
    ++rank;
  }
  if (std::uint64_t cursor = 0; size() == 0) NEAP_CO_TRY(co_await Relist(cursor));
  co_return rank >= size();
}

Task<Result<bool>> SortedSet::Relist(std::uint64_t& cursor) {
  std::vector<std::string> keys;
  const auto note = [&](const Item& item) {
    keys.push_back(std::string(item.value).append(item.key));
    return true;
  };
  // Each may change a page at every level, and members may be long.
  NEAP_CO_LET(cursor, co_await ScanIndex(cursor, kMendedAtOnce / 16,
                                         engine::Contents::kKeysAndValues, note));
  for (const std::string& key : keys) {
    NEAP_CO_LET(const Position position, co_await Find(key));
    if (!position.value) NEAP_CO_TRY(co_await Insert(position.rank, {key}));
  }
  co_return cursor == 0;
}

}  // namespace neap::collections
