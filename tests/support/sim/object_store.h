// sim/object_store.h: a bucket, and each machine's way to it, which fails as S3 does.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "io/object_store.h"
#include "sim/runtime.h"

namespace neap::sim {

// It outlives every machine. Tests may read and change it.
struct Bucket {
  struct Sent {
    Bytes bytes;
    std::optional<std::string> reservation;
  };

  // Whether the put would be stored if it arrived now.
  [[nodiscard]] bool Takes(const std::string& name, const Sent& put) const;
  // These two harm a stored object behind its users' backs.
  void Lose(const std::string& name);
  void Damage(const std::string& name);

  std::map<std::string, Bytes> objects;
  std::multimap<std::string, Sent> on_their_way;  // Puts that have yet to arrive.
  // The next put with this in its name, other than a reservation, gets no answer and takes so long.
  std::string delays;
  Duration delay = 1min;
  bool down = false;
  bool full = false;
  bool refuses_credentials = false;
  bool keeps_versions = false;
  std::vector<Bytes> old_versions;
  std::set<std::string> harmed;
  std::set<std::string> unreadable;  // Each get of these fails as if the store did.
  std::uint64_t requests = 0;        // That reached it.
};

class ObjectStore final : public io::ObjectStore {
 public:
  struct Conditions {
    bool reachable = true;
    Latency latency{5ms, 50ms};  // Each way.
    double slow_down_chance = 0;
    double lost_reply_chance = 0;
    double late_request_chance = 0;  // It fails with kUnknown, and arrives up to a minute later.
  };

  ObjectStore(Runtime& runtime, Bucket& bucket)
      : runtime_(runtime), random_(runtime.timeline().random()), bucket_(bucket) {}

  Task<Result<>> Put(std::string name, Bytes bytes) override;
  Task<Result<std::optional<std::string>>> Reserve(std::string name) override;
  Task<Result<>> Fill(std::string name, std::string reservation, Bytes bytes) override;
  Task<Result<Bytes>> Get(std::string name) override;
  Task<Result<Listing>> List(std::string folder) override;
  Task<Result<>> Delete(std::string name) override;
  Task<Result<bool>> KeepsVersions() override;

  [[nodiscard]] Conditions& conditions() { return conditions_; }

 private:
  template <class Serve>
  Task<std::invoke_result_t<Serve, Bucket&>> Call(
      Serve serve, std::optional<std::pair<std::string, Bucket::Sent>> put = {});
  Task<Result<>> Send(std::string name, Bucket::Sent put);
  Task<Failure> TimeOut();

  Runtime& runtime_;
  Random& random_;
  Bucket& bucket_;
  Conditions conditions_;
};

}  // namespace neap::sim
