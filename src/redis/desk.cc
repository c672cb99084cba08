#include "redis/desk.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare.h"
#include "redis/data_commands.h"

namespace neap::redis {
namespace {

// Both bound one visit, for which the host's loop may be waiting.
constexpr std::size_t kQuestionsAtOnce = 32;
constexpr std::size_t kCommandsAtOnce = 64;
// Of reads, to be worth cutting from a pipeline that has other commands.
constexpr std::size_t kLeastStretch = 4;
// A visit that holds up the loop may last as long as the desk waited for it, or else this long.
constexpr Duration kLeastVisit = 5us;

// Null unless it reads particular keys. Whether a glance is enough for it shows only when it is
// tried.
const Signature* SignatureIfSimpleRead(Args args) {
  const DataCommand* const command = DataCommands().Find(args[0]);
  if (command == nullptr || command->flags != DataCommand::kNone) return nullptr;
  const Signature& signature = command->signature;
  const bool simple = signature.access == Access::kRead && signature.keys != Keys::kNone &&
                      signature.Accepts(args) && signature.KeysFit(args);
  return simple ? &signature : nullptr;
}

}  // namespace

// What has been read stays within kDeskInputBytes until it is answered, here or by the session.
std::size_t Desk::Client::appetite_bytes() const {
  const std::size_t unanswered = input.size() + (passed_on_bytes - heard_bytes);
  return given_up ? 0 : kDeskInputBytes - std::min(kDeskInputBytes, unanswered);
}

void Desk::Client::OnData(std::string_view bytes) {
  if (input.empty()) read_at = desk.runtime_.Now();
  input.append(bytes);
  desk.OnInput(*this);
}

void Desk::Client::OnClosed(const Error& why) {
  closed = why;
  desk.GiveUp(*this);
}

void Desk::Client::PauseIfFull() {
  const bool full = appetite_bytes() == 0;
  if (std::exchange(paused, full) != full) stream->PauseReceiving(full);
}

Desk::Desk(io::Annex& annex, const Backend& backend,
           std::function<void(Outbox<FromDesk>::Notes)> send)
    : annex_(annex),
      runtime_(annex.runtime()),
      backend_(backend),
      outbox_(runtime_, std::move(send)),
      answering_(runtime_),
      questions_(kQuestionsAtOnce) {}

// ---- Notes from the loop

void Desk::Read(std::vector<ToDesk>& notes) {
  for (ToDesk& note : notes) std::visit([this](auto& each) { On(each); }, note);
}

void Desk::On(Lend& note) {
  note.stream->Attach(&annex_);
  auto client = std::make_unique<Client>(*this, note.id, std::move(note.stream));
  client->stream->Start(*client);
  clients_.emplace(note.id, std::move(client));
}

void Desk::On(Invite& note) {
  Client& client = *clients_.at(note.id);
  client.heard_bytes = note.heard_bytes;
  if (client.heard_bytes == client.passed_on_bytes) {
    client.pass = note.pass;
    client.withholding = false;
  }
  OnInput(client);
}

void Desk::On(Output& note) { Write(*clients_.at(note.id), std::move(note.bytes)); }

void Desk::On(Recall& note) {
  const std::unique_ptr<Client> client = Remove(note.id);
  client->stream->Detach();
  outbox_.Add(Return{note.id, std::move(client->stream), std::move(client->input), client->read_at,
                     std::move(client->closed)});
}

void Desk::On(Close& note) {
  const std::unique_ptr<Client> client = Remove(note.id);
  // As when the loop closes a connection: the bytes would be on nobody's account.
  if (client->stream->unsent_bytes() > kGuaranteedBytes) client->stream->Abort();
}

void Desk::On(AskForReport& /*note*/) {
  for (const auto& [id, client] : clients_) {
    if (client->answered_commands == 0) continue;
    report_.answered.push_back({id, std::exchange(client->answered_commands, 0)});
  }
  const Uptime now = runtime_.Now();
  const Duration worked = runtime_.Worked();
  report_.elapsed = now - std::exchange(reported_at_, now);
  report_.worked = worked - std::exchange(worked_, worked);
  outbox_.Add(std::exchange(report_, {}));
}

// A connection that is on its way back takes its input along, for the session to answer.
void Desk::On(Verdict& note) {
  const Uptime now = runtime_.Now();
  for (const LoanId id : note.loans) {
    const auto found = clients_.find(id);
    if (found == clients_.end() || found->second->given_up) continue;
    Client& client = *found->second;
    std::optional<Answer> answer = std::exchange(client.held, std::nullopt);
    NEAP_CHECK(answer.has_value());
    if (note.confirmed) {
      Tell(client, *std::move(answer), now);
    } else {
      Rare<"redis: a desk's read was not confirmed">();
      PassOn(client, client.input.size());
    }
    OnInput(client);
  }
}

// ---- Clients

std::unique_ptr<Desk::Client> Desk::Remove(LoanId id) {
  std::unique_ptr<Client> client = std::move(clients_.at(id));
  clients_.erase(id);
  if (client->answered_commands > 0) report_.answered.push_back({id, client->answered_commands});
  return client;
}

void Desk::OnInput(Client& client) {
  client.PauseIfFull();
  if (client.input.empty() || client.held || client.withholding || client.given_up) return;
  if (client.reads.under_way()) return;
  if (!client.pass) {
    // They would wait for the same answer on the loop, and the slower that is, the more would come.
    if (client.heard_bytes < client.passed_on_bytes && OnlyReads(client.input)) {
      return Rare<"redis: a desk kept reads that came behind a write">();
    }
    return PassOn(client, client.input.size());
  }
  if (!client.is_linked()) queue_.push_back(client);
  AnswerSoon();
}

void Desk::AnswerSoon() {
  if (queue_.empty() || answering_.pending()) return;
  answering_.Set(Duration::zero(), [this] { AnswerSome(); });
}

void Desk::AnswerSome() {
  std::size_t count = 0;
  while (!queue_.empty() && count < questions_.size()) {
    Client& client = queue_.front();
    queue_.pop_front();
    if (Parse(client, questions_[count])) ++count;
  }
  outbox_.Send();  // The loop can work on these while this waits for it.
  if (count == 0) return;

  const std::span questions = std::span(questions_).first(count);
  const Uptime knocked = runtime_.Now();
  annex_.Visit([&] { Look(questions, knocked); });
  const Uptime now = runtime_.Now();
  for (Question& question : questions) {
    question.answer.asked = knocked;
    Settle(question, now);
  }
  for (AskToConfirm& note : unconfirmed_) outbox_.Add(std::move(note));
  unconfirmed_.clear();
  AnswerSoon();
}

bool Desk::OnlyReads(std::string_view input) {
  parser_.Feed(input);
  bool only = false;
  for (std::size_t count = 0; count < kCommandsAtOnce && !only; ++count) {
    const bool whole = parser_.Next(/*logged_in=*/true) == RequestParser::Status::kRequest;
    if (!whole || SignatureIfSimpleRead(parser_.args()) == nullptr) break;
    only = parser_.unparsed_bytes() == 0;
  }
  parser_.Reset();
  return only;
}

// Makes a question of the reads at the start of the client's input, or else passes that on. Cutting
// a pipeline costs a reply of its own, so it is done only for a stretch of reads at either end.
bool Desk::Parse(Client& client, Question& question) {
  question.client = &client;
  question.batch.Clear();
  question.answer.called.Clear();
  question.tried = false;
  std::size_t others_end = 0;  // Just after the last request that is not a simple read.
  std::size_t reads = 0;       // Since then.
  parser_.Feed(client.input);
  while (question.batch.size() < kCommandsAtOnce) {
    const RequestParser::Status status = parser_.Next(/*logged_in=*/true);
    if (status == RequestParser::Status::kIncomplete) break;
    const std::size_t end = client.input.size() - parser_.unparsed_bytes();
    const Signature* const read =
        status == RequestParser::Status::kRequest ? SignatureIfSimpleRead(parser_.args()) : nullptr;
    if (read != nullptr) {
      ++reads;
      if (others_end > 0) continue;
      question.batch.Add(Access::kRead, client.pass->family, parser_.args());
      question.answer.called.Add(*read);
      question.answer.input_bytes = end;
    } else if (others_end == 0 && reads >= kLeastStretch) {
      break;
    } else {
      others_end = status == RequestParser::Status::kRequest ? end : client.input.size();
      reads = 0;
      if (status != RequestParser::Status::kRequest) break;
    }
  }
  parser_.Reset();
  question.answer.commands = question.batch.size();
  question.answer.db = client.pass->db;
  if (others_end == 0 && reads > 0) return true;
  PassOn(client, reads >= kLeastStretch ? others_end : client.input.size());
  return false;
}

void Desk::Look(std::span<Question> questions, Uptime knocked) {
  const Uptime entered = runtime_.Now();
  const Uptime leave_at = entered + std::max(entered - knocked, kLeastVisit);
  for (Question& question : questions) {
    question.tried = true;
    question.glanced = Try(question);
    if (annex_.awaited() && runtime_.Now() >= leave_at) break;
  }
}

std::optional<Glanced> Desk::Try(Question& question) {
  const Pass& pass = *question.client->pass;
  Batch batch = question.batch.Seal({.protocol = pass.protocol, .room_bytes = kDeskOutputBytes});
  batch.login = pass.login;
  std::string& text = question.answer.text;
  text.clear();
  const std::optional<Glanced> glanced =
      backend_.Glance(pass.db, batch, question.client->reads.NextDepth(), text);
  if (!glanced) return std::nullopt;
  const Result<Footer> footer = TakeFooter(text, 0);
  if (!footer || footer->must_resend()) return std::nullopt;
  return footer->steps_done == question.answer.commands ? glanced : std::nullopt;
}

void Desk::Settle(Question& question, Uptime now) {
  Client& client = *question.client;
  if (question.tried && question.glanced) client.reads.Forget();
  if (!question.tried) {
    Rare<"redis: a desk cut its visit short">();
  } else if (!question.glanced) {
    if (client.reads.Start([this, &client] { OnInput(client); })) return;
    Rare<"redis: a desk left a read to the loop">();
    PassOn(client, client.input.size());
  } else if (!question.glanced->mark) {
    Tell(client, question.answer, now);
  } else {
    Hold(client, question.glanced->db, *question.glanced->mark, question.glanced->right_until,
         question.answer);
  }
  OnInput(client);
}

// Within a visit, the marks of a database are all the same.
void Desk::Hold(Client& client, DbId db, std::uint64_t mark, Instant right_until,
                const Answer& answer) {
  client.held = answer;
  const auto same = std::ranges::find(unconfirmed_, db, &AskToConfirm::db);
  AskToConfirm& note = same != unconfirmed_.end() ? *same : unconfirmed_.emplace_back(db, mark);
  note.right_until = std::min(note.right_until, right_until);
  note.loans.push_back(client.id);
}

void Desk::Tell(Client& client, Answer answer, Uptime now) {
  Rare<"redis: a desk answered a read">();
  client.input.erase(0, answer.input_bytes);
  client.answered_commands += answer.commands;
  ++report_.batches;
  auto& [traffic, called] = report_.uses[answer.db];
  called.Add(answer.called, now - answer.asked);
  traffic.requests += answer.commands;
  traffic.received_bytes += answer.input_bytes;
  traffic.sent_bytes += answer.text.size();
  traffic.read_times.Add(now - answer.asked);
  Write(client, std::move(answer.text));
}

void Desk::PassOn(Client& client, std::size_t bytes) {
  client.unlink();
  client.pass.reset();
  client.reads.Forget();
  client.passed_on_bytes += bytes;
  outbox_.Add(Input{client.id, client.input.substr(0, bytes), client.read_at});
  client.withholding = !client.input.erase(0, bytes).empty();
}

void Desk::Write(Client& client, std::string bytes) {
  client.stream->Write(Bytes(std::move(bytes)));
  if (client.stream->unsent_bytes() > 0) GiveUp(client);
}

// The session knows what to do about such clients.
void Desk::GiveUp(Client& client) {
  if (std::exchange(client.given_up, true)) return;
  client.unlink();
  client.PauseIfFull();
  outbox_.Add(AskForRecall{client.id});
}

}  // namespace neap::redis
