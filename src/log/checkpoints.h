// log/checkpoints.h: writes and removes databases' checkpoints.
#pragma once

#include <functional>

#include "log/context.h"

namespace neap::log {

class Checkpoints {
 public:
  // What a checkpoint costs if it has no more unflushed writes than this is mostly its file's sync.
  static constexpr std::uint64_t kLightBytes = 128 * kKiB;

  explicit Checkpoints(Context& context) : context_(context) {}

  // About what writing one would cost the disk.
  [[nodiscard]] std::uint64_t CostBytes(const Database& database) const;
  // Of the databases that are owed one, and that `chosen` picks. They are durable on return.
  Task<Result<>> Write(std::function<bool(const Database&)> chosen, Duration within);
  // Makes those that are being written due now.
  void Hurry();
  // Forgets each erased database that has no records left for its checkpoint to cancel.
  Task<Result<>> ForgetErased();

 private:
  Task<Result<>> Write(Database& database, const files::ErrandRef& errand);
  Task<Result<>> WriteFile(std::string path, Bytes bytes, files::ErrandRef errand);

  Context& context_;
  std::weak_ptr<files::Errand> errand_;
};

}  // namespace neap::log
