#include "collections/mending.h"

#include <algorithm>
#include <functional>
#include <set>
#include <utility>

#include "collections/sorted_set.h"
#include "collections/stream.h"
#include "collections/table.h"
#include "engine/chore_meter.h"
#include "engine/id_walk.h"

namespace neap::collections {
namespace {

constexpr std::size_t kPageKeys = 256;

// For the steps that always begin at the beginning.
struct NoProgress {};

Task<Result<bool>> Recount(Table& table, NoProgress& /*progress*/) {
  NEAP_CO_TRY(co_await table.Recount());
  co_return true;
}

Task<Result<bool>> MendList(Tree& list, std::uint64_t& dropped_bytes) {
  NEAP_CO_LET(const Tree::Mended mended, co_await list.Mend());
  dropped_bytes += mended.dropped_bytes;
  co_return mended.whole;
}

template <class Kind>
Task<Result<bool>> MendPages(Kind& collection, NoProgress& /*progress*/) {
  return collection.Mend();
}

// Finds a collection by its id, since its key may be renamed meanwhile.
class Mender {
 public:
  // The name serves if the id's first entry has been lost.
  Mender(engine::Engine& engine, Meter& meter, engine::CollectionId id, Name name)
      : engine_(engine), meter_(meter), id_(id), family_(name.family), key_(name.key) {}

  // Returns whether there is such a collection.
  Task<Result<bool>> Run() {
    const auto look = [this](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(const auto value, co_await FindHead(transaction, id_, family_, key_));
      type_ = value ? TypeOf(*value) : Type::kString;
      co_return {};
    };
    NEAP_CO_TRY(co_await engine_.Transact({.meter = &meter_, .upkeep = true}, look));
    NEAP_CO_TRY(co_await Mend(type_));
    co_return type_ != Type::kString;
  }

  [[nodiscard]] std::uint64_t dropped_bytes() const { return dropped_bytes_; }

 private:
  Task<Result<>> Mend(Type type) {
    if (type == Type::kHash || type == Type::kSet) {
      co_return co_await Repeat<Table, NoProgress>(Recount);
    }
    if (type == Type::kList)
      co_return co_await Repeat<Tree, std::uint64_t>(MendList, &dropped_bytes_);
    if (type == Type::kSortedSet) {
      NEAP_CO_TRY((co_await Repeat<SortedSet, NoProgress>(MendPages<SortedSet>)));
      NEAP_CO_TRY((co_await Repeat<SortedSet, std::string>(&SortedSet::Reindex)));
      co_return co_await Repeat<SortedSet, std::uint64_t>(&SortedSet::Relist);
    }
    if (type != Type::kStream) co_return {};
    NEAP_CO_TRY((co_await Repeat<Stream, NoProgress>(MendPages<Stream>)));
    co_return co_await Repeat<Stream, std::string>(&Stream::MendGroups);
  }

  // One transaction for each step, until it is done or the collection has ended.
  template <class Kind, class Progress>
  Task<Result<>> Repeat(std::function<Task<Result<bool>>(Kind&, Progress&)> step,
                        Progress* last = nullptr) {
    Progress progress{};
    for (;;) {
      Progress next{};
      bool done = false;
      const auto body = [&](engine::Transaction& transaction) -> Task<Result<>> {
        next = progress;
        done = true;
        NEAP_CO_LET(auto value, co_await FindHead(transaction, id_, family_, key_));
        if (!value) co_return {};
        Kind collection(transaction, {family_, key_}, type_);
        NEAP_CO_TRY(collection.Load(std::move(value)));
        NEAP_CO_LET(done, co_await step(collection, next));
        if constexpr (std::same_as<Kind, Table>) {
          co_return collection.Save();
        } else {
          co_return co_await collection.Save();
        }
      };
      NEAP_CO_TRY(co_await Write(body));
      if (last != nullptr) *last = next;
      if (done) co_return {};
      progress = std::move(next);
    }
  }

  // A write that overtakes the body makes pages seem lost. The engine then runs it again, but only
  // if it has not failed.
  Task<Result<>> Write(engine::Engine::Body body) {
    Result<> outcome;
    const auto attempt = [&](engine::Transaction& transaction) -> Task<Result<>> {
      outcome = co_await body(transaction);
      if (outcome || outcome.error().kind != ErrorKind::kInvalid) co_return outcome;
      transaction.Undo(0);
      co_return {};
    };
    NEAP_CO_TRY(
        co_await engine_.Transact({.writes = true, .meter = &meter_, .upkeep = true}, attempt));
    co_return outcome;
  }

  engine::Engine& engine_;
  Meter& meter_;
  engine::CollectionId id_;
  FamilyIndex family_;
  std::string key_;
  Type type_{};
  std::uint64_t dropped_bytes_ = 0;
};

class Round {
 public:
  Round(io::Runtime& runtime, engine::Engine& engine) : engine_(engine), meter_(runtime) {}

  Task<Result<>> Run() {
    NEAP_CO_TRY(co_await Scan(0, {}, 0));
    for (FamilyIndex family = 0; family < families_; ++family) {
      if (family != hidden_) NEAP_CO_TRY(co_await ByHeads(family));
    }
    co_return co_await ByMembers();
  }

  [[nodiscard]] std::uint64_t dropped_bytes() const { return dropped_bytes_; }

 private:
  Task<Result<>> ByHeads(FamilyIndex family) {
    for (std::optional<std::string> next = ""; next;) {
      NEAP_CO_LET(engine::Page page, co_await Scan(family, {*std::move(next)}, kPageKeys));
      for (const auto& [key, value] : page.items) {
        // A string may look like a head. The mender then finds none.
        const auto id = IdOf({.bytes = value, .typed = true});
        if (id) NEAP_CO_TRY(co_await MendOnce(*id, {family, key.view()}));
      }
      next = std::move(page.next);
    }
    co_return {};
  }

  // A head may have been renamed to where the search had already been.
  Task<Result<>> ByMembers() {
    for (engine::IdWalk walk(engine::AllMembers(), std::bind_front(&Round::ScanMembers, this));;) {
      NEAP_CO_LET(const std::optional<engine::CollectionId> id, co_await walk.Next());
      if (!id) co_return {};
      NEAP_CO_TRY(co_await MendOnce(*id, {}));
    }
  }

  Task<Result<engine::Page>> ScanMembers(engine::KeyRange range, std::size_t limit) {
    return Scan(hidden_, std::move(range), limit);
  }

  Task<Result<>> MendOnce(engine::CollectionId id, Name name) {
    if (mended_.contains(id)) co_return {};
    Mender mender(engine_, meter_, id, name);
    NEAP_CO_LET(const bool found, co_await mender.Run());
    if (found) mended_.insert(id);
    dropped_bytes_ += mender.dropped_bytes();
    co_return {};
  }

  Task<Result<engine::Page>> Scan(FamilyIndex family, engine::KeyRange range, std::size_t limit) {
    engine::Page page;
    const auto scan = [&](engine::Transaction& transaction) -> Task<Result<>> {
      families_ = transaction.all_families();
      hidden_ = transaction.hidden_family();
      NEAP_CO_LET(
          page, co_await transaction.Scan(family, range, limit, engine::Contents::kKeysAndValues));
      co_return {};
    };
    NEAP_CO_TRY(co_await engine_.Transact({.meter = &meter_, .upkeep = true}, scan));
    co_return page;
  }

  engine::Engine& engine_;
  engine::ChoreMeter meter_;
  std::size_t families_ = 0;
  FamilyIndex hidden_ = 0;
  std::set<engine::CollectionId> mended_;
  std::uint64_t dropped_bytes_ = 0;
};

}  // namespace

Task<Result<std::optional<engine::Value>>> FindHead(engine::Transaction& transaction,
                                                    engine::CollectionId id, FamilyIndex& family,
                                                    std::string& key) {
  const std::string prefix = engine::PrefixOf(id);
  NEAP_CO_LET(const auto first, co_await transaction.Get(transaction.hidden_family(), prefix));
  if (first) {
    NEAP_CO_LET(const engine::Owner owner, Decode<engine::Owner>(first->bytes));
    if (owner.family >= transaction.all_families()) co_return std::nullopt;
    family = owner.family;
    key = owner.key;
  }
  NEAP_CO_LET(auto value, co_await transaction.Get(family, key));
  co_return value&& IdOf(*value) == id ? value : std::nullopt;
}

// Like the one that ends it, this write is not slowed: the damage may be what holds up flushes.
Task<Result<std::vector<FileId>>> AnnounceLoss(engine::Engine& engine,
                                               const engine::Manifest& manifest,
                                               std::span<const FileId> files) {
  std::vector<FileId> of_members;
  const auto announce = [&](engine::Transaction& transaction) -> Task<Result<>> {
    const FamilyIndex hidden = transaction.hidden_family();
    of_members.clear();
    if (hidden < manifest.families.size()) {
      for (const FileInfo& held : engine::Files({.families = {manifest.families[hidden]}})) {
        if (std::ranges::count(files, held.id) > 0) of_members.push_back(held.id);
      }
    }
    if (of_members.empty() && transaction.format() < Format::kV6) co_return {};
    // It is written even if it stays as it is, since that ends the archive's log.
    bool unmended = !of_members.empty();
    if (!unmended) {
      NEAP_CO_LET(const auto earlier, co_await transaction.Get(hidden, kUnmendedKey));
      unmended = earlier.has_value();
    }
    if (unmended) {
      transaction.Put(hidden, kUnmendedKey, "", std::nullopt);
    } else {
      transaction.Delete(hidden, kUnmendedKey);
    }
    co_return {};
  };
  NEAP_CO_TRY(co_await engine.Transact({.upkeep = true}, announce));
  co_return of_members;
}

Task<Result<std::uint64_t>> MendAll(io::Runtime& runtime, engine::Engine& engine) {
  Round round(runtime, engine);
  NEAP_CO_TRY(co_await round.Run());
  const auto end = [&engine](engine::Transaction& transaction) -> Task<Result<>> {
    // The child must find the announcement, since its collections were hidden from the round.
    if (engine.ceding()) co_return Fail(ErrorKind::kUnavailable, "it is being split");
    NEAP_CO_LET(const auto unmended,
                co_await transaction.Get(transaction.hidden_family(), kUnmendedKey));
    if (unmended) transaction.Delete(transaction.hidden_family(), kUnmendedKey);
    co_return {};
  };
  NEAP_CO_TRY(co_await engine.Transact({.upkeep = true}, end));
  NEAP_CO_TRY(co_await engine.Flush());
  co_return round.dropped_bytes();
}

Task<Result<>> MendIfAnnounced(io::Runtime& runtime, engine::Engine& engine) {
  std::optional<engine::Value> unmended;
  const auto look = [&](engine::Transaction& transaction) -> Task<Result<>> {
    NEAP_CO_LET(unmended, co_await transaction.Get(transaction.hidden_family(), kUnmendedKey));
    co_return {};
  };
  NEAP_CO_TRY(co_await engine.Transact({}, look));
  if (!unmended) co_return {};
  NEAP_CO_TRY(co_await MendAll(runtime, engine));
  co_return {};
}

}  // namespace neap::collections
