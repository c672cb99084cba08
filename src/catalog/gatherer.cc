#include "catalog/gatherer.h"

#include "catalog/layout.h"

namespace neap::catalog {
namespace {

constexpr Duration kRoundTime = 25ms;
constexpr std::size_t kMostValues = 100'000;
// Guesses at names never repeat, so only a listing helps. It costs etcd about as much as reading a
// tenth of its keys one by one, and so waits until that many guesses have been read.
constexpr std::size_t kListedPerMiss = 10;
constexpr std::size_t kLeastMisses = 100;

}  // namespace

Task<Result<Gatherer::Value>> Gatherer::Get(std::string key) {
  if (running_.empty()) running_.Spawn(Run());
  return waiting_[std::move(key)].emplace_back().Get();
}

Task<> Gatherer::Run() {
  while (!waiting_.empty()) {
    co_await Answer(std::exchange(waiting_, {}));
    co_await io::Sleep(runtime_, kRoundTime);
  }
}

Task<> Gatherer::Answer(std::map<std::string, Readers> round) {
  const Result<> valid = co_await Revalidate();
  for (auto& [key, readers] : round) {
    Result<Value> value = valid.map([] { return Value(); });
    if (const auto known = values_.find(key); valid && known != values_.end()) {
      value = known->second;
    } else if (valid && !(has_every_name_ && key.starts_with(layout::kNames))) {
      reads_.Spawn(Read(key, std::move(readers)));  // Those of one turn reach etcd as one call.
      continue;
    }
    for (const auto& reader : readers) reader.Set(value);
  }
}

Task<Result<>> Gatherer::Revalidate() {
  const bool all_names = misses_ >= std::max(kLeastMisses, names_ / kListedPerMiss);
  NEAP_CO_LET(auto listing, co_await store_.List(all_names ? layout::kNames : io::kRebuiltKey));
  if (std::exchange(moment_, listing.moment()) != listing.moment() ||
      values_.size() > kMostValues + names_) {
    values_.clear();
    has_every_name_ = false;
  }
  if (!all_names) co_return {};
  has_every_name_ = true;
  names_ = listing.items.size();
  misses_ = 0;
  for (auto& [key, value] : listing.items) values_[std::move(key)] = std::move(value);
  co_return {};
}

// The value may be of a later revision than this round's. Then no later round finds this one.
Task<> Gatherer::Read(std::string key, Readers readers) {
  const io::Consensus::Moment moment = moment_;
  const Result<Value> value = co_await store_.Get(key);
  if (value && moment == moment_) values_[std::move(key)] = *value;
  if (value && !*value) ++misses_;
  for (const auto& reader : readers) reader.Set(value);
}

}  // namespace neap::catalog
