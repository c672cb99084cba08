// io/queued_loop.h: what every kind of Loop does alike. The kinds differ in how a bundle travels.
#pragma once

#include <atomic>
#include <memory>
#include <utility>
#include <vector>

#include "io/loop.h"

namespace neap::io {

class QueuedLoop : public Loop {
 public:
  using Bundle = std::vector<Callback>;

  QueuedLoop(Loops& loops, Runtime& runtime)
      : loops_(loops), runtime_(runtime), sending_(runtime) {}

  [[nodiscard]] Runtime& runtime() final { return runtime_; }
  [[nodiscard]] Loops& loops() final { return loops_; }
  void Post(Loop& there, Callback callback) final;
  void House(std::shared_ptr<void> resident) final { residents_.push_back(std::move(resident)); }
  [[nodiscard]] Scope& guests() final { return guests_; }

  // Any thread may call this. From now on the loop runs and sends no posts.
  void Halt() { halted_ = true; }
  // On the loop, once all have been halted.
  void End();

 protected:
  // On the sender. Has Run called on this loop, in the order in which that sender called this.
  virtual void Take(QueuedLoop& sender, Bundle bundle) = 0;
  void Run(Bundle bundle);

 private:
  void Send();

  Loops& loops_;
  Runtime& runtime_;
  std::atomic<bool> halted_ = false;
  std::vector<std::pair<QueuedLoop*, Bundle>> unsent_;
  Timer sending_;
  std::vector<std::shared_ptr<void>> residents_;
  Scope guests_;
};

// A main loop and further ones, all of one kind.
template <class Kind>
class LoopsOf : public Loops {
 public:
  [[nodiscard]] Loop& main() final { return *all_.front(); }
  [[nodiscard]] Loop& at(std::size_t index) final { return *all_.at(index + 1); }
  [[nodiscard]] std::size_t size() const final { return all_.size() - 1; }

  ~LoopsOf() override { LoopsOf::Stop(); }

  // The main loop comes first.
  template <class... Args>
  Kind& Add(Args&&... args) {
    return *all_.emplace_back(std::make_unique<Kind>(*this, std::forward<Args>(args)...));
  }

  void Stop() final {
    if (std::exchange(stopped_, true)) return;
    for (const auto& loop : all_) loop->Halt();
    for (std::size_t left = all_.size(); left > 0; --left) all_[left - 1]->Finish();
  }

 private:
  std::vector<std::unique_ptr<Kind>> all_;
  bool stopped_ = false;
};

}  // namespace neap::io
