// sim/network.h: streams between machines, which are slow, cut one way, reset or silently dead.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "io/network.h"
#include "sim/annex.h"
#include "sim/runtime.h"

namespace neap::sim {

class Network;

// Who listens where. An address belongs to the machine that last listened on it.
struct Fabric {
  struct Port {
    Network* machine = nullptr;
    io::Audience audience{};
    std::weak_ptr<io::Network::Accept> accept;
    LoopNumber loop = 0;
  };

  std::map<Address, Port> ports;
  std::vector<const Network*> machines;
};

// One machine's side of the network.
class Network final : public io::Network {
 public:
  // What becomes of bytes for a connection that this machine has closed.
  enum class Closed : std::uint8_t {
    kResets,
    kTakes,     // As behind a load balancer, or if it has only stopped sending.
    kIsSilent,  // As if it had since been switched off.
  };

  // For what this machine sends. May be changed at any time.
  struct Conditions {
    Latency latency{50us, 250us};
    double split_chance = 0.05;      // That bytes which came together are received in two pieces.
    bool refusing = false;           // New connections with nodes, either way, as a firewall may.
    double loss_chance = 0;          // That what it sends is lost, and holds up its connection.
    double inbound_loss_chance = 0;  // Likewise for what is sent to it.
    double narrow_bytes_per_s = 0;   // If set, the most that each connection carries, either way.
    Duration handshake_cost{};       // Of this machine's loop, for each connection with a member.
    Closed closed = Closed::kResets;
  };

  // Bytes in flight beyond this count as unsent.
  static constexpr std::size_t kWindowBytes = 256 * kKiB;

  Network(Runtime& runtime, Fabric& fabric) : runtime_(runtime), fabric_(fabric) {
    fabric.machines.push_back(this);
  }

  Result<std::unique_ptr<io::Listener>> Listen(const Address& address, io::Audience audience,
                                               Accept accept) override {
    return ListenOn(0, address, audience, std::move(accept));
  }
  std::unique_ptr<io::Stream> Dial(const Address& address, io::Audience audience) override {
    return DialFrom(0, address, audience);
  }
  void Adopt(io::Stream& stream) override { AdoptOn(0, stream); }
  Result<std::unique_ptr<io::Loops>> OpenLoops(std::size_t count) override;
  Result<std::unique_ptr<io::Annex>> OpenAnnex() override { return OpenAnnexOf(0, runtime_); }

  // The same, for any of the machine's loops.
  Result<std::unique_ptr<io::Listener>> ListenOn(LoopNumber loop, const Address& address,
                                                 io::Audience audience, Accept accept);
  std::unique_ptr<io::Stream> DialFrom(LoopNumber loop, const Address& address,
                                       io::Audience audience);
  static void AdoptOn(LoopNumber loop, io::Stream& stream);
  std::unique_ptr<io::Annex> OpenAnnexOf(LoopNumber loop, io::Runtime& runtime) {
    return std::make_unique<Annex>(runtime_, loop, runtime, annexes_);
  }

  [[nodiscard]] const std::vector<Annex*>& annexes() const { return annexes_; }
  [[nodiscard]] Conditions& conditions() { return conditions_; }
  [[nodiscard]] std::uint64_t dials() const { return dials_; }

  // Holds up what this machine sends to `to`, and new connections between them in both directions.
  void Cut(const Network& to) { cut_to_.insert(&to); }
  [[nodiscard]] bool cut_from(const Network& to) const { return cut_to_.contains(&to); }
  // Drops only this machine's dials to `to`, as a firewall may, until HealAll.
  void Bar(const Network& to) { barred_from_.insert(&to); }
  void Heal(const Network& to);
  void HealAll();

  // Each of this machine's connections, by `chance`, fails at both ends.
  void ResetConnections(double chance = 1);
  // Each, by `chance`, delivers nothing more. Its ends hear so only when TCP gives up, a minute on.
  void SilenceConnections(double chance = 1);
  // Likewise, but the other end hears at once.
  void OrphanConnections(double chance = 1);
  void OrphanConnectionsWith(const Network& other) { BreakConnections(1, false, true, &other); }

  // For Machine, once its process has ended. A machine without power answers nothing, not even
  // with a refusal, until it next listens or dials.
  void CloseAll(bool power_lost);

 private:
  class Socket;
  class Stream;
  using Steps = std::deque<std::pair<LoopNumber, std::function<void()>>>;

  [[nodiscard]] bool Reaches(const Network& to) const {
    return to.powered_ && !cut_to_.contains(&to);
  }
  // Handshakes wait in line, and each turn of the loop does one step: half of the cost.
  void ShakeHands(LoopNumber loop, std::function<void()> done);
  Steps::iterator FirstStepOf(LoopNumber loop);
  void TakeStep(LoopNumber loop);
  std::shared_ptr<Socket> NewSocket(LoopNumber loop);
  [[nodiscard]] std::vector<std::shared_ptr<Socket>> Sockets() const;
  void BreakConnections(double chance, bool heard_here, bool heard_there,
                        const Network* with = nullptr);

  Runtime& runtime_;
  Fabric& fabric_;
  Conditions conditions_;
  bool powered_ = true;
  std::uint64_t dials_ = 0;
  Steps steps_;
  std::set<const Network*> cut_to_;
  std::set<const Network*> barred_from_;
  std::vector<std::weak_ptr<Socket>> sockets_;
  std::vector<Annex*> annexes_;
};

}  // namespace neap::sim
