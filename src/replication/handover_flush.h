// replication/handover_flush.h: flushes a database before it is handed over, so that its heir has
// little to replay. The database serves meanwhile, so only the stop or the move is delayed.
#pragma once

#include <functional>
#include <optional>

#include "replication/context.h"

namespace neap::replication {

class HandoverFlush {
 public:
  static constexpr Duration kLimit = 10s;

  // `ended` is called when Finish may have a new answer.
  HandoverFlush(Context& context, DbId db, engine::Engine& engine, std::function<void()> ended)
      : context_(context), db_(db), engine_(engine), ended_(std::move(ended)) {}

  // False while there is a flush to wait for. That is only briefly if tenants `suffer` for as long
  // as this host leads. The engine must have started.
  bool Finish(bool suffer);

 private:
  [[nodiscard]] bool Light() const;
  Task<> Run();
  Task<Result<>> FlushInTurn();
  Task<Result<>> KeepHurrying();

  Context& context_;
  DbId db_;
  engine::Engine& engine_;
  std::function<void()> ended_;
  std::optional<Uptime> began_;
  Scope scope_;
};

}  // namespace neap::replication
