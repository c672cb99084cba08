// Databases in maps, behind redis::Backend, with faults to order.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "engine/patch.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/cursors.h"

namespace neap::redis {

struct MemoryDatabase {
  using Key = std::pair<FamilyIndex, std::string>;

  static constexpr std::string_view kPassword = "secret";
  static constexpr std::size_t kFamilies = 3;
  // Small, so that commands have to go through several.
  static constexpr std::size_t kPageKeys = 7;

  std::map<Key, engine::Value> values;
  std::map<Key, LogIndex> written_at;
  engine::Mark mark;
  Random random{1};
  Whereabouts whereabouts{"10.0.0.1:7400", {"10.0.0.2:7400", "10.0.0.3:7400"}};

  // If this returns an error, the batch fails with it. With kUnknown it is applied first.
  std::function<Result<>(const Batch&)> fault;
  Duration delay{};
  std::size_t batches = 0;
  std::size_t reads = 0;
};

// Changes the database in place, and undoes that unless it is committed.
class MemoryTransaction final : public engine::Transaction {
 public:
  using Key = MemoryDatabase::Key;

  MemoryTransaction(MemoryDatabase& database, Instant now) : database_(database), now_(now) {}
  ~MemoryTransaction() { Undo(0); }

  void Commit() {
    if (!undo_.empty()) ++database_.mark.index;
    for (const auto& [key, old, before] : undo_) database_.written_at[key] = database_.mark.index;
    undo_.clear();
  }

  [[nodiscard]] Instant now() const override { return now_; }
  [[nodiscard]] Format format() const override { return kNewestFormat; }
  [[nodiscard]] FamilyIndex hidden_family() const override { return MemoryDatabase::kFamilies; }
  std::uint64_t Draw() override { return database_.random.Next(); }
  engine::Mark Watch(FamilyIndex /*family*/, std::string_view /*key*/) override {
    return database_.mark;
  }

  Task<Result<std::optional<engine::Value>>> Get(FamilyIndex family,
                                                 std::string_view key) override {
    ++database_.reads;
    const auto found = database_.values.find({family, std::string(key)});
    if (found == database_.values.end() || !Live(found->second)) co_return std::nullopt;
    co_return found->second;
  }

  Task<Result<engine::Page>> Scan(FamilyIndex family, engine::KeyRange range, std::size_t limit,
                                  engine::Contents /*contents*/) override {
    engine::Page page;
    for (auto at = database_.values.lower_bound({family, range.start}); Within(at, family, range);
         ++at) {
      if (page.items.size() == limit) {
        page.next = at->first.second;
        break;
      }
      if (Live(at->second)) page.items.push_back({Bytes(at->first.second), at->second.bytes});
    }
    co_return page;
  }

  Task<Result<engine::Listing>> List(FamilyIndex family, engine::Query query) override {
    NEAP_CO_LET(const auto page, co_await Scan(family, query.range, query.limit, query.contents));
    const bool with_values = query.contents == engine::Contents::kKeysAndValues;
    engine::Listing::Piece piece;
    for (const auto& [key, value] : page.items) {
      const bool typed = database_.values.at({family, std::string(key.view())}).typed;
      if (query.Lists({.key = key.view(), .typed = typed}))
        piece.Add({key.view(), with_values ? value.view() : ""});
    }
    engine::Listing listing;
    listing.Add(std::move(piece));
    co_return listing;
  }

  Task<Result<engine::Tally>> Count(FamilyIndex family, std::string start) override {
    NEAP_CO_LET(const auto page,
                co_await Scan(family, {start}, MemoryDatabase::kPageKeys, engine::Contents::kKeys));
    co_return engine::Tally{page.items.size(), page.next};
  }

  std::optional<bool> WrittenSince(FamilyIndex family, std::string_view key,
                                   engine::Mark mark) override {
    if (mark.epoch != database_.mark.epoch) return std::nullopt;
    const auto found = database_.written_at.find({family, std::string(key)});
    return found != database_.written_at.end() && found->second > mark.index;
  }

  // It can't wait with its changes in place, so its tenant pauses afterwards.
  Task<Result<engine::Tallies>> CountFamilies(std::vector<FamilyIndex> families,
                                              std::string /*ticket*/) override {
    engine::Tallies tallies;
    for (const FamilyIndex family : families) {
      std::uint64_t& keys = tallies.families.emplace_back().keys;
      for (engine::Tally tally{.next = ""}; tally.next; keys += tally.keys) {
        NEAP_CO_LET(tally, co_await Count(family, *tally.next));
      }
    }
    co_return tallies;
  }
  Task<> AwaitPut(const engine::Vigil& /*vigil*/) override {
    waited = true;
    co_return;
  }

  void Put(FamilyIndex family, const table::Entry& entry) override {
    Key name(family, entry.key);
    engine::Value value{Bytes(std::string(entry.value)), entry.expiry, entry.typed};
    Delete(family, name.second);
    database_.values[std::move(name)] = std::move(value);
    written_bytes_ += entry.value.size();
  }

  bool Patch(FamilyIndex family, const table::Entry& entry, std::string_view base) override {
    const auto found = database_.values.find({family, std::string(entry.key)});
    if (found == database_.values.end() || found->second.bytes.data() != base.data()) return false;
    const std::optional<std::string> value = engine::Patched(base, entry.value);
    if (value) Put(family, {entry.key, *value, entry.expiry, false, entry.typed});
    return value.has_value();
  }

  void Delete(FamilyIndex family, std::string_view key) override {
    Key name(family, key);
    auto old = database_.values.extract(name);
    undo_.emplace_back(std::move(name), old ? std::optional(old.mapped()) : std::nullopt,
                       written_bytes_);
    written_bytes_ += key.size() + 1;
  }

  void DeleteRange(FamilyIndex family, engine::KeyRange range) override {
    for (auto at = database_.values.lower_bound({family, range.start});
         Within(at, family, range);) {
      Delete(family, (at++)->first.second);
    }
  }

  [[nodiscard]] std::size_t written_bytes() const override { return written_bytes_; }
  void Undo(std::size_t written_bytes) override {
    for (; !undo_.empty() && written_bytes_ > written_bytes; undo_.pop_back()) {
      const auto& [key, old, before] = undo_.back();
      written_bytes_ = before;
      database_.values.erase(key);
      if (old) database_.values[key] = *old;
    }
  }

  bool waited = false;

 private:
  [[nodiscard]] bool Live(const engine::Value& value) const {
    return !value.expiry || *value.expiry > std::chrono::floor<std::chrono::milliseconds>(now_);
  }

  [[nodiscard]] bool Within(std::map<Key, engine::Value>::iterator at, FamilyIndex family,
                            const engine::KeyRange& range) const {
    return at != database_.values.end() && at->first.first == family &&
           (!range.end || at->first.second < *range.end);
  }

  MemoryDatabase& database_;
  Instant now_;
  std::vector<std::tuple<Key, std::optional<engine::Value>, std::size_t>> undo_;
  std::size_t written_bytes_ = 0;
};

// Has the databases "acme" and "other". Their time stands still until a test moves it.
class MemoryBackend final : public Backend {
 public:
  MemoryBackend(io::Runtime& runtime, tenancy::Shares& shares)
      : runtime_(runtime), cursors_(runtime, shares) {}

  Task<Result<std::unique_ptr<Tenant>>> LogIn(std::string database, std::string password) override {
    if (database == out_of_reach) co_return Fail(ErrorKind::kUnavailable, "nobody answers");
    if (!databases.contains(database) || password != MemoryDatabase::kPassword) {
      co_return Fail(ErrorKind::kInvalid, "wrong database or password");
    }
    co_return std::make_unique<MemoryTenant>(*this, database);
  }

  Task<Result<Whereabouts>> Locate(std::string database, DbId /*id*/) override {
    ++locates;
    co_return databases.at(database).whereabouts;
  }

  Task<Result<std::string>> ListClientsElsewhere(DbId /*id*/, ClientQuery /*query*/) override {
    co_return "";
  }
  [[nodiscard]] Cursors& cursors() override { return cursors_; }

  // Only "acme" is led here.
  [[nodiscard]] std::optional<Glanced> Glance(DbId db, const Batch& batch,
                                              engine::GlanceDepth /*depth*/,
                                              std::string& out) const override {
    if (db != IdOf("acme")) return std::nullopt;
    MemoryDatabase copy = databases.at("acme");
    MemoryTransaction transaction(copy, now);
    if (!Execute(batch, transaction, out).RunAtOnce().value()) return std::nullopt;
    return runtime_.random().Chance(0.2) ? Glanced{} : Glanced{1, db};
  }
  // A few are refused, as when a primary steps down.
  void Confirm(DbId /*db*/, std::uint64_t /*mark*/, Instant /*right_until*/,
               std::function<void(bool)> told) override {
    runtime_.Schedule(runtime_.random().Between(0us, 200us),
                      std::bind_front(std::move(told), !runtime_.random().Chance(0.02)));
  }
  void OnGlanced(DbId /*db*/) override {}

  std::map<std::string, MemoryDatabase> databases{{"acme", {}}, {"other", {}}};
  Instant now{1'800'000'000s};
  std::size_t locates = 0;
  std::optional<std::string> out_of_reach;  // A name whose logins can't be judged.

 private:
  static DbId IdOf(const std::string& name) { return DbId{name == "acme" ? 1U : 2U}; }

  class MemoryTenant final : public Tenant {
   public:
    MemoryTenant(MemoryBackend& backend, std::string name)
        : backend_(backend), name_(std::move(name)), database_(backend.databases.at(name_)) {}

    [[nodiscard]] DbId id() const override { return IdOf(name_); }
    [[nodiscard]] const std::string& name() const override { return name_; }
    [[nodiscard]] std::size_t families() const override { return MemoryDatabase::kFamilies; }
    [[nodiscard]] std::uint64_t max_bytes() const override { return 0; }
    Task<Result<std::uint64_t>> Measure() override { co_return 0; }
    [[nodiscard]] Login login() const override { return {}; }
    [[nodiscard]] bool revoked() const override { return false; }
    [[nodiscard]] bool dropped() const override { return false; }

    Task<Result<>> Refresh() override { co_return {}; }
    Task<Result<std::size_t>> CountFollowers() override {
      co_return database_.whereabouts.followers.size();
    }
    [[nodiscard]] bool LeadsHere(PartitionIndex /*partition*/) const override {
      return name_ == "acme";
    }
    Task<Result<Leader>> FindLeader(PartitionIndex partition) override {
      co_return Leader{"primary", database_.whereabouts.primary, LeadsHere(partition), true};
    }

    Task<Result<>> Run(const Batch& batch, std::string& out, Caller* /*caller*/) override {
      ++database_.batches;
      if (database_.delay > 0s) co_await io::Sleep(backend_.runtime_, database_.delay);
      Result<> outcome = database_.fault ? database_.fault(batch) : Result<>();
      if (!outcome && outcome.error().kind != ErrorKind::kUnknown) co_return outcome;
      MemoryTransaction transaction(database_, backend_.now);
      NEAP_CO_TRY(co_await Execute(batch, transaction, out,
                                   {.cursors = &backend_.cursors_, .whole = id()}));
      transaction.Commit();
      if (transaction.waited) co_await io::Sleep(backend_.runtime_, 100ms);
      co_return outcome;
    }

   private:
    MemoryBackend& backend_;
    std::string name_;
    MemoryDatabase& database_;
  };

  io::Runtime& runtime_;
  Cursors cursors_;
};

}  // namespace neap::redis
