// pool/inputs.h: a job's inputs on the host, as a worker names them.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "pool/job.h"
#include "table/patch.h"

namespace neap::pool {

// It checks whatever a worker asks for. The job must outlive it.
class Inputs {
 public:
  explicit Inputs(const Job& job);

  // It keeps the latest few MiB, for patches to draw on.
  Task<Result<Bytes>> Serve(table::Excerpt excerpt);
  Task<Result<Bytes>> Apply(table::Patch patch);
  void ReportDamage(std::uint32_t input);

  // Why an input is of no use, if one is.
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }

 private:
  struct Served {
    table::Excerpt excerpt;
    Bytes bytes;
  };

  [[nodiscard]] Result<table::Source*> SourceOf(const table::Excerpt& excerpt) const;
  Task<Result<Bytes>> Read(table::Excerpt excerpt);
  [[nodiscard]] std::optional<Bytes> Recall(const table::Excerpt& wanted);

  std::vector<table::Source*> sources_;
  std::deque<Served> served_;  // Oldest first.
  std::optional<Error> error_;
};

}  // namespace neap::pool
