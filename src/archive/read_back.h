// archive/read_back.h: shows that a moment can be restored, by reading all that it needs.
#pragma once

#include <functional>
#include <map>

#include "archive/route.h"

namespace neap::archive {

// It reads each file and segment once, however many moments need it.
class ReadBack {
 public:
  ReadBack(Vault vault, std::function<void()> on_read)
      : vault_(std::move(vault)), on_read_(std::move(on_read)) {}

  // kDamaged names an object that is missing or wrong.
  Task<Result<>> Check(const Routes& routes);
  // The store may have been mended.
  void ForgetDamage();
  // The latest moment that passes that check. kNotFound if none does.
  Task<Result<Routes>> FindLatestWhole(DbId db, std::string name);

 private:
  static constexpr std::size_t kFilesAtOnce = 8;
  static constexpr std::size_t kSegmentsAtOnce = 32;

  Task<Result<>> Check(const Route& route);
  template <class Read>
  Task<Result<>> Once(std::string key, Semaphore& turns, Instant needed_from, Read read);

  Vault vault_;
  std::function<void()> on_read_;
  std::map<std::string, Result<>> outcomes_;
  Instant damaged_from_ = Instant::max();  // Up to the moment that was last checked.
  Snapshots unusable_;                     // Those with a file that is missing or wrong.
  Semaphore files_{kFilesAtOnce};
  Semaphore segments_{kSegmentsAtOnce};
};

}  // namespace neap::archive
