// host/shards/shard_set.h: a host's shards, as its main loop makes them, asks them and watches
// them.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "host/shards/shard.h"
#include "host/shards/usher.h"

namespace neap::host {

// Call Close before destroying anything that was given to it, or to its handlers.
class ShardSet {
 public:
  // It begins with one, on the main loop.
  explicit ShardSet(const Shard::Parts& parts);
  ~ShardSet();

  // Before the replicas are opened: gives the databases to so many shards on further loops.
  Task<Result<>> Spread(std::uint32_t count);
  // Once this start is in the catalog, and before any replica hears from there.
  void ShareIncarnation();
  // Once the replicas are open: listens, and starts each shard.
  Task<Result<>> Start();
  // Returns once any shard can't go on, or has long been stuck.
  Task<Error> AwaitFailure();
  // See Shard::GiveUpDuties and Shard::Drain.
  Task<> HandOver();
  void Close();

  [[nodiscard]] Shard& main() { return main_; }
  // Whether every shard has been Replicas::Accounted. With several, it is a moment behind.
  [[nodiscard]] bool Accounted();

  // As Shards::AskAll, for work that takes a Shard&.
  template <class Work, class T = io::internal::Awaited<std::invoke_result_t<Work&, Shard&>>::Type>
  auto AskAll(Work work) {
    return shards().AskEach<T>([&](std::uint32_t index) { return Ask(index, work); });
  }
  // Has each loop's Shard::Describe add to it.
  template <class Report>
  Task<Report> Describe(Report report) {
    main_.Describe(report);
    for (std::uint32_t index = 0; index < further_.size(); ++index) {
      auto add = [report = std::move(report)](Shard& shard) mutable {
        shard.Describe(report);
        return std::move(report);
      };
      report = co_await Ask(index, std::move(add));
    }
    co_return report;
  }

  // For the simulation, which looks on from outside all loops. No part of the host may use it.
  [[nodiscard]] Shard& Peek(std::uint32_t index) { return *owners_[index]; }

 private:
  struct Further;

  [[nodiscard]] const replication::Shards& shards() { return main_.replicas().shards(); }
  template <class Work>
  auto Ask(std::uint32_t index, Work work) {
    return shards().Ask(index, [work = std::move(work), shard = owners_[index]](
                                   replication::Replicas&) mutable { return work(*shard); });
  }
  // `work` takes a Further&.
  template <class Work>
  void TellFurther(const Work& work);
  Task<> ShareDirectory();
  Task<> DivideMemory();
  Task<Error> Watch(std::uint32_t index);

  const Shard::Parts parts_;
  std::unique_ptr<io::Loops> loops_;
  Shard main_;
  // Each may be used only on its own loop.
  std::vector<Further*> further_;
  std::vector<Shard*> owners_{&main_};
  std::vector<bool> accounted_;
  std::optional<Usher> usher_;
  Promise<Error> failure_;
  Scope scope_;
};

}  // namespace neap::host
