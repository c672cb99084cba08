// Runs tests/engine/transcripts/*.txt. With NEAP_REWRITE=1 it writes the answers into them instead.
// A line is a command (see Player), a comment, or, indented, the answer to the command above.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "tests/base/transcript.h"
#include "tests/engine/rig.h"

namespace neap::engine {
namespace {

using Words = std::vector<std::string>;

class Player {
 public:
  std::string Play(const std::string& line) {
    if (line.empty() || line.starts_with('#')) return "";
    const Words words = absl::StrSplit(line, ' ');
    const std::string& verb = words[0];
    if (verb == "get") return rig_.Get(db_, words[1]).value().value_or("(nil)");
    if (verb == "keys") return Keys();
    if (verb == "layout") return Layout();
    if (verb == "search") return Search(words[1]);
    if (verb == "jobs") return Jobs();
    if (!Change(words) && !Direct(words)) ADD_FAILURE() << "no such command: " << line;
    return "";
  }

 private:
  bool Change(const Words& words) {
    const std::string& verb = words[0];
    bool known = true;
    EXPECT_TRUE(rig_.Write(db_, [&](Transaction& transaction) {
      if (verb == "set") {  // key value [time to live]
        std::optional<Expiry> expiry;
        if (words.size() > 3) {
          expiry =
              std::chrono::ceil<Expiry::duration>(transaction.now() + *ParseDuration(words[3]));
        }
        transaction.Put(0, words[1], words[2], expiry);
      } else if (verb == "fill") {  // prefix count: values of 100 bytes
        for (int i = 0; i < std::stoi(words[2]); ++i) {
          transaction.Put(0, fmt::format("{}{:04}", words[1], i), Noise(random_, 100), {});
        }
      } else if (verb == "del") {
        transaction.Delete(0, words[1]);
      } else if (verb == "delrange") {
        transaction.DeleteRange(0, {words[1], words[2]});
      } else if (verb == "clear") {
        transaction.DeleteRange(0, {});
      } else {
        known = false;
      }
    }));
    return known;
  }

  bool Direct(const Words& words) {
    const std::string& verb = words[0];
    if (verb == "flush") {
      rig_.Flush(db_);
    } else if (verb == "wait") {
      rig_.world.RunFor(*ParseDuration(words[1]));
    } else if (verb == "restart") {
      rig_.StopHost();
      rig_.StartHost();
    } else if (verb == "interval") {
      db_.settings.interval = *ParseDuration(words[1]);
    } else if (verb == "slice-size") {
      db_.settings.slice_bytes = *ParseSize(words[1]);
    } else if (verb == "erase") {  // Asks for an erasure, without the flush that would come first.
      db_.settings.purge_before = rig_.world.WallTime();
    } else if (verb == "pool" && (words[1] == "off" || words[1] == "on")) {
      words[1] == "off" ? rig_.StopPool() : rig_.StartPool();
    } else if (verb == "pool") {  // pause or resume
      rig_.shared().pool_paused = words[1] == "pause";
    } else {
      return false;
    }
    rig_.engine(db_).OnSettings();
    return true;
  }

  std::string Keys() {
    std::uint64_t keys = 0;
    const auto count = [&](Transaction& transaction) -> Task<Result<>> {
      for (std::optional<std::string> next = ""; next;) {
        NEAP_CO_LET(const Tally tally, co_await transaction.Count(0, *next));
        keys += tally.keys;
        next = tally.next;
      }
      co_return {};
    };
    EXPECT_TRUE(rig_.world.Run(rig_.Serve(db_, {}, count)));
    return std::to_string(keys);
  }

  // Each slice's runs, newest first: values, then -tombstones and ~range tombstones.
  [[nodiscard]] std::string Layout() const {
    if (Files(db_.manifest).empty()) return "no files";
    Words slices;
    for (const Slice& slice : db_.manifest.families[0].slices) {
      Words runs;
      for (const engine::Run& run : slice.runs) {
        const table::Counts& counts = run.counts;
        runs.push_back(std::to_string(counts.entries - counts.tombstones));
        if (counts.tombstones > 0) runs.back() += fmt::format("-{}", counts.tombstones);
        if (counts.deleted_ranges > 0) runs.back() += fmt::format("~{}", counts.deleted_ranges);
      }
      slices.push_back(fmt::format("[{}]", fmt::join(runs, " ")));
    }
    return fmt::format("{}", fmt::join(slices, " "));
  }

  std::string Search(const std::string& bytes) {
    rig_.world.RunFor(100ms);  // For files that have just left the manifest.
    return rig_.host().disk().Search(bytes).empty() ? "in no file" : "on disk";
  }

  // Since the last time.
  std::string Jobs() {
    const Counters counters = std::exchange(rig_.shared().counters, {});
    return fmt::format("{} merges, {} rewrites", counters.merges, counters.rewrites);
  }

  Random random_{1};
  Rig rig_{{}};
  Stored& db_ = rig_.Create({.interval = 100s, .compression = Compression::kNone});
};

class Transcript : public testing::TestWithParam<const char*> {};

TEST_P(Transcript, Matches) {
  Player player;
  CheckTranscript(fmt::format("tests/engine/transcripts/{}.txt", GetParam()),
                  [&](const std::string& line) { return player.Play(line); });
}

INSTANTIATE_TEST_SUITE_P(Engine, Transcript, testing::Values("flushes", "idle", "purge", "slices"),
                         [](const auto& test) { return std::string(test.param); });

}  // namespace
}  // namespace neap::engine
