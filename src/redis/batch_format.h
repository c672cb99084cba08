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
#include "redis/slot_map.h"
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
  static constexpr std::size_t kFieldsInV5 = 7;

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

  // The rest is for partitions. See redis/routing.h.
  PartitionIndex partition = 0;
  // For a step that goes to all: how many slots this one is thought to have. Zero stands for all.
  std::uint32_t slots = 0;
  PartitionIndex watched_in = 0;            // A mark means nothing to another partition.
  std::vector<std::string> absent_scripts;  // No partition has these.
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
inline constexpr std::string_view kScanStep = ":scan";    // CURSOR START OPTION...
// TEXT [TICKET]: replies with the text and a line for each family's keys. With a
// ticket it goes on like kCountStep, and replies only at the end.
inline constexpr std::string_view kKeyspaceStep = ":keyspace";
// From format 6. TICKET: goes on like kCountStep, and at the end fills Footer::families.
inline constexpr std::string_view kCountFamiliesStep = ":count-families";
inline constexpr std::string_view kTimeStep = ":time";
inline constexpr std::string_view kAwaitStep = ":await";  // A Blocked, encoded.
// From format 6. COUNT STEPS: a short MULTI block in a pipeline, with its steps encoded.
inline constexpr std::string_view kBlockStep = ":block";
// From format 6. These two take a Bookmark, encoded. The second fills Footer::bookmarks.
inline constexpr std::string_view kSaveCursorStep = ":save-cursor";
inline constexpr std::string_view kFindCursorStep = ":find-cursor";
inline constexpr std::string_view kFindScriptStep = ":find-script";  // SHA: its text, or a null.
inline constexpr std::string_view kKeepScriptStep =
    ":keep-script";  // TEXT: stores it, as EVAL does.

struct Bookmark {
  static constexpr std::size_t kFieldsInV5 = 3;

  std::uint64_t cursor = 0;
  FamilyIndex family = 0;
  std::string next_key;
  std::uint64_t previous = 0;    // The cursor that led to it.
  std::optional<SlotSet> slots;  // If the scan is of only some partitions.
};

// What a script or a block has published in another partition than the first, which has the
// subscribers. From format 7 it is a letter in that partition's outbox, and has a number in place
// of its words: see redis/pubsub/outbox.h. Before that, its client's host sends it on.
struct Publication {
  static constexpr std::size_t kFieldsInV6 = 4;

  std::string command;
  std::string channel;
  std::string text;
  std::optional<std::uint64_t> reply_at;  // Where a block's replies have kUncounted for it.
  std::uint64_t number = 0;
};
inline constexpr std::string_view kUncounted = ":0\r\n";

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
  static constexpr std::size_t kFieldsInV5 = 6;

  // The last step that is counted, or the block, changed nothing, and its reply is a kResendError.
  [[nodiscard]] bool must_resend() const { return foreign_slot || other_slots || missing_script; }

  // Fewer than were sent if they took a turn's work or ran out of room. The rest did not run.
  std::uint64_t steps_done = 0;
  bool aborted =
      false;  // A watched key had changed, or a block or a WATCH was refused for its slots.
  std::vector<WatchedKey> watched;
  engine::Tally tally;
  std::vector<Bookmark> bookmarks;
  std::optional<Blocked> blocked;
  std::optional<HashSlot> foreign_slot;       // It belongs to another partition.
  bool other_slots = false;                   // Header::slots is wrong.
  std::optional<std::string> missing_script;  // Another partition may have it.
  std::vector<Publication> published;
  std::vector<engine::Tally> families;  // In SELECT's order.
};

inline constexpr std::string_view kResendError = "WRONGPARTITION";
[[nodiscard]] std::string ForeignSlotError(HashSlot slot);

void AppendFooter(const Footer& footer, std::string& result);
// The size of the steps' replies, in a result or in nothing.
[[nodiscard]] std::size_t RepliesBytes(std::string_view result);
// Removes the footer from a result that began at `start`.
Result<Footer> TakeFooter(std::string& result, std::size_t start);

}  // namespace neap::redis
