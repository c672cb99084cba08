#include "pool/client.h"

#include <algorithm>
#include <utility>

#include "base/rare.h"
#include "pool/output_writer.h"
#include "pool/protocol.h"
#include "pool/watchdog.h"

namespace neap::pool {
namespace {

// A job with no more input than this sends it with the offer, and so takes one round trip.
constexpr std::size_t kSmallJobBytes = 256 * kKiB;
// A worker answers an offer at once, so a silent one can be given up sooner than a running job.
constexpr int kOfferPulses = 2;
// The watchdog is what limits a job.
constexpr Duration kForever = std::chrono::years(1);

// Lines are kept for bursts of jobs. One that has been idle longer saves next to nothing, and if it
// has died without a word it holds up its job for kOfferPulses.
constexpr Duration kIdleLimit = 2s;
constexpr std::size_t kJobsOfEachKind = 32;
constexpr std::size_t kMaxIdleLines = 2 * kJobsOfEachKind;
// A TLS handshake costs more than a small job does. Were each ask to make one, the retries of a
// catch-up could take all of the CPU that it needs.
constexpr Duration kHandshakeEvery = 1s;
constexpr int kHandshakeBurst = 8;
constexpr std::size_t kUnearnedDials = 2;  // At once, for jobs that have no line at all.
// After a refusal, the next offers may well be refused too, so they go without their input.
constexpr Duration kCrowdedFor = 1s;

Task<Result<>> Enclose(table::Source& source, Offer::File& file) {
  file.bytes = source.ReadCached(0, file.size_bytes);
  if (!file.bytes) {
    NEAP_CO_LET(file.bytes, co_await source.Read(0, file.size_bytes, io::Lane::kBulk));
  }
  co_return {};
}

Task<Result<Offer>> MakeOffer(const Job& job, bool enclose) {
  std::uint64_t input_bytes = 0;
  for (const auto& inputs : job.slices) {
    for (const Input& input : inputs) input_bytes += input.source->size_bytes();
  }
  Offer offer{job.claim, job.plan};
  for (const auto& inputs : job.slices) {
    auto& files = offer.slices.emplace_back();
    for (const Input& input : inputs) {
      files.push_back({input.source->size_bytes(), input.checksum});
      if (enclose && input_bytes <= kSmallJobBytes) {
        NEAP_CO_TRY(co_await Enclose(*input.source, files.back()));
      }
    }
  }
  co_return offer;
}

Task<Result<rpc::Done>> Acknowledge(Task<Result<>> task) {
  NEAP_CO_TRY(co_await task);
  co_return rpc::Done{};
}

template <class T>
Task<Result<T>> Ready(Result<T> result) {
  co_return result;
}

}  // namespace

// A connection to one worker, which serves one attempt at a time.
struct Client::Line {
  Line(io::Runtime& runtime, io::Network& network, Address address);

  Address worker;
  bool makes_patches = true;  // Until the worker shows that it doesn't.
  Attempt* attempt = nullptr;
  Uptime idle_since;
  rpc::Handlers handlers;
  std::shared_ptr<rpc::Channel> channel;
};

// One job on one worker. The channel's tasks may outlive it, so they only wait for its own.
class Client::Attempt {
 public:
  Attempt(Client& client, Line& line, const Job& job)
      : line_(line),
        inputs_(job),
        output_(client.store_, inputs_, job.claim.tenant, job.floor),
        runtime_(client.runtime_) {
    line_.attempt = this;
  }
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { line_.attempt = nullptr; }

  Task<Result<Outcome>> Run(const Address& worker, const Offer& offer) {
    const Result<Offer::Reply> reply = co_await Call(offer);
    if (inputs_.error()) co_return Failure(*inputs_.error());
    if (!reply) {
      Rare<"pool: a worker failed a job">();
      NEAP_CO_TRY(output_.health());
      const bool wrong = reply.error().kind == ErrorKind::kInvalid;
      co_return Fail(wrong ? ErrorKind::kInvalid : ErrorKind::kUnavailable, "worker {}: {}", worker,
                     reply.error().message);
    }
    NEAP_CO_LET(std::vector<Output> outputs, co_await output_.Finish());
    co_return Outcome{reply->refused, reply->load, std::move(outputs)};
  }

  [[nodiscard]] bool started() const { return started_; }

  void On(Started /*message*/) { started_ = true; }

  void On(InputDamaged message) { inputs_.ReportDamage(message.input); }

  Task<Result<Bytes>> On(ReadInput read) {
    return Own(inputs_.Serve({read.input, read.offset, read.size_bytes}));
  }

  Task<Result<Bytes>> On(SkimInput skim) {
    return Own(inputs_.Skim(skim.excerpt, std::move(skim.parts)));
  }

  Task<Result<rpc::Done>> On(WriteOutput write) {
    return Acknowledge(output_.Write({std::move(write.piece.bytes), write.piece.end}));
  }

  Task<Result<rpc::Done>> On(WritePatch write) {
    return Acknowledge(output_.Write(
        {.content = std::move(write.patch), .end = write.end, .holes = std::move(write.holes)}));
  }

 private:
  Task<Result<Offer::Reply>> Call(const Offer& offer) {
    const Watchdog watchdog(runtime_, *line_.channel, kOfferPulses, nullptr);
    if (line_.makes_patches) {
      Result<Offer::Reply> reply = co_await line_.channel->Call(PatchOffer{offer}, kForever);
      if (reply || started_ || reply.error().kind != ErrorKind::kInvalid) co_return reply;
      line_.makes_patches = false;
    }
    co_return co_await line_.channel->Call(offer, kForever);
  }

  Task<Result<Bytes>> Own(Task<Result<Bytes>> read) {
    const Promise<Result<Bytes>> bytes;
    scope_.Spawn(Fulfil(std::move(read), bytes));
    return bytes.Get();
  }

  Line& line_;
  Inputs inputs_;
  OutputWriter output_;
  io::Runtime& runtime_;
  bool started_ = false;
  Scope scope_;
};

Client::Line::Line(io::Runtime& runtime, io::Network& network, Address address)
    : worker(std::move(address)),
      channel(std::make_shared<rpc::Channel>(runtime, network.Dial(worker, io::Audience::kMembers),
                                             &handlers)) {
  const auto tell = [this](rpc::Channel&, auto message) {
    if (attempt != nullptr) attempt->On(message);
  };
  const auto ask = [this]<class Message>(rpc::Channel&, Message message) {
    if (attempt != nullptr) return attempt->On(std::move(message));
    return Ready<typename Message::Reply>(Fail(ErrorKind::kInvalid, "the job is over"));
  };
  handlers.On<Started>(tell);
  handlers.On<InputDamaged>(tell);
  handlers.On<ReadInput>(ask);
  handlers.On<WriteOutput>(ask);
  handlers.On<SkimInput>(ask);
  handlers.On<WritePatch>(ask);
  handlers.On<Ping>([](rpc::Channel&, Ping) { return Ready<rpc::Done>({}); });
}

Client::Client(io::Runtime& runtime, io::Network& network, files::FileStore& store, Workers workers)
    : runtime_(runtime),
      network_(network),
      store_(store),
      workers_(std::move(workers)),
      merges_(kJobsOfEachKind),
      rewrites_(kJobsOfEachKind),
      sweep_(runtime) {}

Client::~Client() = default;

Task<Result<Outcome>> Client::Run(Job job) {
  Result<Outcome> best = Fail(ErrorKind::kUnavailable, "the pool has no workers");
  const Semaphore::Permit turn =
      co_await (job.claim.share == schedule::Share::kMerge ? merges_ : rewrites_).Acquire();
  NEAP_CO_LET(Offer offer, co_await MakeOffer(job, runtime_.Now() >= crowded_until_));
  const std::vector<Address> workers = PickWorkers();
  Address worker;
  for (const Address& picked : workers) {
    offer.claim.may_wait = &picked == &workers.back();
    Result<std::unique_ptr<Line>> taken = co_await TakeLine(picked, worker);
    if (!taken) {
      if (!best) best = Failure(std::move(taken.error()));
      continue;
    }
    std::unique_ptr<Line> line = std::move(*taken);
    worker = line->worker;
    auto attempt = std::make_unique<Attempt>(*this, *line, job);
    Result<Outcome> outcome = co_await attempt->Run(worker, offer);
    const bool started = attempt->started();
    attempt.reset();
    if (outcome) {
      KeepLine(std::move(line));
    } else {
      idle_lines_.erase(worker);  // They may all have died without a word.
    }
    if (started) co_return outcome;
    crowded_until_ = runtime_.Now() + kCrowdedFor;
    // A refusal says more about the pool than a worker that is gone.
    if (!best || (outcome && outcome->load.busy < best->load.busy)) best = std::move(outcome);
  }
  co_return best;
}

std::vector<Address> Client::PickWorkers() {
  const std::vector<Address>& all = workers_();
  if (all.size() < 2) return all;
  const std::size_t first = runtime_.random().Below(all.size());
  const std::size_t second = (first + 1 + runtime_.random().Below(all.size() - 1)) % all.size();
  return {all[first], all[second]};
}

// A host with few jobs always gets the worker that it picked. One with many has too few handshakes
// for that, and makes do with the workers that it is connected to.
Task<Result<std::unique_ptr<Client::Line>>> Client::TakeLine(Address wanted, Address avoided) {
  const Uptime deadline = runtime_.Now() + kOfferPulses * kPulse;
  std::shared_ptr<Result<>> dial;
  for (Uptime now = runtime_.Now(); now < deadline; now = runtime_.Now()) {
    if (std::unique_ptr<Line> line = TakeIdle(wanted)) co_return line;
    if (dial && !*dial) {
      co_return Fail(ErrorKind::kUnavailable, "worker {}: {}", wanted, dial->error().message);
    }
    if (!dials_.contains(wanted)) {
      const std::optional<Address> other = AnyIdle(avoided);
      if (SpendHandshake() || (!other && dials_.size() < kUnearnedDials)) {
        scope_.Spawn(Dial(wanted, dials_[wanted] = std::make_shared<Result<>>()));
      } else if (other) {
        Rare<"pool: a job took a line to another worker">();
        co_return TakeIdle(*other);
      }
    }
    if (dials_.contains(wanted)) dial = dials_[wanted];
    co_await io::WaitAtMost(runtime_, std::min(deadline - now, kHandshakeEvery), lines_changed_);
  }
  co_return Fail(ErrorKind::kUnavailable, "worker {}: no connection in time", wanted);
}

std::unique_ptr<Client::Line> Client::TakeIdle(const Address& address) {
  std::erase_if(idle_lines_, [](const auto& idle) { return idle.second->channel->closed(); });
  auto idle = idle_lines_.extract(address);
  return idle ? std::move(idle.mapped()) : nullptr;
}

std::optional<Address> Client::AnyIdle(const Address& avoided) {
  std::vector<const Address*> others;
  for (const auto& [address, line] : idle_lines_) {
    if (address != avoided) others.push_back(&address);
  }
  if (others.empty()) return std::nullopt;
  return *others[runtime_.random().Below(others.size())];
}

bool Client::SpendHandshake() {
  const Uptime now = runtime_.Now();
  handshakes_earned_ = std::max(handshakes_earned_, now);
  if (handshakes_earned_ - now >= kHandshakeBurst * kHandshakeEvery) return false;
  handshakes_earned_ += kHandshakeEvery;
  return true;
}

Task<> Client::Dial(Address address, std::shared_ptr<Result<>> outcome) {
  auto line = std::make_unique<Line>(runtime_, network_, address);
  *outcome = co_await line->channel->Greeted(rpc::kDialPatience);
  dials_.erase(address);
  if (*outcome) KeepLine(std::move(line));
  lines_changed_.NotifyAll();
}

void Client::KeepLine(std::unique_ptr<Line> line) {
  if (idle_lines_.size() == kMaxIdleLines) return;
  line->idle_since = runtime_.Now();
  const Address worker = line->worker;
  idle_lines_.emplace(worker, std::move(line));
  lines_changed_.NotifyAll();
  if (!sweep_.pending()) sweep_.Set(kIdleLimit, [this] { DropIdleLines(); });
}

void Client::DropIdleLines() {
  std::erase_if(idle_lines_, [this](const auto& idle) {
    return runtime_.Now() - idle.second->idle_since >= kIdleLimit;
  });
  if (!idle_lines_.empty()) sweep_.Set(kIdleLimit, [this] { DropIdleLines(); });
}

}  // namespace neap::pool
