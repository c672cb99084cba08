// tenancy/turns.h: shares a host's loop among its tenants.
//
// In each turn of the loop a tenant may do one slice of work, over all of its connections. The rest
// waits in the tenant's own line. A tenant that is alone has long slices. While others are active
// they are short, because a neighbour's request takes several turns of the loop, and between them
// the neighbours' small writes are let finish. Otherwise the loop does not idle while there is a
// line.
//
// Where the neighbours are busy themselves, a tenant could not keep up on slices so short. So their
// work earns slack, by which a slice may overrun. A tenant that has had to rest may take it only to
// make up for a rest that was too long, so a flood gains nothing from a quiet neighbour.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/meter.h"
#include "io/runtime.h"

namespace neap::tenancy {

// It must outlive its lines, and they their users.
class Turns {
 public:
  static constexpr std::size_t kSharedSlice = 96 * kOperationCost;
  static constexpr std::size_t kLoneSlice = 1024 * kOperationCost;
  // Enough for the largest write that goes to the disks in one part.
  static constexpr std::size_t kMostSlack = 2 * kLoneSlice;

  // One tenant's.
  class Line {
   public:
    // Connections that have not logged in have a line too, but are nobody's neighbours.
    enum class Of : std::uint8_t { kTenant, kGuests };

    explicit Line(Turns& turns, Of of = Of::kTenant) : turns_(turns), of_(of) {}

    // Whether work may run now. If not, it may once Wait has returned.
    [[nodiscard]] bool Admit();
    Task<> Wait();
    void Charge(std::size_t cost);
    // For work that could not wait to be admitted.
    void ChargeNow(std::size_t cost) {
      Enter();
      Charge(cost);
    }

    // Its slice is used up.
    [[nodiscard]] bool resting() const { return resting_; }
    // Ever.
    [[nodiscard]] std::uint64_t charged() const { return charged_; }
    [[nodiscard]] Turns& turns() const { return turns_; }

   private:
    friend class Turns;

    void Enter();
    void TradeSlack(std::size_t cost);
    Task<> Rest();

    Turns& turns_;
    Of of_;
    std::uint64_t turn_ = 0;
    std::size_t spent_ = 0;  // In that turn, apart from slack.
    std::uint64_t charged_ = 0;
    bool resting_ = false;
    Uptime greedy_until_{};
    std::size_t claim_ = 0;  // To the slack. Its own work adds nothing to that.
    std::uint64_t earned_before_ = 0;
    std::size_t rights_of_way_ = 0;
    Semaphore queue_{1};
    Signal rested_;
    Scope scope_;
  };

  // While it lasts, other tenants' slices wait for it, up to a limit.
  class RightOfWay {
   public:
    explicit RightOfWay(Line& line);
    RightOfWay(const RightOfWay&) = delete;
    RightOfWay& operator=(const RightOfWay&) = delete;
    ~RightOfWay();

   private:
    Line& line_;
  };

  explicit Turns(io::Runtime& runtime) : runtime_(runtime), next_turn_(runtime) {}

  [[nodiscard]] io::Runtime& runtime() const { return runtime_; }
  // It changes once after each turn of the loop in which any work was admitted.
  [[nodiscard]] std::uint64_t turn() const { return turn_; }
  // Whether more than one tenant has been active lately.
  [[nodiscard]] bool shared() const { return turn_began_ < shared_until_; }
  // The loop's processor time, as of at most kWorkedLag ago: reading it takes a system call.
  [[nodiscard]] Duration WorkedBy(Uptime now);
  static constexpr Duration kWorkedLag = 1ms;

 private:
  io::Runtime& runtime_;
  std::uint64_t turn_ = 1;
  Uptime turn_began_{};
  io::Timer next_turn_;
  Uptime worked_at_{};
  Duration worked_{};

  const Line* last_ = nullptr;  // Only compared.
  Uptime shared_until_{};
  std::size_t slack_ = 0;
  std::uint64_t earned_ = 0;  // Ever.
  std::size_t rights_of_way_ = 0;
  Signal way_cleared_;
};

// One task's progress through its tenant's slices.
class Pace {
 public:
  explicit Pace(Turns::Line& line) : line_(&line) {}

  // Whether it must Rest: it has done `most` at a stretch, or it has been suspended since it was
  // admitted and can't be admitted again.
  [[nodiscard]] bool Exceeds(std::size_t most);
  Task<> Rest();
  void Charge(std::size_t cost);
  // The same, but it reads the clock now and then.
  void Spend(std::size_t cost);
  // Spends, and rests if it should.
  Task<> Breathe(std::size_t cost);

  // Estimates can be wrong, so what lies between these two is charged its processor time if that is
  // more.
  void StartClock();
  void ReadClock();

  [[nodiscard]] std::size_t spent() const { return spent_; }
  [[nodiscard]] Turns::Line& line() const { return *line_; }

 private:
  Turns::Line* line_;
  std::uint64_t turn_ = 0;   // In which it was last admitted.
  std::size_t stretch_ = 0;  // What it has spent since.
  std::size_t spent_ = 0;

  Uptime clocked_{};
  Duration worked_{};
  std::size_t spent_when_clocked_ = 0;
};

}  // namespace neap::tenancy
