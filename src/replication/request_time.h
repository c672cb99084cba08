// replication/request_time.h: holds the time that one request went by against the clocks.
#pragma once

#include <optional>

#include "engine/journal.h"
#include "engine/time_check.h"
#include "replication/confirmations.h"
#include "replication/requests.h"

namespace neap::replication {

class RequestTime final : public engine::TimeCheck {
 public:
  RequestTime(const io::Runtime& runtime, engine::Journal& journal, Confirmations& confirmations,
              Requests::Request& request)
      : runtime_(runtime), journal_(journal), confirmations_(confirmations), request_(request) {}

  // Call it before each try. It returns the mark that must be answered before the reply, if any.
  std::optional<Beat> Begin();

  void Assume(Instant right_until) override;
  [[nodiscard]] bool BorneOut() override;
  Task<bool> AskClocks() override;

  // Slow heartbeats put off a life's start, or the time that is told, and may have become quick
  // since. Call it as the transaction ends, for a time that must have come by the reply.
  [[nodiscard]] std::optional<Instant> Postdated() const;
  // Whether the clocks did not bear this try out. It has then logged none of its writes.
  [[nodiscard]] bool refuted() const { return refuted_; }

 private:
  const io::Runtime& runtime_;
  engine::Journal& journal_;
  Confirmations& confirmations_;
  Requests::Request& request_;
  std::optional<Beat> mark_;
  clock::Premise premise_;
  Instant came_by_ = Instant::max();
  std::optional<Instant> postdated_;  // As the body ended. Lives may be put off again.
  unsigned tries_ = 0;
  bool refuted_ = false;
};

}  // namespace neap::replication
