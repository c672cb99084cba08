// pool/inputs.h: a job's inputs on the host, as a worker names them.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "files/patch.h"
#include "pool/job.h"

namespace neap::pool {

// It checks whatever a worker asks for. The job must outlive it.
class Inputs {
 public:
  Inputs(io::Runtime& runtime, const Job& job, files::ErrandRef errand);
  ~Inputs();

  Task<Result<Bytes>> Serve(files::Excerpt excerpt);
  // See table::Skim. It keeps the latest few MiB that it read, for Recall.
  Task<Result<Bytes>> Skim(std::uint32_t input, table::Stride stride);
  // The bytes of the patch's excerpts.
  Task<Result<std::vector<Bytes>>> Recall(const files::Patch& patch);

  // For a patch that made the wrong bytes. Reads its inputs through, to see if one is to blame.
  Task<> Inspect(const files::Patch& patch);
  void ReportDamage(std::uint32_t input);
  // Why an input is of no use, if one is.
  [[nodiscard]] const std::optional<Error>& error() const { return error_; }
  // Whether they are large, and mostly out of the page cache.
  [[nodiscard]] bool Cold() const;
  // Absent unless all are stored files.
  [[nodiscard]] std::optional<std::vector<FileId>> ids() const;

 private:
  class File;
  struct Kept {
    files::Excerpt excerpt;
    Bytes bytes;
  };

  [[nodiscard]] Result<> CheckInside(const files::Excerpt& excerpt) const;
  Task<Result<Bytes>> Read(files::Excerpt excerpt, io::Lane lane);
  void Keep(const files::Excerpt& excerpt, const Bytes& bytes);
  [[nodiscard]] std::optional<Bytes> FindKept(const files::Excerpt& wanted) const;

  files::ErrandRef errand_;
  std::vector<std::shared_ptr<File>> files_;
  std::deque<table::Skimmer> skimmers_;
  std::deque<Kept> kept_;  // Oldest first.
  std::optional<Error> error_;
};

}  // namespace neap::pool
