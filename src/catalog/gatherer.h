// catalog/gatherer.h: answers any number of reads with a few calls to the store each second.
//
// Each round asks for the store's revision. While that stands, so does every value read before.
// A read is answered by a round that began after it, so nothing is ever stale.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/consensus.h"
#include "io/runtime.h"

namespace neap::catalog {

class Gatherer {
 public:
  using Value = io::Consensus::Value;

  Gatherer(io::Runtime& runtime, io::Consensus& store) : runtime_(runtime), store_(store) {}

  Task<Result<Value>> Get(std::string key);

 private:
  using Readers = std::vector<Promise<Result<Value>>>;

  Task<> Run();
  Task<> Answer(std::map<std::string, Readers> round);
  Task<Result<>> Revalidate();
  Task<> Read(std::string key, Readers readers);

  io::Runtime& runtime_;
  io::Consensus& store_;
  std::map<std::string, Readers> waiting_;

  io::Consensus::Moment moment_;
  std::map<std::string, Value> values_;
  bool has_every_name_ = false;
  std::size_t names_ = 0;   // When they were last listed.
  std::size_t misses_ = 0;  // Reads of absent keys since then.

  Scope running_;
  Scope reads_;
};

}  // namespace neap::catalog
