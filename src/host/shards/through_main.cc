#include "host/shards/through_main.h"

#include "base/check.h"

namespace neap::host {
namespace {

class StoreThroughMain final : public io::ObjectStore {
 public:
  StoreThroughMain(io::Loop& here, const archive::OpenStore& open, catalog::ArchiveStore place)
      : here_(here), open_(open), place_(std::move(place)) {}

  Task<Result<>> Put(std::string name, Bytes bytes) override {
    return Pass(&ObjectStore::Put, std::move(name), std::move(bytes));
  }
  Task<Result<std::optional<std::string>>> Reserve(std::string name) override {
    return Pass(&ObjectStore::Reserve, std::move(name));
  }
  Task<Result<>> Fill(std::string name, std::string reservation, Bytes bytes) override {
    return Pass(&ObjectStore::Fill, std::move(name), std::move(reservation), std::move(bytes));
  }
  Task<Result<Bytes>> Get(std::string name) override {
    return Pass(&ObjectStore::Get, std::move(name));
  }
  Task<Result<Listing>> List(std::string folder) override {
    return Pass(&ObjectStore::List, std::move(folder));
  }
  Task<Result<>> Delete(std::string name) override {
    return Pass(&ObjectStore::Delete, std::move(name));
  }
  Task<Result<bool>> KeepsVersions() override { return Pass(&ObjectStore::KeepsVersions); }

 private:
  template <class T, class... Args>
  Task<T> Pass(Task<T> (ObjectStore::*method)(Args...), std::type_identity_t<Args>... args) {
    auto use = [&open = open_, place = place_, method,
                ... args = std::move(args)]() mutable -> Task<T> {
      NEAP_CO_LET(const std::shared_ptr<ObjectStore> store, open(place));
      co_return co_await ((*store).*method)(std::move(args)...);
    };
    return io::Call(here_, here_.loops().main(), std::move(use));
  }

  io::Loop& here_;
  const archive::OpenStore& open_;
  const catalog::ArchiveStore place_;
};

template <class T>
Task<std::pair<T, bool>> WithFrozen(const io::Consensus& store, Task<T> call) {
  T answer = co_await call;
  co_return std::pair(std::move(answer), store.frozen());
}

}  // namespace

template <class T, class... Args>
Task<T> ConsensusThroughMain::Pass(Task<T> (io::Consensus::*method)(Args...),
                                   std::type_identity_t<Args>... args) {
  auto call = [&store = store_, method, ... args = std::move(args)]() mutable {
    return WithFrozen(store, (store.*method)(std::move(args)...));
  };
  std::pair<T, bool> answer = co_await io::Call(here_, here_.loops().main(), std::move(call));
  frozen_ = answer.second;
  co_return std::move(answer.first);
}

Task<Result<io::Consensus::Value>> ConsensusThroughMain::Get(std::string key) {
  return Pass(&Consensus::Get, std::move(key));
}

Task<Result<io::Consensus::Listing>> ConsensusThroughMain::List(std::string prefix) {
  return Pass(&Consensus::List, std::move(prefix));
}

Task<Result<std::string>> ConsensusThroughMain::FirstKey(std::string prefix) {
  return Pass(&Consensus::FirstKey, std::move(prefix));
}

Task<Result<io::Consensus::Swapped>> ConsensusThroughMain::SwapIf(std::vector<Item> conditions,
                                                                  Item guard,
                                                                  std::vector<Item> changes) {
  return Pass(&Consensus::SwapIf, std::move(conditions), std::move(guard), std::move(changes));
}

Task<Error> ConsensusThroughMain::Watch(std::string /*prefix*/, Moment /*after*/,
                                        std::function<void(const Item&)> /*changed*/) {
  NEAP_CHECK(false);
  co_return Error{};
}

void ConsensusThroughMain::CheckWatches() {
  here_.Post(here_.loops().main(), [&store = store_] { store.CheckWatches(); });
}

Task<std::vector<io::Consensus::Member>> ConsensusThroughMain::Members() {
  return Pass(&Consensus::Members);
}

Task<std::vector<io::Consensus::MemberClock>> ConsensusThroughMain::ReadClocks(Duration limit) {
  return Pass(&Consensus::ReadClocks, limit);
}

archive::OpenStore StoresThroughMain(io::Loop& here, const archive::OpenStore& open) {
  if (!open) return nullptr;
  return [&here, &open](const catalog::ArchiveStore& place) {
    return Result<std::shared_ptr<io::ObjectStore>>(
        std::make_shared<StoreThroughMain>(here, open, place));
  };
}

archive::OpenStore OpeningOnce(archive::OpenStore open) {
  using Opened = std::pair<catalog::ArchiveStore, std::shared_ptr<io::ObjectStore>>;
  if (!open) return nullptr;
  return [open = std::move(open), all = std::make_shared<std::vector<Opened>>()](
             const catalog::ArchiveStore& place) -> Result<std::shared_ptr<io::ObjectStore>> {
    const auto known = std::ranges::find(*all, place, &Opened::first);
    if (known != all->end()) return known->second;
    NEAP_LET(std::shared_ptr<io::ObjectStore> store, open(place));
    return all->emplace_back(place, std::move(store)).second;
  };
}

}  // namespace neap::host
