// tools/check/torture/pipeliners.h: clients whose requests span a database's partitions.
//
// Plain and cluster clients add to counters in many slots, by every kind of command and in one
// pipeline. Their history must be linearizable, and each counter must keep the pipeline's order.
// Another takes each page of a SCAN from a different host, and two hear what scripts publish.
#pragma once

#include <set>

#include "audit/history.h"
#include "redis/client.h"
#include "torture/cluster.h"

namespace neap::torture {

class Pipeliners {
 public:
  Pipeliners(Cluster& cluster, std::string database, std::string password)
      : cluster_(cluster), database_(std::move(database)), password_(std::move(password)) {}

  void Start();
  void Stop() { scope_.Cancel(); }
  [[nodiscard]] Result<> Check() const;

 private:
  // One operation of a pipeline.
  struct Request {
    std::size_t replies = 1;  // The last one counts.
    std::size_t first = 0;    // Its place in the history.
    bool reads_all = false;   // Then it has an operation for each counter.
  };

  Task<> Repeat(Task<Result<>> (Pipeliners::*visit)());
  Task<Result<>> SendPipelines();
  Task<Result<>> Scan();
  Task<Result<>> PublishAndListen();
  Task<Result<>> CountAndListen();
  Task<> KeepCounting(std::string key);

  [[nodiscard]] Request SendAny(redis::Client& client, std::uint64_t connection);
  void Record(const Request& request, const redis::Reply& reply);
  Task<Result<std::unique_ptr<redis::Client>>> Connect(std::string user_suffix = "");
  Failure Broken(std::string what);

  Cluster& cluster_;
  std::string database_;
  std::string password_;
  io::Runtime& runtime_ = cluster_.outside().runtime();
  Uptime began_ = runtime_.Now();
  audit::History history_;
  std::uint64_t connections_ = 0;
  std::set<std::string> created_;  // Counters that surely exist.
  Result<> verdict_;
  Scope scope_;
};

}  // namespace neap::torture
