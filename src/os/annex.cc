#include "os/annex.h"

#include <fcntl.h>

#include <array>
#include <cstdlib>

namespace neap::os {

Annex::Annex(Runtime& main, Runtime::Descriptors descriptors)
    : main_(main), runtime_(std::move(descriptors)), thread_([this] { Run(); }) {
  main_.AddDoor(door_);
}

Annex::~Annex() {
  *alive_ = false;
  door_.Seal();
  main_.RemoveDoor(door_);
  runtime_.Post([this] { stopped_.Set(true); });
  thread_.join();
}

void Annex::Run() {
  BeginThread("annex");
  if (main_.may_poll()) runtime_.AllowPolling();
  statistics_ = Descriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
  has_statistics_ = true;
  runtime_.Run(stopped_.Get());
  resident_.reset();
  connections_.closing.clear();
}

// The file has nanoseconds on a core, and then those in a queue.
Duration Annex::Queued() const {
  std::array<char, 80> text{};
  if (!has_statistics_ || pread(statistics_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
  char* second = nullptr;
  std::ignore = std::strtoll(text.data(), &second, 10);
  return Duration(std::strtoll(second, nullptr, 10) / 1000);
}

void Annex::House(std::shared_ptr<void> resident) {
  Post([this, resident = std::move(resident)] { resident_ = resident; });
}

void Annex::Post(Callback callback) {
  runtime_.Enqueue(std::move(callback));
  std::this_thread::get_id() == main_thread_ ? main_.AfterTurn(*this) : Make();
}

void Annex::PostBack(Callback callback) {
  main_.Post([alive = alive_, callback = std::move(callback)] {
    if (*alive) callback();
  });
}

void Annex::Visit(const Callback& look) {
  if (!door_.Enter(runtime_.polling())) return;
  look();
  door_.Leave();
}

}  // namespace neap::os
