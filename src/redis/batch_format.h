// redis/batch_format.h: what the host that a client talks to and the primary tell each other.
//
// Batch::commands is a Header and then Steps, in base/codec.h's form. The result is the steps'
// replies, ready for the client, then a Footer, then the footer's size in four bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "engine/transaction.h"
#include "redis/writer.h"

namespace neap::redis {

struct WatchedKey {
  FamilyIndex family = 0;
  std::string key;
  engine::Mark mark;
  std::uint64_t digest = 0;  // Of its value and expiry at that mark.
};

struct Header {
  static constexpr std::size_t kFieldsInV4 = 6;

  Protocol protocol = Protocol::kResp2;
  // The memory that the client's host has set aside for the replies.
  std::uint64_t room_bytes = 0;
  // The number of steps, if they are a MULTI block. That runs whole or not at all, with one reply.
  std::optional<std::uint64_t> block_steps;
  std::vector<WatchedKey> watched;
  bool may_wait = false;  // Its one step may set Footer::blocked.
  // It has done so before, with this Vigil::since. Without `may_wait`, this is its last try.
  std::optional<Instant> resumed;
  std::optional<Instant> looked;  // As in the Blocked of its last try.
};

// Execute fails with this if the first step, or the block, needs more room and could have it.
inline constexpr std::string_view kNeedsRoom = "the reply needs more room";

struct Step {
  FamilyIndex family = 0;
  std::vector<std::string_view> args;
};

// Steps that a session makes up. A client can't name them.
inline constexpr std::string_view kReplyStep = ":reply";  // RESP: a reply that is known already.
inline constexpr std::string_view kMarkStep = ":mark";    // KEY...: fills Footer::watched.
inline constexpr std::string_view kCountStep = ":count";  // TICKET: fills Footer::tally.
inline constexpr std::string_view kScanStep = ":scan";    // NEW-CURSOR START OPTION...
// From format 5. TEXT [TICKET]: replies with the text and a line for each family's keys. With a
// ticket it goes on like kCountStep, and replies only at the end.
inline constexpr std::string_view kKeyspaceStep = ":keyspace";
inline constexpr std::string_view kTimeStep = ":time";
inline constexpr std::string_view kAwaitStep = ":await";  // A Blocked, encoded.

struct Bookmark {
  std::uint64_t cursor = 0;
  FamilyIndex family = 0;
  std::string next_key;
};

// What a command saw that found nothing to take. See redis/blocking.h.
struct Blocked {
  static constexpr std::size_t kFieldsInV4 = 3;

  engine::Vigil vigil;
  std::vector<std::uint64_t> digests;  // Of its keys' values.
  // They replace the command's last arguments in its next try.
  std::vector<std::string> last_words;
  std::optional<Instant> looked;  // By the database's time.
};

struct Footer {
  // Fewer than were sent if they took a turn's work or ran out of room. The rest did not run.
  std::uint64_t steps_done = 0;
  bool aborted = false;  // A watched key had changed.
  std::vector<WatchedKey> watched;
  engine::Tally tally;
  std::vector<Bookmark> bookmarks;
  std::optional<Blocked> blocked;
};

void AppendFooter(const Footer& footer, std::string& result);
// The size of the steps' replies, in a result or in nothing.
[[nodiscard]] std::size_t RepliesBytes(std::string_view result);
// Removes the footer from a result that began at `start`.
Result<Footer> TakeFooter(std::string& result, std::size_t start);

}  // namespace neap::redis
