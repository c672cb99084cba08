// replication/crowd.h: whether other databases have lately been writing to a log.
#pragma once

#include "base/ids.h"
#include "base/time.h"

namespace neap::replication {

class Crowd {
 public:
  void OnWrite(DbId db, Uptime now) {
    if (db != latest_.db) other_ = latest_;
    latest_ = {db, now + kActive};
  }
  [[nodiscard]] bool Beside(DbId db, Uptime now) const {
    return now < (latest_.db == db ? other_ : latest_).until;
  }

 private:
  static constexpr Duration kActive = 1s;

  struct Writer {
    DbId db{};
    Uptime until{};
  };

  Writer latest_;
  Writer other_;  // The latest before that.
};

}  // namespace neap::replication
