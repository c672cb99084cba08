// os/annex.h: a thread with an event loop of its own, beside a node's main loop.
#pragma once

#include <memory>
#include <thread>

#include "io/annex.h"
#include "io/scheduled.h"
#include "os/connection.h"
#include "os/door.h"
#include "os/runtime.h"

namespace neap::os {

class Annex final : public io::Annex, public io::Scheduled, Runtime::Wakeup {
 public:
  Annex(Runtime& main, Runtime::Descriptors descriptors);
  Annex(const Annex&) = delete;
  Annex& operator=(const Annex&) = delete;
  ~Annex() override;

  [[nodiscard]] io::Runtime& runtime() override { return runtime_; }
  [[nodiscard]] Duration Queued() const override;
  void House(std::shared_ptr<void> resident) override;
  void Post(Callback callback) override;
  void PostBack(Callback callback) override;
  void Visit(const Callback& look) override;
  [[nodiscard]] bool awaited() const override { return door_.awaited(); }

  [[nodiscard]] Connection::Shared& connections() { return connections_; }

 private:
  void Run();
  void Make() override { runtime_.Wake(); }

  Door door_;
  Runtime& main_;
  const std::thread::id main_thread_ = std::this_thread::get_id();
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>(true);  // Used on the main loop.

  Runtime runtime_;
  Connection::Shared connections_{runtime_};
  std::shared_ptr<void> resident_;
  Promise<bool> stopped_;
  Descriptor statistics_;  // The scheduler's, for the thread.
  std::atomic<bool> has_statistics_ = false;
  std::thread thread_;
};

}  // namespace neap::os
