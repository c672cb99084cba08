// tenancy/backlog.h: when to refuse a connection's waiting commands. See journal/overload.md.
//
// Most clients slow down when answers do, or when their socket is not read. Refusing them would
// gain nothing. Those that serve a crowd go on sending, so in an overload all their commands come
// too late. Such a connection shows itself: whole commands keep trickling in, and batch after batch
// it is further behind. From then on a command that has waited is refused, so that the next is in
// time.
//
// Tenants take turns, so only those that ask for more than an equal share fall behind.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace neap::tenancy {

// Of all of a host's connections that are falling behind. It must outlive their Backlogs.
struct Arrears {
  std::size_t connections = 0;
  absl::flat_hash_map<DbId, std::size_t> bytes;
};

// Of one connection. Everywhere, `waiting_bytes` is what has been read and has yet to join a batch.
class Backlog {
 public:
  struct Tenant {
    DbId id{};
    std::uint64_t work_ns = 0;  // Ever, on this host.
  };
  // How much of its tenant's memory for requests is in use.
  struct Memory {
    std::size_t held_bytes = 0;
    std::size_t limit_bytes = 0;
  };

  explicit Backlog(Arrears& arrears) : arrears_(arrears) {}
  Backlog(const Backlog&) = delete;
  Backlog& operator=(const Backlog&) = delete;
  ~Backlog() { Owe({}, 0); }

  // For input that comes before the last has been answered. `drained`: the socket had no more.
  void OnEarlyInput(std::string_view bytes, bool drained, Uptime now);
  // All that has been read has been answered.
  void OnCaughtUp(bool drained);
  // If not, none of the rest need be called.
  [[nodiscard]] bool any() const { return received_bytes_ > 0; }

  // After each try of a batch, which may have left some. It decides which commands are too late.
  void Review(std::size_t waiting_bytes, std::size_t left_bytes, Tenant tenant, Uptime now);
  [[nodiscard]] bool has_refused() const { return refused_through_ > 0; }
  // For the command that has just been taken from what was waiting.
  [[nodiscard]] bool TooLate(std::size_t waiting_bytes) const {
    return has_refused() && received_bytes_ <= refused_through_ + waiting_bytes;
  }

  // Nothing tells how long input has lain in the kernel, so it is read further ahead than usual.
  [[nodiscard]] bool ShouldRead(std::size_t waiting_bytes, Memory memory, Uptime now);
  // It may serve a crowd. That shows only if it is read as fast as it sends.
  [[nodiscard]] bool suspected() const {
    return any() && (trickle_ > 0 || arrears_.connections > 0);
  }

 private:
  static constexpr int kTrickle = 3;

  struct Arrival {
    Uptime time;
    std::uint64_t through_bytes = 0;
  };
  // Since it was last on time.
  struct Lapse {
    Uptime began{};
    std::uint64_t work_ns = 0;
    int steps = 0;  // In which it has fallen further behind.
    Uptime last_step{};
    std::size_t step_bytes = 0;
  };

  [[nodiscard]] bool trickles() const { return trickle_ >= kTrickle; }
  void ForgetThrough(std::uint64_t bytes);
  [[nodiscard]] bool Overruns(std::size_t waiting_bytes, Duration waited, Tenant tenant,
                              Uptime now);
  void Owe(DbId tenant, std::size_t bytes);

  Arrears& arrears_;
  DbId debtor_{};
  std::size_t owed_bytes_ = 0;
  Uptime refusing_until_{};
  // Moments at which its input ended with a command, less those at which it did not.
  int trickle_ = 0;
  Uptime counted_{};

  // The rest begins anew when it has caught up.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t refused_through_ = 0;
  std::vector<Arrival> arrivals_;
  std::size_t burst_bytes_ = 0;  // Since the moment that last counted in `trickle_`.
  Uptime caught_up_{};           // Until then.
  Uptime reviewed_{};
  Lapse lapse_;
  bool pushed_back_ = false;  // It has sent more than there is room for.
};

}  // namespace neap::tenancy
