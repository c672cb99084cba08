// pool/attempt.h: one job on one worker, as the host sees it: inputs go out, and output comes back.
#pragma once

#include <memory>
#include <optional>

#include "pool/inputs.h"
#include "pool/job.h"
#include "pool/output_writer.h"
#include "pool/protocol.h"
#include "pool/stopwatch.h"

namespace neap::pool {

// A worker answers an offer at once, so a silent one can be given up sooner than a running job.
inline constexpr int kOfferPulses = 2;

// With `enclose`, a small job's inputs go along.
Task<Result<Offer>> MakeOffer(const Job& job, bool enclose);

// How far an attempt has come.
struct Progress {
  explicit Progress(const io::Runtime& runtime) : held(runtime) {}

  bool admitted = false;  // It is queued or has started.
  std::optional<Uptime> started;
  std::optional<std::uint64_t> taken_bytes;  // As of the worker's last Ping, if it tells.
  Stopwatch held;                            // While the worker waits for this host.
  Signal changed;
};

class Attempt;

// A connection to one worker, which serves one attempt at a time.
struct Line {
  Line(io::Runtime& runtime, io::Network& network, Address address);

  Address worker;
  Attempt* attempt = nullptr;
  Uptime idle_since;
  rpc::Handlers handlers;
  std::shared_ptr<rpc::Channel> channel;
};

// The line and the job must outlive it. The channel's tasks may too, so they only wait for its own.
class Attempt {
 public:
  Attempt(io::Runtime& runtime, files::FileStore& store, Line& line, const Job& job);
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { line_.attempt = nullptr; }

  // Fails as Client::Run does.
  Task<Result<Outcome>> Run(Offer offer);
  [[nodiscard]] Progress& progress() { return *progress_; }
  [[nodiscard]] bool got_wrong_patch() const { return output_.got_wrong_patch(); }

 private:
  friend struct Line;

  void On(Started message);
  void On(InputDamaged message) { inputs_.ReportDamage(message.input); }
  Task<Result<Pong>> On(Ping ping);
  Task<Result<Bytes>> On(ReadInput read);
  Task<Result<Bytes>> On(SkimInput skim);
  Task<Result<table::SymbolSet>> On(WritePiece write);

  Task<Result<Offer::Reply>> Call(Offer offer);
  Task<Result<Offer::Reply>> AwaitStall();
  Task<Result<Bytes>> Own(Task<Result<Bytes>> read);

  io::Runtime& runtime_;
  Line& line_;
  const Job& job_;
  std::shared_ptr<Progress> progress_;
  files::ErrandRef errand_;
  Inputs inputs_;
  OutputWriter output_;
  Scope scope_;
};

}  // namespace neap::pool
