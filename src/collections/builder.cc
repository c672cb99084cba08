#include "collections/builder.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <charconv>

#include "base/checksum.h"
#include "collections/field_expiry.h"

namespace neap::collections {
namespace {

constexpr char kIndexMark = 'i';
constexpr char kPageMark = 'p';
constexpr std::size_t kNumberBytes = 6;
constexpr std::size_t kScoreBytes = sizeof(double);
constexpr std::size_t kPageBytes = 768;
constexpr std::size_t kSmallTreeBytes = 2 * kPageBytes;
constexpr std::size_t kSmallTableBytes = 3 * kKiB;

std::uint64_t HashOf(std::string_view member) {
  return Checksum(member) >> (64 - (8 * kNumberBytes));
}

std::int64_t PlaceInSet(const Item& item) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(item.key.begin(), item.key.end(), number);
  return error == std::errc() && end == item.key.end() ? number : INT64_MAX;
}

}  // namespace

std::string Builder::ScoredKey(double score, std::string_view member) {
  constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;
  const auto bits = std::bit_cast<std::uint64_t>(score == 0 ? 0.0 : score);
  std::string key(kScoreBytes, '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()),
                               (bits & kSignBit) != 0 ? ~bits : bits | kSignBit);
  key += member;
  return key;
}

void Builder::Begin(Name name, Type type, std::optional<engine::Expiry> expiry) {
  expiry_ = expiry;
  name_ = name;
  type_ = type;
  counter_ = 0;
  prefix_.clear();
  small_.items.clear();
  small_bytes_.clear();
  small_bytes_.reserve(kSmallTableBytes);
  levels_.clear();
}

void Builder::Add(const Item& item) {
  const std::size_t small_bytes =
      small_bytes_.size() + (small_.items.size() * Item().size_bytes()) + item.size_bytes();
  if (prefix_.empty() && small_bytes > (is_table() ? kSmallTableBytes : kSmallTreeBytes)) Enlarge();
  if (!prefix_.empty()) return AddToLarge(item);
  const auto keep = [this](std::string_view text) {
    const std::size_t start = small_bytes_.size();
    return std::string_view(small_bytes_.append(text)).substr(start);
  };
  small_.items.push_back({keep(item.key), keep(item.value)});
}

void Builder::AddExpiring(const Item& item, engine::Expiry expiry) {
  if (prefix_.empty()) Enlarge();
  if (cohort_size_ > 0 && expiry != cohort_expiry_) EndCohort();
  cohort_expiry_ = expiry;
  ++cohort_size_;
  PutMember(kIndexMark, HashOf(item.key), item.key, item.value, expiry);
}

void Builder::EndCohort() {
  put_({CohortKey(engine::CollectionId{last_id_}, cohort_expiry_),
        Encode(std::exchange(cohort_size_, 0)), cohort_expiry_});
}

// The ids that a running database gives out begin with the time, so these come before them all.
void Builder::Enlarge() {
  prefix_ = engine::PrefixOf(engine::CollectionId{++last_id_});
  put_({prefix_, Encode(engine::Owner{name_.family, name_.key})});
  for (const Item& item : small_.items) AddToLarge(item);
  small_.items.clear();
}

void Builder::AddToLarge(const Item& item) {
  if (is_table()) {
    ++counter_;
    return PutMember(kIndexMark, HashOf(item.key), item.key, item.value);
  }
  AddAt(0, item);
  if (type_ != Type::kSortedSet) return;
  const std::string_view member = item.key.substr(kScoreBytes);
  PutMember(kIndexMark, HashOf(member), member, item.key.substr(0, kScoreBytes));
}

void Builder::AddAt(std::size_t height, const Item& item) {
  if (height == levels_.size()) levels_.emplace_back();
  Level& level = levels_[height];
  if (level.size >= (height == 0 ? 1 : 3) && level.size_bytes + item.size_bytes() > kPageBytes)
    EndPage(height);
  Encoder encoder(level.items);
  encoder.Put(item.key);
  if (height == 0) {
    encoder.Put(item.value);
  } else {
    encoder.Put(item.page);
    encoder.Put(item.count);
  }
  ++level.size;
  level.size_bytes += item.size_bytes();
  level.count += item.count;
}

void Builder::EndPage(std::size_t height) {
  std::string page;
  PutLevel(height, page);
  PutMember(kPageMark, ++counter_, {}, page);
  Level& level = levels_[height];
  const Bytes items(nullptr, level.items);
  AddAt(height + 1, {Decoder(items).Take<std::string_view>(), {}, counter_, level.count});
  level = {};
}

void Builder::PutLevel(std::size_t height, std::string& out) const {
  Encoder encoder(out);
  encoder.Put(height);
  encoder.Put(levels_[height].size);
  out += levels_[height].items;
}

void Builder::PutMember(char mark, std::uint64_t number, std::string_view rest,
                        std::string_view value, std::optional<engine::Expiry> expiry) {
  key_.assign(prefix_).append(1 + kNumberBytes, mark);
  boost::endian::store_big_u48(reinterpret_cast<unsigned char*>(&key_[prefix_.size() + 1]), number);
  put_({key_.append(rest), value, expiry});
}

bool Builder::HasTwins() {
  if (type_ == Type::kList) return false;
  members_.clear();
  for (const Item& item : small_.items)
    members_.push_back(item.key.substr(type_ == Type::kSortedSet ? kScoreBytes : 0));
  std::ranges::sort(members_);
  return std::ranges::adjacent_find(members_) != members_.end();
}

Result<std::string_view> Builder::Finish() {
  head_.clear();
  if (prefix_.empty() && small_.items.empty()) return head_;
  if (cohort_size_ > 0) {
    EndCohort();
    const ExpiringHead head{engine::CollectionId{last_id_}, counter_, {cohort_expiry_, expiry_}};
    expiry_ = head.entry_expiry();
    return head_ = head.Encoded();
  }
  if (HasTwins()) return Fail(ErrorKind::kDamaged, "it has a member twice");
  const auto place = [](const Item& item) { return std::pair(PlaceInSet(item), item.key.data()); };
  if (type_ == Type::kSet) std::ranges::sort(small_.items, {}, place);
  for (std::size_t height = 0; height + 1 < levels_.size(); ++height) EndPage(height);
  engine::Head head{static_cast<std::uint8_t>(type_)};
  if (!prefix_.empty()) head.id = engine::CollectionId{last_id_};
  Encoder encoder(head_);
  encoder.Put(head);
  encoder.Put(counter_);
  levels_.empty() ? small_.Put(encoder) : PutLevel(levels_.size() - 1, head_);
  return head_;
}

}  // namespace neap::collections
