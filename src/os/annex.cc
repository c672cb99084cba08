#include "os/annex.h"

namespace neap::os {

Annex::Annex(Runtime& main, Runtime::Descriptors descriptors)
    : main_(main), runtime_(std::move(descriptors)), thread_([this] { Run(); }) {
  main_.AddDoor(door_);
}

Annex::~Annex() {
  *alive_ = false;
  door_.Seal();
  main_.RemoveDoor(door_);
  Post([this] { stopped_.Set(true); });
  thread_.join();
}

void Annex::Run() {
  BeginThread("annex");
  runtime_.Run(stopped_.Get());
  resident_.reset();
  connections_.closing.clear();
}

void Annex::House(std::shared_ptr<void> resident) {
  Post([this, resident = std::move(resident)] { resident_ = resident; });
}

void Annex::PostBack(Callback callback) {
  main_.Post([alive = alive_, callback = std::move(callback)] {
    if (*alive) callback();
  });
}

void Annex::Visit(const Callback& look) {
  if (!door_.Enter()) return;
  look();
  door_.Leave();
}

}  // namespace neap::os
