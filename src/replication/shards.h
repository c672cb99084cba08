// replication/shards.h: the way from one loop of a host to the replicas on all of them.
//
// A *shard* is a loop that owns some databases whole. With one, that is the main loop, and all that
// is asked here is done at once. With several, the main loop owns no database, and keeps the disks
// and the catalog for them. See docs/cores.md.
//
// Work takes a `Replicas&`, and runs on that one's loop. It must own, by value, all that it uses of
// the caller's. What one loop tells or asks another begins in that order. A shard that is stuck
// gives no answer, so nothing here ever speaks for only some of them.
#pragma once

#include <cstdint>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/stretch.h"
#include "base/sync.h"
#include "io/call.h"

namespace neap::replication {

class Replicas;

class Shards {
 public:
  struct Member {
    io::Loop* loop = nullptr;
    Replicas* replicas = nullptr;  // Only that loop may use it.
  };
  template <class Work>
  using Answer = io::internal::Awaited<std::invoke_result_t<Work&, Replicas&>>::Type;

  explicit Shards(Replicas& own) : members_{{nullptr, &own}} {}

  // Before any replica is opened. The members are the shards in order, and then the main loop.
  void Join(std::vector<Member> members, std::uint32_t own) {
    stretch_ = {own, static_cast<std::uint32_t>(members.size() - 1)};
    members_ = std::move(members);
  }

  [[nodiscard]] const Stretch& stretch() const { return stretch_; }
  [[nodiscard]] std::uint32_t count() const { return stretch_.count; }
  [[nodiscard]] bool several() const { return members_.size() > 1; }
  [[nodiscard]] bool Owns(DbId id) const { return stretch_.Owns(id); }
  // These three are indexes.
  [[nodiscard]] std::uint32_t own() const { return stretch_.index; }
  [[nodiscard]] const Replicas& own_replicas() const { return *members_[own()].replicas; }
  [[nodiscard]] std::uint32_t main() const { return members_.size() - 1; }
  [[nodiscard]] std::uint32_t Of(DbId id) const { return ShardOf(id, count()); }
  [[nodiscard]] bool on_main() const { return own() == main(); }
  // If there are several.
  [[nodiscard]] const Member& member(std::uint32_t index) const { return members_[index]; }
  [[nodiscard]] io::Loop& loop(std::uint32_t index) const { return *members_[index].loop; }

  // `work` returns a value or a task. Cancelling the caller cancels that.
  template <class Work>
  Task<Answer<Work>> Ask(std::uint32_t index, Work work) const {
    auto bound = [work = std::move(work), replicas = members_[index].replicas]() mutable {
      return work(*replicas);
    };
    if (index == own()) return RunHere<Answer<Work>>(std::move(bound));
    return io::Call(loop(own()), loop(index), std::move(bound));
  }
  // Each shard gets a copy of `work`. The answers are in their order.
  template <class Work>
  auto AskAll(Work work) const {
    return AskEach<Answer<Work>>([&](std::uint32_t index) { return Ask(index, work); });
  }
  // The same, for a caller that makes each shard's task itself, at once.
  template <class T, class Make>
  auto AskEach(const Make& make) const {
    std::vector<Task<T>> tasks;
    tasks.reserve(count());
    for (std::uint32_t index = 0; index < count(); ++index) tasks.push_back(make(index));
    return Gather(std::move(tasks));
  }

  template <class Work>
  void Tell(std::uint32_t index, Work work) const {
    if (index == own()) return work(*members_[index].replicas);
    loop(own()).Post(loop(index),
                     [work = std::move(work), replicas = members_[index].replicas]() mutable {
                       work(*replicas);
                     });
  }
  template <class Work>
  void TellAll(const Work& work) const {
    for (std::uint32_t index = 0; index < count(); ++index) Tell(index, work);
  }
  // The main loop, to all that are not itself.
  template <class Work>
  void TellIfMain(const Work& work) const {
    if (several() && on_main()) TellAll(work);
  }

 private:
  template <class T, class Work>
  static Task<T> RunHere(Work work) {
    if constexpr (io::internal::Awaited<std::invoke_result_t<Work&>>::kTask) {
      co_return co_await work();
    } else {
      co_return work();
    }
  }
  template <class T>
  static Task<std::vector<T>> Gather(std::vector<Task<T>> tasks) {
    if (tasks.size() > 1) co_return co_await WhenAll(std::move(tasks));
    std::vector<T> answers;
    answers.push_back(co_await tasks.front());
    co_return answers;
  }
  static Task<bool> Ended(Task<> task) {
    co_await task;
    co_return true;
  }
  static Task<> Gather(std::vector<Task<>> tasks) {
    std::vector<Task<bool>> ends;
    ends.reserve(tasks.size());
    for (Task<>& task : tasks) ends.push_back(Ended(std::move(task)));
    co_await Gather(std::move(ends));
  }

  std::vector<Member> members_;
  Stretch stretch_;
};

}  // namespace neap::replication
