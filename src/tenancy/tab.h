// tenancy/tab.h: the meter of one batch of commands on its primary, from its start to its answer.
#pragma once

#include <memory>
#include <optional>

#include "base/meter.h"
#include "tenancy/rations.h"
#include "tenancy/shares.h"

namespace neap::tenancy {

class Tab final : public Meter {
 public:
  explicit Tab(std::shared_ptr<Share> share)
      : share_(std::move(share)), claim_(Use::kWork, share_->account), pace_(share_->line) {}
  ~Tab() override {
    if (partition_) share_->partitions_work_ns[*partition_] += pace_.spent();
  }

  bool Take(std::size_t bytes) override;
  void Give(std::size_t bytes) override { used_bytes_ -= bytes; }
  [[nodiscard]] bool starved() const override { return wanted_bytes_ > 0; }

  void Spend(std::size_t cost) override { pace_.Spend(cost); }
  void NoteRead(std::size_t keys, std::size_t bytes) override {
    usage_.keys += keys;
    usage_.read_bytes += bytes;
  }
  void EndCommand(bool sent_again) override {
    if (sent_again) usage_ = earlier_usage_;
    earlier_usage_ = usage_;
  }
  [[nodiscard]] std::size_t spent() const override { return pace_.spent() - spent_before_; }
  [[nodiscard]] bool MustRest() override { return pace_.Exceeds(Turns::kLoneSlice); }
  [[nodiscard]] bool ShouldRest() override { return pace_.Exceeds(Turns::kSharedSlice); }
  Task<> Rest() override;
  [[nodiscard]] bool crowded() const override { return share_->line.turns().shared(); }

  void Begin() override;
  void End() override { pace_.ReadClock(); }
  Task<Result<>> AwaitMemory() override;
  void Logged(std::size_t bytes) override;
  [[nodiscard]] bool backlogged() const override;
  Task<> AwaitCommits() override;

  void set_partition(DbId id) { partition_ = id; }
  [[nodiscard]] Account& account() const { return *share_->account; }
  // Since it last began.
  [[nodiscard]] const Usage& usage() const { return usage_; }
  // How long it has worked, without its waits, or the tries that others' writes spoiled.
  [[nodiscard]] std::chrono::nanoseconds worked() const { return (pace_.spent() - spoiled_) * 1ns; }
  // Whether it has needed more memory than its tenant can ever have on this host.
  [[nodiscard]] bool outgrown() const { return outgrown_; }
  // Its claim, cut down to the bytes of a reply that has yet to be sent.
  [[nodiscard]] Claim Keep(std::size_t bytes);

 private:
  [[nodiscard]] std::size_t most_uncommitted_bytes() const;

  std::shared_ptr<Share> share_;
  std::optional<DbId> partition_;
  Claim claim_;
  std::size_t used_bytes_ = 0;
  std::size_t wanted_bytes_ = 0;  // When it was refused.
  bool outgrown_ = false;

  Pace pace_;
  std::size_t spent_before_ = 0;
  std::size_t spoiled_ = 0;
  bool awaited_memory_ = false;  // Since it last began.
  Usage usage_;
  Usage earlier_usage_;  // Before the current command.
  bool rested_ = false;
  std::optional<Window::Place> logged_;
  std::optional<Turns::RightOfWay> right_of_way_;
};

}  // namespace neap::tenancy
