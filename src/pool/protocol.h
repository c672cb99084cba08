// pool/protocol.h: what a host and a worker say to each other. See docs/pool.md.
//
// A connection carries one job at a time, so no message names its job, and either side cancels by
// closing the connection.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "pool/ledger.h"
#include "rpc/channel.h"
#include "schedule/admission.h"
#include "table/compaction.h"

namespace neap::pool {

// Host to worker. The reply comes when the job is refused or over, after all of its output.
struct Offer {
  static constexpr rpc::Type kType = 31;
  static constexpr std::size_t kFieldsInV4 = 6;
  static constexpr bool kAdvisory = true;

  struct File {
    std::uint64_t size_bytes = 0;
    std::uint64_t checksum = 0;
    std::optional<Bytes> bytes;  // A small job brings its inputs along.
  };
  struct Reply {
    static constexpr bool kAdvisory = true;

    bool refused = false;
    schedule::Load load;
    double occupancy = 0;  // With a refusal: see Admission::Occupancy. Infinite if it is stopping.
    std::optional<double> bytes_per_s;  // What one job can expect there.
  };

  schedule::Claim claim;
  table::Plan plan;
  std::vector<std::vector<File>> slices;
  double least_bytes_per_s = 0;  // A worker that is slower refuses it.
  bool may_share = false;  // It is running elsewhere, and any slot that is fast enough will do.
  std::optional<Reason> reason;      // For the worker's books.
  std::optional<std::uint64_t> cap;  // `--worker-rate`, for one that has yet to read the catalog.
};

// The rest go from worker to host. Inputs are numbered from zero through all of the slices.

struct Pong {
  static constexpr bool kAdvisory = true;

  std::optional<Duration> held;  // How long the host has kept the job waiting so far.
};

// As soon as a job is queued, and then every kPulse until it is over.
struct Ping {
  static constexpr rpc::Type kType = 32;
  static constexpr bool kAdvisory = true;
  using Reply = Pong;

  std::optional<std::uint64_t> taken_bytes;  // Of the inputs, so far.
};

struct Started {
  static constexpr rpc::Type kType = 33;
};

struct ReadInput {
  static constexpr rpc::Type kType = 34;
  using Reply = Bytes;

  std::uint32_t input = 0;
  std::uint64_t offset = 0;
  std::uint64_t size_bytes = 0;
};

struct InputDamaged {
  static constexpr rpc::Type kType = 35;

  std::uint32_t input = 0;
};

// Answered once it is written. No more than kWritesAhead are unanswered.
struct WritePiece {
  static constexpr rpc::Type kType = 40;
  using Reply = table::SymbolSet;  // Those of the symbols sought that it uses.

  table::Piece piece;
};

// In place of ReadInput for all of an input's windows. See table::Skim.
struct SkimInput {
  static constexpr rpc::Type kType = 41;
  using Reply = Bytes;

  std::uint32_t input = 0;
  table::Stride stride;
};

// A job with no more input than this sends it with the offer, and so takes one round trip.
inline constexpr std::size_t kSmallJobBytes = 256 * kKiB;
inline constexpr std::size_t kWritesAhead = 4;
inline constexpr std::size_t kMaxReadBytes = 4 * kMiB;

}  // namespace neap::pool
