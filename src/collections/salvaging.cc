#include "collections/salvaging.h"

#include <algorithm>
#include <map>

#include "base/sync.h"
#include "collections/keys.h"
#include "collections/mending.h"
#include "engine/chore_meter.h"
#include "engine/id_walk.h"

namespace neap::collections {
namespace {

using engine::CollectionId;

constexpr std::size_t kPageKeys = 256;

// A read that meets damage waits for a repair before it fails, so many must wait together.
constexpr std::size_t kLooksAtOnce = 1024;

template <class T>
bool IsDamage(const Result<T>& result) {
  return !result && (result.error().kind == ErrorKind::kDamaged ||
                     result.error().kind == ErrorKind::kUnavailable);
}

// Weighs the collections whose heads are at risk. Once a head is gone, its members may go at any
// time.
class Scales {
 public:
  Scales(io::Runtime& runtime, engine::Engine& engine)
      : runtime_(runtime), engine_(engine), meter_(runtime) {}

  // Damage that the operator was not told of ends the weighing, but not the salvage.
  Task<Result<>> Before() {
    const Result<> weighed = co_await WeighAll();
    co_return IsDamage(weighed) ? Result<>() : weighed;
  }

  // The bytes of those that have lost their heads since.
  Task<Result<std::uint64_t>> After() {
    std::vector<CollectionId> ids;
    ids.reserve(at_risk_.size());
    for (const auto& [id, bytes] : at_risk_) ids.push_back(id);
    NEAP_CO_LET(ids, co_await ThoseWhoseHeadIs(Head::kAbsent, std::move(ids)));
    std::uint64_t lost_bytes = 0;
    for (const CollectionId id : ids) lost_bytes += at_risk_.at(id);
    co_return lost_bytes;
  }

 private:
  enum class Head : std::uint8_t { kPresent, kAbsent, kUnreadable };

  Task<Result<>> WeighAll() {
    std::vector<CollectionId> ids;
    for (engine::IdWalk walk(engine::AllMembers(), std::bind_front(&Scales::Scan, this));;) {
      NEAP_CO_LET(const std::optional<CollectionId> id, co_await walk.Next());
      if (!id) break;
      ids.push_back(*id);
    }
    NEAP_CO_LET(ids, co_await ThoseWhoseHeadIs(Head::kUnreadable, std::move(ids)));
    for (const CollectionId id : ids) {
      for (engine::KeyRange rest = engine::MembersOf(id); !rest.empty();) {
        NEAP_CO_LET(const engine::Page page, co_await Scan(rest, kPageKeys));
        for (const auto& [key, value] : page.items) at_risk_[id] += key.size() + value.size();
        rest.start = page.next.value_or(*rest.end);
      }
    }
    co_return {};
  }

  Task<Result<std::vector<CollectionId>>> ThoseWhoseHeadIs(Head wanted,
                                                           std::vector<CollectionId> ids) {
    std::vector<CollectionId> found;
    NEAP_CO_TRY(co_await ForEach(ids.size(), kLooksAtOnce, [&](std::size_t i) -> Task<Result<>> {
      co_await io::Yield(runtime_);
      NEAP_CO_LET(const Head head, co_await HeadOf(ids[i]));
      if (head == wanted) found.push_back(ids[i]);
      co_return {};
    }));
    co_return found;
  }

  Task<Result<Head>> HeadOf(CollectionId id) {
    bool present = false;
    const auto look = [&](engine::Transaction& transaction) -> Task<Result<>> {
      FamilyIndex family = 0;
      std::string key;
      NEAP_CO_LET(const auto head, co_await FindHead(transaction, id, family, key));
      present = head.has_value();
      co_return {};
    };
    const Result<LogIndex> looked = co_await engine_.Transact({.upkeep = true}, look);
    if (IsDamage(looked)) co_return Head::kUnreadable;
    NEAP_CO_TRY(looked);
    co_return present ? Head::kPresent : Head::kAbsent;
  }

  Task<Result<engine::Page>> Scan(engine::KeyRange range, std::size_t limit) {
    engine::Page page;
    const auto scan = [&](engine::Transaction& transaction) -> Task<Result<>> {
      NEAP_CO_LET(page, co_await transaction.Scan(transaction.hidden_family(), range, limit,
                                                  engine::Contents::kKeysAndValues));
      co_return {};
    };
    NEAP_CO_TRY(co_await engine_.Transact({.meter = &meter_, .upkeep = true}, scan));
    co_return page;
  }

  io::Runtime& runtime_;
  engine::Engine& engine_;
  engine::ChoreMeter meter_;
  std::map<CollectionId, std::uint64_t> at_risk_;
};

}  // namespace

Task<Result<engine::Salvaged>> SalvageStep(io::Runtime& runtime, engine::Engine& engine,
                                           engine::Manifest manifest, std::vector<FileId> files,
                                           engine::Mend mend) {
  // The members' files come first, so that what is left of them can be weighed.
  NEAP_CO_LET(const std::vector<FileId> of_members, co_await AnnounceLoss(engine, manifest, files));
  engine::Salvaged salvaged;
  if (!of_members.empty()) {
    NEAP_CO_LET(salvaged, co_await engine.Salvage(of_members, mend));
    if (salvaged.files > 0) co_return salvaged;
  }
  Scales scales(runtime, engine);
  const std::vector<FileInfo> held = engine::Files(manifest);
  if (std::ranges::find_first_of(held, files, {}, &FileInfo::id) != held.end()) {
    NEAP_CO_TRY(co_await scales.Before());
    // The archive may have taken a snapshot meanwhile, and its log must end after that too.
    NEAP_CO_TRY(co_await AnnounceLoss(engine, manifest, files));
  }
  NEAP_CO_LET(salvaged, co_await engine.Salvage(std::move(files), std::move(mend)));
  auto rest = salvaged.files > 0 ? scales.After() : MendAll(runtime, engine);
  NEAP_CO_LET(const std::uint64_t cut_off_bytes, co_await std::move(rest));
  salvaged.lost_bytes += cut_off_bytes;
  co_return salvaged;
}

}  // namespace neap::collections
