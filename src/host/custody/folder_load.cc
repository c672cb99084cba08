#include "host/custody/folder_load.h"

#include <algorithm>

#include "host/office.h"

namespace neap::host {
namespace {

constexpr Duration kPause = 250ms;

}  // namespace

struct FolderLoad::Figures {
  Survey survey;
  catalog::Load load;
  std::size_t memory_bytes = 0;
  std::uint64_t logged_bytes = 0;
  bool stranded = false;
};

void FolderLoad::Start() {
  if (!replicas_.shards().several()) return;
  surveys_.resize(replicas_.shards().count());
  scope_.Spawn(KeepSums());
}

FolderLoad::Largest FolderLoad::FindLargest() {
  if (!replicas_.shards().several()) Renew(surveys_.front(), replicas_, context_.folder);
  Largest largest;
  for (const Survey& survey : surveys_) {
    largest.slice_bytes = std::max(largest.slice_bytes, survey.largest.slice_bytes);
    largest.database_bytes = std::max(largest.database_bytes, survey.largest.database_bytes);
  }
  return largest;
}

void FolderLoad::Renew(Survey& survey, replication::Replicas& shard, std::uint32_t folder) {
  const replication::Context& context = shard.contexts()[folder];
  if (survey.of_bytes == context.load.bytes) return;
  survey = {.of_bytes = context.load.bytes};
  Largest& largest = survey.largest;
  for (const auto& [id, replica] : shard.In(context)) {
    // One that has yet to arrive may never fit, and must not stop the others' writes.
    if (replica->store().standing() == replication::Standing::kUnsound) {
      survey.of_bytes.reset();
      continue;
    }
    largest.database_bytes = std::max(largest.database_bytes, FileBytes(*replica));
    largest.slice_bytes = std::max(
        largest.slice_bytes, replication::LargestSliceBytes(replica->store().history().manifest()));
  }
}

Task<> FolderLoad::KeepSums() {
  const replication::Shards& shards = replicas_.shards();
  const auto ask = [&](std::uint32_t index) {
    return shards.Ask(index, [survey = surveys_[index],
                              folder = context_.folder](replication::Replicas& shard) mutable {
      Renew(survey, shard, folder);
      const replication::Context& its = shard.contexts()[folder];
      return Figures{survey, its.load, its.memory_bytes, its.logged_bytes,

                     its.condition.stranded};
    });
  };
  for (;; co_await io::Sleep(context_.runtime, kPause)) {
    const std::vector<Figures> all = co_await shards.AskEach<Figures>(ask);
    context_.load = {};
    context_.memory_bytes = context_.logged_bytes = 0;
    context_.condition.stranded = std::ranges::any_of(all, &Figures::stranded);
    for (std::size_t index = 0; const Figures& figures : all) {
      surveys_[index++] = figures.survey;
      context_.load.Add(figures.load);
      context_.memory_bytes += figures.memory_bytes;
      context_.logged_bytes += figures.logged_bytes;
    }
  }
}

}  // namespace neap::host
