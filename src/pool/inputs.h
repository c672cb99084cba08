// pool/inputs.h: a job's inputs on the host, as a worker names them.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/sync.h"
#include "pool/job.h"
#include "table/patch.h"

namespace neap::pool {

// It checks whatever a worker asks for. The job must outlive it.
class Inputs {
 public:
  Inputs(const Job& job, files::ErrandRef errand);

  // These two keep the latest few MiB, for the next two to draw on.
  Task<Result<Bytes>> Serve(table::Excerpt excerpt);
  // See table::Skimmer.
  Task<Result<Bytes>> Skim(table::Excerpt excerpt, std::vector<table::Extent> parts);

  Task<Result<Bytes>> Apply(table::Patch patch);
  // Puts a verified block in each of the holes.
  Task<Result<Bytes>> Fill(Bytes bytes, std::vector<table::Hole> holes);
  // For a job whose output turns out to draw on nothing.
  void Forget() { served_.clear(); }

  void ReportDamage(std::uint32_t input);
  // Why an input is of no use, if one is.
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }

 private:
  struct File {
    explicit File(const Input& given) : input(given) {}

    const Input& input;
    std::uint64_t recalled_offset = 0;  // Output goes through an input in order.
    Semaphore skim_turn{1};
    std::uint64_t skimmed_bytes = 0;
    RunningChecksum skimmed_checksum;
  };
  struct Served {
    table::Excerpt excerpt;
    Bytes bytes;
  };

  [[nodiscard]] Result<File*> FileOf(const table::Excerpt& excerpt);
  void Keep(const table::Excerpt& excerpt, const Bytes& bytes);
  Task<Result<Bytes>> Recall(table::Excerpt wanted);
  Failure Condemn(File& file, Failure why);

  files::ErrandRef errand_;
  std::deque<File> files_;
  std::deque<Served> served_;  // Oldest first.
  std::optional<Error> error_;
};

}  // namespace neap::pool
