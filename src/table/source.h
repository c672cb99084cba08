// table/source.h: where a run's bytes come from: a stored file, another node, or memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "io/disk.h"

namespace neap::table {

// Used only on the loop, and never asked for bytes past size_bytes().
class Source {
 public:
  virtual ~Source() = default;

  [[nodiscard]] virtual std::uint64_t size_bytes() const = 0;
  // Returns fewer bytes only if the file was cut short.
  virtual Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane lane) = 0;
  // All the bytes, if they can be had without waiting.
  virtual std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) = 0;
  // The same, but it changes nothing, so other threads may call it while the loop stands still.
  [[nodiscard]] virtual std::optional<Bytes> Glance(std::uint64_t /*offset*/,
                                                    std::size_t /*size*/) const {
    return std::nullopt;
  }
  // Its file, if that is open, for such a thread to read later.
  [[nodiscard]] virtual std::shared_ptr<io::File> Lend() const { return nullptr; }
  // Some of its bytes failed a check. Called before a reader returns kDamaged for them.
  virtual void ReportDamage() {}
  // Set for a stored file, which other replicas may have too.
  [[nodiscard]] virtual std::optional<FileId> id() const { return std::nullopt; }
};

class MemorySource : public Source {
 public:
  explicit MemorySource(Bytes bytes) : bytes_(std::move(bytes)) {}

  [[nodiscard]] std::uint64_t size_bytes() const override { return bytes_.size(); }
  Task<Result<Bytes>> Read(std::uint64_t offset, std::size_t size, io::Lane /*lane*/) override {
    co_return Part(offset, size);
  }
  std::optional<Bytes> ReadCached(std::uint64_t offset, std::size_t size) override {
    return Part(offset, size);
  }
  [[nodiscard]] std::optional<Bytes> Glance(std::uint64_t offset, std::size_t size) const override {
    return Part(offset, size);
  }

 private:
  [[nodiscard]] Bytes Part(std::uint64_t offset, std::size_t size) const {
    return bytes_.Share(bytes_.view().substr(offset, size));
  }

  Bytes bytes_;
};

}  // namespace neap::table
