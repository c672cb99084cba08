// replication/requests.h: the clients' requests that a primary is working on.
//
// A request is ended from outside when it takes too long or the primary steps down. What the client
// then hears depends on one thing: whether its writes had reached the log.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "io/runtime.h"

namespace neap::replication {

enum class Served : std::uint8_t {
  kDone,
  kMoved,  // Nothing was logged, and this host is not the primary. Find the one that is.
};

// For a request that ran out of time by its own work. Any other is told what was in its way.
inline constexpr const char* kTooLong =
    "it took too long to run; ask for less at once, or try when the database is less busy";

class Requests {
 public:
  class Request : public internal::Linked {
   public:
    // Does `work` until it ends or the request is ended for it. It may outlive the Requests.
    Task<Result<Served>> Run(Task<Result<>> work);

    bool begun = false;     // The engine has it.
    bool executed = false;  // It only waits for a commit or a confirmation.
    bool logged = false;

   private:
    friend class Requests;
    Task<> Finish(Task<Result<>> work);
    void End(Result<Served> outcome);

    Uptime deadline_{};
    std::optional<Result<Served>> outcome_;
    Signal ended_;
    Scope scope_;
  };

  // `obstacle` says what the primary is waiting for, to those that take longer than `limit`.
  Requests(io::Runtime& runtime, Duration limit, std::function<std::string()> obstacle)
      : runtime_(runtime), limit_(limit), obstacle_(std::move(obstacle)), timer_(runtime) {}
  Requests(const Requests&) = delete;
  Requests& operator=(const Requests&) = delete;
  ~Requests();

  [[nodiscard]] bool empty() const { return requests_.empty(); }
  [[nodiscard]] bool AnyLogged() const;
  void Add(Request& request);
  // Sends away those that have not been executed.
  void TurnAway();

 private:
  void ExpireLate();

  io::Runtime& runtime_;
  Duration limit_;
  std::function<std::string()> obstacle_;
  internal::LinkedList<Request> requests_;  // Oldest first.
  io::Timer timer_;
};

}  // namespace neap::replication
