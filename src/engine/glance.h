// engine/glance.h: a transaction for reading single keys from another thread, while the loop stands
// still. It changes nothing and never waits. Whatever would need either makes it give up, and the
// request is then run on the loop.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "engine/context.h"
#include "engine/lines.h"
#include "engine/memtable.h"
#include "engine/transaction.h"
#include "engine/tree.h"

namespace neap::engine {

class Glance final : public Transaction {
 public:
  // The database's time. Absent while the replicas' clocks disagree.
  using Clock = absl::FunctionRef<std::optional<Instant>()>;

  // It keeps the references, and `clock`.
  Glance(const Context& context, const Memtables& memtables, const Tree& tree, const Lines& lines,
         GlanceDepth depth, Clock clock)
      : context_(context),
        memtables_(memtables),
        tree_(tree),
        lines_(lines),
        depth_(depth),
        clock_(clock) {}

  Glance(const Glance&) = delete;
  Glance& operator=(const Glance&) = delete;
  ~Glance();

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] Meter& meter() const override { return allowance_; }
  [[nodiscard]] Format format() const override { return context_.shared.runtime.format(); }
  [[nodiscard]] std::size_t all_families() const override { return tree_.families(); }
  [[nodiscard]] FamilyIndex hidden_family() const override {
    return context_.settings.hidden_family();
  }
  [[nodiscard]] const SlotSet* slots() const override { return context_.slots(); }

  // The value is good only until the loop goes on.
  Task<Result<std::optional<Value>>> Get(FamilyIndex family, std::string_view key) override;

  Task<Result<Page>> Scan(FamilyIndex, KeyRange, std::size_t, Contents) override {
    co_return GiveUp();
  }
  Task<Result<Listing>> List(FamilyIndex, Query) override { co_return GiveUp(); }
  Task<Result<Tally>> Count(FamilyIndex, std::string) override { co_return GiveUp(); }
  Task<Result<Tallies>> CountFamilies(std::vector<FamilyIndex>, std::string) override {
    co_return GiveUp();
  }
  Mark Watch(FamilyIndex, std::string_view) override { return GiveUp(), Mark{}; }
  std::optional<bool> WrittenSince(FamilyIndex, std::string_view, Mark) override {
    return GiveUp(), std::nullopt;
  }
  Task<> AwaitPut(const Vigil&) override { co_return void(GiveUp()); }
  [[nodiscard]] bool has_ready_keys() const override { return lines_.has_ready_keys(); }
  [[nodiscard]] bool Awaited(FamilyIndex family, std::string_view key) const override {
    return lines_.Awaited(HashOf(family, key));
  }
  Task<> GiveWay(FamilyIndex, std::string_view, KeyUse) override { co_return void(GiveUp()); }
  std::uint64_t Draw() override { return GiveUp(), 0; }
  void Put(FamilyIndex, const table::Entry&) override { GiveUp(); }
  void Delete(FamilyIndex, std::string_view) override { GiveUp(); }
  void DeleteRange(FamilyIndex, KeyRange) override { GiveUp(); }
  [[nodiscard]] std::size_t written_bytes() const override { return 0; }
  void AskForMending() override { GiveUp(); }
  void Undo(std::size_t) override {}

  [[nodiscard]] bool gave_up() const { return allowance_.starved() || guessed_; }
  // The newest log entry that it read.
  [[nodiscard]] LogIndex observed_index() const { return observed_index_; }

 private:
  // The loop may be waiting, and nobody is charged for the memory, so both are tightly bounded.
  class Allowance final : public Meter {
   public:
    bool Take(std::size_t bytes) override;
    void Give(std::size_t bytes) override { taken_bytes_ -= bytes; }
    [[nodiscard]] bool starved() const override { return starved_; }
    void Spend(std::size_t cost) override;
    [[nodiscard]] bool MustRest() override { return starved_; }
    Task<> Rest() override { co_await std::suspend_always(); }

    void Starve() { starved_ = true; }

   private:
    std::size_t taken_bytes_ = 0;
    std::size_t cost_ = 0;
    bool starved_ = false;
  };

  Failure GiveUp() const;  // NOLINT(modernize-use-nodiscard)
  [[nodiscard]] std::optional<table::Found> Find(FamilyIndex family, std::string_view key);

  const Context& context_;
  const Memtables& memtables_;
  const Tree& tree_;
  const Lines& lines_;
  GlanceDepth depth_;
  Clock clock_;
  mutable std::optional<Instant> now_;  // Most reads never ask.
  mutable Allowance allowance_;
  LogIndex observed_index_ = 0;
  bool guessed_ = false;  // It has called a key absent whose block has yet to be fetched.
};

}  // namespace neap::engine
