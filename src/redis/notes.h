// redis/notes.h: what a host's loop and a desk tell each other about the connections that are lent.
//
// Only the loop decides where a connection is. So no note about one crosses its move: the desk has
// acted on all earlier notes when it gives the connection back.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "io/network.h"
#include "io/runtime.h"
#include "redis/backend.h"
#include "redis/command_counts.h"
#include "redis/limits.h"
#include "redis/writer.h"
#include "tenancy/traffic.h"

namespace neap::redis {

using LoanId = std::uint64_t;
using Loans = boost::container::small_vector<LoanId, 4>;

// A desk is for small requests and replies. These are the most of each that it has for one
// connection, which stays on the loop for as long as it deals in more.
inline constexpr std::size_t kDeskInputBytes = kGuaranteedBytes;
inline constexpr std::size_t kDeskOutputBytes = 32 * kKiB;

// What a desk must know of a session to answer its reads.
struct Pass {
  DbId db{};
  Login login;
  Protocol protocol = Protocol::kResp2;
  FamilyIndex family = 0;
};

// ---- To a desk

struct Lend {
  LoanId id = 0;
  std::unique_ptr<io::Stream> stream;  // Detached.
};
// The session has answered the first `heard_bytes` of its Input, and waits for more. With a pass,
// and if that was all of it, the desk may answer reads until it next sends Input.
struct Invite {
  LoanId id = 0;
  std::uint64_t heard_bytes = 0;
  std::optional<Pass> pass;
};
struct Output {
  LoanId id = 0;
  std::string bytes;
};
struct Recall {
  LoanId id = 0;
};
struct Close {
  LoanId id = 0;
};
struct AskForReport {};
// Answers AskToConfirm. A read that is not confirmed is passed on.
struct Verdict {
  Loans loans;
  bool confirmed = false;
};

using ToDesk = std::variant<Lend, Invite, Output, Recall, Close, AskForReport, Verdict>;

// ---- To the loop

struct Input {
  LoanId id = 0;
  std::string bytes;
  Uptime read_at;  // Of the first of them, at the earliest.
};
// Its client has gone, or is not reading.
struct AskForRecall {
  LoanId id = 0;
};
struct Return {
  LoanId id = 0;
  std::unique_ptr<io::Stream> stream;  // Detached.
  std::string input;
  Uptime read_at;               // As in Input.
  std::optional<Error> closed;  // If the stream has said so.
};
// The desk holds answers for these, from one visit. See Backend::Confirm.
struct AskToConfirm {
  DbId db{};
  std::uint64_t mark = 0;
  Instant right_until = Instant::max();  // The earliest of theirs.
  Loans loans;
};
// Of the time since the last.
struct Report {
  struct Answered {
    LoanId id = 0;
    std::uint64_t commands = 0;
  };
  struct Use {
    tenancy::Traffic traffic;  // Without the work.
    CommandCounts called;
  };

  Duration elapsed{};
  Duration worked{};
  std::vector<Answered> answered;
  std::uint64_t batches = 0;
  boost::unordered_flat_map<DbId, Use> uses;
};

using FromDesk = std::variant<Input, AskForRecall, Return, AskToConfirm, Report>;

// Gathers the notes of one turn, since waking another thread costs more than several requests do.
template <class Note>
class Outbox {
 public:
  using Notes = std::shared_ptr<std::vector<Note>>;

  Outbox(io::Runtime& runtime, std::function<void(Notes)> send)
      : send_(std::move(send)), timer_(runtime) {}

  void Add(Note note) {
    notes_.push_back(std::move(note));
    if (!timer_.pending()) timer_.SetLast([this] { Send(); });
  }

  void Send() {
    timer_.Clear();
    if (notes_.empty()) return;
    const Notes notes = std::make_shared<std::vector<Note>>(std::exchange(notes_, {}));
    notes_.reserve(notes->size());
    send_(notes);
  }

 private:
  std::function<void(Notes)> send_;
  std::vector<Note> notes_;
  io::Timer timer_;
};

}  // namespace neap::redis
