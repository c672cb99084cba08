// transfer/scratch.h: room for what is too large for memory, while one command runs. It has no
// name, so nothing of it outlasts the process.
#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <mutex>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"

namespace neap::transfer {

struct Extent {
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

// Its calls block, and any number of threads may make them at once.
class Scratch {
 public:
  virtual ~Scratch() = default;

  Result<Extent> Put(std::string_view bytes);
  // Appends those bytes to `out`.
  virtual Result<> Read(Extent extent, std::string& out) = 0;

 private:
  virtual Result<> Write(std::uint64_t offset, std::string_view bytes) = 0;

  std::atomic<std::uint64_t> size_bytes_ = 0;
};

class MemoryScratch final : public Scratch {
 public:
  Result<> Read(Extent extent, std::string& out) override;

 private:
  Result<> Write(std::uint64_t offset, std::string_view bytes) override;

  std::mutex mutex_;
  std::string bytes_;
};

// A file whose pieces lie among those of others. The scratch must outlive it.
class ScratchFile {
 public:
  explicit ScratchFile(Scratch& scratch) : scratch_(&scratch) {}

  Result<> Append(std::string_view bytes);
  // Returns fewer bytes only at the end.
  [[nodiscard]] Result<std::string> Read(std::uint64_t offset, std::size_t size) const;
  [[nodiscard]] std::uint64_t size_bytes() const { return size_bytes_; }

 private:
  Scratch* scratch_;
  std::map<std::uint64_t, Extent> pieces_;  // By where each ends in the file.
  std::uint64_t size_bytes_ = 0;
};

using ScratchFiles = std::map<FileId, ScratchFile>;

}  // namespace neap::transfer
