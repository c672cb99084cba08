#include "engine/latecomers.h"

#include <algorithm>

#include "base/rare.h"

namespace neap::engine {
namespace {

// The editor is left less than a flush writes: these shares of a memtable, and of a slice.
constexpr std::uint64_t kShareOfMemtable = 4;
constexpr std::uint64_t kShareOfSlice = 8;
// Each adds a run to every new slice.
constexpr int kMostRounds = 4;

// Followers let go of a file that no edit has named after a quarter of an interval, or 30 s.
constexpr int kRemindersPerInterval = 12;
constexpr Duration kLongestReminder = 10s;

bool WorthARound(const Context& context, const Rewritten& rewritten) {
  const Runs late = Latecomers(rewritten);
  const std::uint64_t left_bytes =
      std::min(context.shared.memory.limits().flush_bytes / kShareOfMemtable,
               context.settings.slice_bytes / kShareOfSlice);
  return rewritten.slices.size() == 1 && MustBeCut(late, rewritten) &&
         SizeBytes(late) > left_bytes && std::ranges::none_of(rewritten.inputs, &RunFile::left);
}

Task<> Ship(const Context& context, const Rewritten& rewritten) {
  std::vector<FileInfo> files;
  for (const Runs& stack : rewritten.stacks) {
    for (const RunRef& run : stack) files.push_back(run->record().file);
  }
  co_await context.journal.Ship(std::move(files));
}

Task<Result<>> KeepShipped(const Context& context, const Rewritten& rewritten) {
  const Duration gap =
      std::min(context.settings.interval / kRemindersPerInterval, kLongestReminder);
  for (;;) {
    co_await io::Sleep(context.shared.runtime, gap);
    co_await Ship(context, rewritten);
  }
}

Task<Result<>> CutInRounds(const Context& context, Editor& editor, Reservation& reservation,
                           Rewritten& rewritten) {
  for (int round = 0; round < kMostRounds && WorthARound(context, rewritten); ++round) {
    // Only between edits is none of them about to be replaced.
    Runs late;
    NEAP_CO_TRY(co_await editor.Run([&]() -> Task<Result<>> {
      if (WorthARound(context, rewritten)) reservation.Extend(late = Latecomers(rewritten));
      co_return {};
    }));
    if (late.empty()) break;
    Rare<"engine: cut runs ahead of a rewrite's edit">();
    rewritten.inputs.insert(rewritten.inputs.begin(), late.begin(), late.end());
    NEAP_CO_LET(rewritten.stacks, co_await CutOnto(context, late, rewritten));
    co_await Ship(context, rewritten);
  }
  co_return {};
}

}  // namespace

Task<Result<>> CutLatecomers(const Context& context, Editor& editor, Reservation& reservation,
                             Rewritten& rewritten) {
  if (!WorthARound(context, rewritten)) co_return {};
  co_return co_await WhenEither(CutInRounds(context, editor, reservation, rewritten),
                                KeepShipped(context, rewritten));
}

}  // namespace neap::engine
