#include "redis/desks.h"

#include <algorithm>

#include "base/prefetch.h"
#include "io/scheduled.h"
#include "redis/connection.h"
#include "redis/desk.h"

namespace neap::redis {
namespace {

constexpr Duration kPeriod = 25ms;
// A connection that has been idle for this long is recalled, as are those of a tenant that has been
// quiet.
constexpr std::uint64_t kRestPeriods = 1s / kPeriod;
// A desk that has not reported for this long gets no more loans.
constexpr std::uint64_t kStuckPeriods = 200ms / kPeriod;
// A tenant is quiet if it has less than this part of the average tenant's commands.
constexpr std::uint64_t kQuietDivisor = 16;

}  // namespace

Desks::Post::Post(Desks& desks, std::unique_ptr<io::Annex> opened)
    : annex(std::move(opened)), outbox(desks.runtime_, [this](Outbox<ToDesk>::Notes notes) {
        annex->Post([desk = desk, notes = std::move(notes)] { desk->Read(*notes); });
      }) {
  const auto read = [&desks, this](const Outbox<FromDesk>::Notes& notes) {
    for (std::span<FromDesk> rest = *notes; !rest.empty(); rest = rest.subspan(1)) {
      desks.PrefetchAhead(rest);
      std::visit([&](auto& each) { desks.On(*this, each); }, rest.front());
    }
  };
  auto made = std::make_shared<Desk>(*annex, desks.backend_,
                                     [&from = *annex, read](Outbox<FromDesk>::Notes notes) {
                                       from.PostBack(std::bind_front(read, std::move(notes)));
                                     });
  desk = made.get();
  annex->House(std::move(made));
}

Desks::Desks(io::Runtime& runtime, Backend& backend, Counters& counters, tenancy::Shares& shares,
             std::map<DbId, Statistics>& statistics, const Server::Options& options)
    : runtime_(runtime),
      backend_(backend),
      counters_(counters),
      shares_(shares),
      statistics_(statistics),
      most_(options.max_desks),
      restless_(options.restless),
      review_(runtime) {}

Task<> Desks::Stop(Duration limit) {
  most_ = open_ = 0;
  RecallSome();
  const Uptime deadline = runtime_.Now() + limit;
  while (!loans_.empty() && runtime_.Now() < deadline) {
    co_await io::WaitAtMost(runtime_, deadline - runtime_.Now(), loan_ended_);
  }
}

// ---- Loans

// A host with no desks open sets no timer, and so is not woken to find that it needs none.
void Desks::Count(Lendable& connection, std::uint64_t commands) {
  if (most_ == 0 || commands == 0) return;
  Tally(connection, commands);
  if (review_.pending() || runtime_.Now() - period_began_ < kPeriod) return;
  review_.Set(Duration::zero(), [this] { Review(); });
}

void Desks::Tally(Lendable& connection, std::uint64_t commands) {
  commands_[connection.db_] += commands;
  if (std::exchange(connection.active_in_, period_) != period_) ++active_connections_;
}

bool Desks::WouldTake(DbId db) const { return open_ > 0 && busy_in_.contains(db) && Emptiest(); }

void Desks::BeginLoan(Lendable& connection) {
  connection.id_ = ++last_loan_;
  connection.desk_ = Emptiest().value_or(0);
  ++posts_[connection.desk_].loans;
  loans_.emplace(connection.id_, &connection);
}

void Desks::EndLoan(const Lendable& connection) {
  --posts_[connection.desk_].loans;
  loans_.erase(connection.id_);
  loan_ended_.NotifyAll();
}

bool Desks::Stuck(const Post& post) const {
  return period_ - post.asked_in.value_or(period_) >= kStuckPeriods;
}

std::optional<std::size_t> Desks::Emptiest() const {
  std::optional<std::size_t> emptiest;
  for (std::size_t i = 0; i < open_; ++i) {
    if (Stuck(posts_[i])) continue;
    if (!emptiest || posts_[i].loans < posts_[*emptiest].loans) emptiest = i;
  }
  return emptiest;
}

Lendable* Desks::Find(LoanId id) const {
  const auto found = loans_.find(id);
  return found == loans_.end() ? nullptr : found->second;
}

// ---- Notes from the desks. The loop may have closed the connection meanwhile.

// The connection is found through its stream, so that is fetched sooner.
void Desks::PrefetchAhead(std::span<const FromDesk> notes) const {
  const auto input_at = [&](std::size_t i) {
    return i < notes.size() ? std::get_if<Input>(&notes[i]) : nullptr;
  };
  if (const Input* const input = input_at(2)) {
    Prefetch(input->bytes.data(), std::min(input->bytes.size(), kKiB));
    if (const Lendable* const stream = Find(input->id)) Prefetch(stream, sizeof(Lendable));
  }
  if (const Input* const input = input_at(1)) {
    if (const Lendable* const stream = Find(input->id))
      Prefetch(stream->receiver_, sizeof(Connection));
  }
}

void Desks::On(Post& /*post*/, Input& note) {
  if (Lendable* const connection = Find(note.id)) connection->OnInput(note);
}

void Desks::On(Post& /*post*/, AskForRecall& note) {
  if (Lendable* const connection = Find(note.id)) connection->Recall();
}

void Desks::On(Post& /*post*/, Return& note) {
  note.stream->Attach(nullptr);
  if (Lendable* const connection = Find(note.id)) return connection->OnReturn(note);
  if (note.stream->unsent_bytes() > kGuaranteedBytes) note.stream->Abort();
  note.stream.reset();
}

void Desks::On(Post& post, AskToConfirm& note) {
  auto tell = [&post, alive = std::weak_ptr(alive_),
               loans = std::move(note.loans)](bool confirmed) {
    if (!alive.expired()) post.outbox.Add(Verdict{loans, confirmed});
  };
  backend_.Confirm(note.db, note.mark, note.right_until, std::move(tell));
}

void Desks::On(Post& post, Report& note) {
  post.asked_in.reset();
  post.cores = ToSeconds(note.worked) / ToSeconds(std::max(note.elapsed, kPeriod / 2));
  counters_.batches += note.batches;
  std::uint64_t requests = 0;
  for (const auto& [db, use] : note.uses) requests += use.traffic.requests;
  for (auto& [db, use] : note.uses) {
    auto& [traffic, called] = use;
    if (const auto kept = statistics_.find(db); kept != statistics_.end())
      kept->second.commands.Add(called);
    counters_.read_times.Add(traffic.read_times);
    traffic.work_ns = note.worked / 1ns * traffic.requests / std::max<std::uint64_t>(requests, 1);
    if (const auto share = shares_.Find(db)) share->traffic.Add(traffic);
  }
  for (const auto& [id, commands] : note.answered) {
    counters_.commands += commands;
    answered_ += commands;
    Lendable* const connection = Find(id);
    if (connection == nullptr) continue;
    Tally(*connection, commands);
    connection->on_answered_();
  }
}

// ---- Each period

void Desks::Review() {
  const bool wanted = open_ > 0 || !loans_.empty();
  staffing_.Review(EndPeriod());
  if (!restless_ || busy_in_.empty()) {
    Open(staffing_.desks());
  } else if (runtime_.random().Chance(0.1) || open_ == 0) {
    Open(runtime_.random().Below(most_ + 1));
  }
  RecallSome();
  // The last round of reports has what was answered before the last connection came back.
  if (!wanted && open_ == 0) return;
  for (Post& post : posts_) {
    if (post.asked_in) continue;
    post.asked_in = period_;
    post.outbox.Add(AskForReport{});
  }
  review_.Set(kPeriod, [this] { Review(); });
}

Workload Desks::EndPeriod() {
  std::uint64_t all = 0;
  for (const auto& [db, commands] : commands_) all += commands;
  const Uptime now = runtime_.Now();
  const Duration worked = runtime_.Worked();
  const double seconds = ToSeconds(now - std::exchange(period_began_, now));
  Workload workload{.loop_cores = ToSeconds(worked - std::exchange(worked_, worked)) / seconds,
                    .commands_per_s = static_cast<double>(all) / seconds,
                    .connections = std::exchange(active_connections_, 0)};
  for (const Post& post : posts_) workload.desks_cores += Stuck(post) ? 0 : post.cores;
  for (std::size_t i = 0; i < open_; ++i) {
    const auto* const thread = dynamic_cast<const io::Scheduled*>(posts_[i].annex.get());
    const Duration queued = thread != nullptr ? thread->Queued() : Duration::zero();
    workload.desks_queued += ToSeconds(queued - std::exchange(posts_[i].queued, queued)) / seconds;
  }

  for (const auto& [db, commands] : commands_) {
    const bool busy = !workload.light() && commands * kQuietDivisor * commands_.size() >= all;
    if (busy || restless_) busy_in_[db] = period_;
  }
  commands_.clear();
  boost::unordered::erase_if(
      busy_in_, [&](const auto& each) { return period_ - each.second > kRestPeriods; });
  ++period_;
  return workload;
}

void Desks::Open(std::size_t count) {
  count = std::min(count, most_);
  while (posts_.size() < count) {
    Result<std::unique_ptr<io::Annex>> annex = network_->OpenAnnex();
    if (!annex) break;  // Out of descriptors, say. The next period tries again.
    posts_.emplace_back(*this, std::move(*annex));
  }
  open_ = std::min(count, posts_.size());
}

// Those that are still busy are lent again after their next command, to the emptiest desk.
void Desks::RecallSome() {
  std::size_t working = 0;
  std::size_t loans = 0;
  for (std::size_t i = 0; i < open_; ++i) {
    working += Stuck(posts_[i]) ? 0 : 1;
    loans += Stuck(posts_[i]) ? 0 : posts_[i].loans;
  }
  const std::size_t quota = working == 0 ? 0 : (loans + working - 1) / working;

  std::vector<std::size_t> kept(posts_.size());
  for (const auto& [id, connection] : loans_) {
    if (period_ - posts_[connection->desk_].asked_in.value_or(period_) >= kHeldUp / kPeriod) {
      connection->held_up_ = true;
    }
    if (!connection->at_desk()) continue;
    const bool busy =
        period_ - connection->active_in_ <= kRestPeriods &&
        (restless_ ? runtime_.random().Chance(0.9) : busy_in_.contains(connection->db_));
    if (!busy || connection->desk_ >= open_ || ++kept[connection->desk_] > quota) {
      connection->Recall();
    }
  }
}

}  // namespace neap::redis
