// catalog/doubts.h: rations the reads that a host makes only because it has cause to wonder whether
// it has been started again.
//
// Nothing waits for such a read. The first doubt is looked into at once, and all that follow within
// a pause share one read at its end.
#pragma once

#include <utility>

#include "catalog/incarnation.h"

namespace neap::catalog {

class Doubts {
 public:
  Doubts(io::Runtime& runtime, Incarnation& incarnation)
      : incarnation_(incarnation), pause_(runtime) {}

  void Raise() {
    if (pause_.pending()) {
      raised_ = true;
      return;
    }
    incarnation_.Doubt();
    pause_.Set(kPause, [this] {
      if (std::exchange(raised_, false)) Raise();
    });
  }

 private:
  static constexpr Duration kPause = 5s;

  Incarnation& incarnation_;
  io::Timer pause_;
  bool raised_ = false;  // During the pause.
};

}  // namespace neap::catalog
