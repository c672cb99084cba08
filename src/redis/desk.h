// redis/desk.h: serves some of a busy host's connections on an annex.
//
// It does their system calls and their TLS, and answers simple reads itself, once the loop has had
// them confirmed. Everything else it passes to the connection's session, which stays on the host's
// loop.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "io/annex.h"
#include "redis/desk_reads.h"
#include "redis/notes.h"
#include "redis/parser.h"
#include "redis/pending_batch.h"

namespace neap::redis {

// Once it has been made, only its annex may use it.
class Desk {
 public:
  // `send` is called on the annex.
  Desk(io::Annex& annex, const Backend& backend, std::function<void(Outbox<FromDesk>::Notes)> send);

  void Read(std::vector<ToDesk>& notes);

 private:
  // To the reads at the start of a client's input, which stay there until it has been told.
  struct Answer {
    std::string text;
    std::size_t input_bytes = 0;
    std::size_t commands = 0;
    CommandCounts called;
    Uptime asked;
    DbId db{};
  };

  struct Client final : internal::Linked, io::Stream::Receiver {
    Client(Desk& at, LoanId loan, std::unique_ptr<io::Stream> lent)
        : desk(at), id(loan), stream(std::move(lent)) {}

    [[nodiscard]] std::size_t appetite_bytes() const override;
    void OnData(std::string_view bytes) override;
    void OnClosed(const Error& why) override;
    void PauseIfFull();

    Desk& desk;
    const LoanId id;
    std::unique_ptr<io::Stream> stream;
    std::optional<Pass> pass;
    std::string input;
    Uptime read_at;              // Of its first byte, at the earliest.
    std::optional<Answer> held;  // Until the loop's verdict.
    DeskReads reads{desk.runtime_, desk.fetched_bytes_};
    std::uint64_t passed_on_bytes = 0;
    std::uint64_t heard_bytes = 0;
    std::uint64_t answered_commands = 0;  // Since the last report.
    bool withholding = false;  // Its input waits for the session to answer what came before.
    bool paused = false;
    bool given_up = false;
    std::optional<Error> closed;
  };

  // The reads at the start of one client's input.
  struct Question {
    Client* client = nullptr;
    PendingBatch batch;
    bool tried = false;
    std::optional<Glanced> glanced;  // If it has an answer.
    Answer answer;
  };

  void On(Lend& note);
  void On(Invite& note);
  void On(Output& note);
  void On(Recall& note);
  void On(Close& note);
  void On(AskForReport& note);
  void On(Verdict& note);

  [[nodiscard]] std::unique_ptr<Client> Remove(LoanId id);
  void OnInput(Client& client);
  void AnswerSoon();
  void AnswerSome();
  [[nodiscard]] bool OnlyReads(std::string_view input);
  [[nodiscard]] bool Parse(Client& client, Question& question);
  void Look(std::span<Question> questions, Uptime knocked);
  [[nodiscard]] std::optional<Glanced> Try(Question& question);
  void Settle(Question& question, Uptime now);
  void Hold(Client& client, DbId db, std::uint64_t mark, Instant right_until, const Answer& answer);
  void Tell(Client& client, Answer answer, Uptime now);
  void PassOn(Client& client, std::size_t bytes);
  void Write(Client& client, std::string bytes);
  void GiveUp(Client& client);

  io::Annex& annex_;
  io::Runtime& runtime_;
  const Backend& backend_;
  Outbox<FromDesk> outbox_;
  std::size_t fetched_bytes_ = 0;
  boost::unordered_flat_map<LoanId, std::unique_ptr<Client>> clients_;

  internal::LinkedList<Client> queue_;  // Those with a pass and some input.
  io::Timer answering_;
  RequestParser parser_;
  std::vector<Question> questions_;        // Kept for their buffers.
  std::vector<AskToConfirm> unconfirmed_;  // Of one visit.

  Report report_;
  Uptime reported_at_;
  Duration worked_{};
};

}  // namespace neap::redis
