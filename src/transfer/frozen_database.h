// transfer/frozen_database.h: one moment of a database, read from copies of its files with no
// engine. It is a transaction that can only get and scan, which is all that reading a collection
// takes.
#pragma once

#include <memory>
#include <vector>

#include "engine/manifest.h"
#include "engine/transaction.h"
#include "table/merging_cursor.h"
#include "table/run.h"
#include "transfer/scratch.h"

namespace neap::transfer {

class FrozenDatabase final : public engine::Transaction {
  struct Slice {
    std::string start;
    std::vector<std::shared_ptr<table::Run>> runs;  // All that speak for it, newest first.
  };

 public:
  // The live entries of a family, in order.
  class Walk {
   public:
    Walk(const FrozenDatabase& database, FamilyIndex family, std::string_view start);
    // Null after the last. The entry is good until the next call.
    Task<Result<const table::Entry*>> Next();

   private:
    table::Expiry now_;
    std::span<const Slice> slices_;  // From the present one on.
    std::string start_;
    std::unique_ptr<table::MergingCursor> cursor_;
  };

  // Keys that end by `now` have expired.
  FrozenDatabase(FamilyIndex hidden_family, Instant now) : hidden_(hidden_family), now_(now) {}

  // The files must outlive it.
  Task<Result<>> Open(const engine::Manifest& manifest, const ScratchFiles& files);

  [[nodiscard]] Instant now() const override { return now_; }
  [[nodiscard]] Format format() const override { return kNewestFormat; }
  [[nodiscard]] FamilyIndex hidden_family() const override { return hidden_; }
  Task<Result<std::optional<engine::Value>>> Get(FamilyIndex family, std::string_view key) override;
  Task<Result<engine::Page>> Scan(FamilyIndex family, engine::KeyRange range, std::size_t limit,
                                  engine::Contents contents) override;

 private:
  [[noreturn]] static void Forbidden();
  // NOLINTBEGIN(readability-named-parameter)
  std::uint64_t Draw() override { Forbidden(); }
  Task<Result<engine::Listing>> List(FamilyIndex, engine::Query) override { Forbidden(); }
  Task<Result<engine::Tally>> Count(FamilyIndex, std::string) override { Forbidden(); }
  Task<Result<engine::Tallies>> CountFamilies(std::vector<FamilyIndex>, std::string) override {
    Forbidden();
  }
  engine::Mark Watch(FamilyIndex, std::string_view) override { Forbidden(); }
  std::optional<bool> WrittenSince(FamilyIndex, std::string_view, engine::Mark) override {
    Forbidden();
  }
  Task<> AwaitPut(const engine::Vigil&) override { Forbidden(); }
  void Put(FamilyIndex, const table::Entry&) override { Forbidden(); }
  void Delete(FamilyIndex, std::string_view) override { Forbidden(); }
  void DeleteRange(FamilyIndex, engine::KeyRange) override { Forbidden(); }
  void Undo(std::size_t) override { Forbidden(); }
  // NOLINTEND(readability-named-parameter)
  [[nodiscard]] std::size_t written_bytes() const override { return 0; }

  Task<Result<std::shared_ptr<table::Run>>> OpenRun(const engine::Run& run,
                                                    const ScratchFiles& files);

  FamilyIndex hidden_;
  Instant now_;
  table::Cache cache_{64 * kMiB};
  std::vector<std::vector<Slice>> families_;
};

}  // namespace neap::transfer
