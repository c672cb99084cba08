#include "files/cook.h"

#include <utility>

#include "base/rare.h"
#include "io/crunch.h"

namespace neap::files {
namespace {

struct Kitchen {
  io::Runtime& runtime;
  FileFolder& folder;
  DbId db;
  AskRecipe ask;
  Errand& errand;
  std::uint64_t made_bytes = 0;
  std::uint64_t read_bytes = 0;
};

Task<Result<Bytes>> Read(Kitchen& kitchen, FileId input, Excerpt excerpt) {
  const FileRef file = kitchen.folder.Find(kitchen.db, input);
  if (!file) co_return Fail(ErrorKind::kNotFound, "an input is not here");
  kitchen.read_bytes += excerpt.size_bytes;
  co_return co_await kitchen.errand.ReadInTurns(excerpt.offset, excerpt.size_bytes,
                                                [&](std::uint64_t offset, std::size_t size) {
                                                  return file->Read(offset, size, io::Lane::kCold);
                                                });
}

Task<Result<Bytes>> MakeStep(Kitchen& kitchen, std::uint64_t number) {
  NEAP_CO_LET(ReadRecipe::Reply step, co_await kitchen.ask(number));
  NEAP_CO_TRY(CheckLimits(step.patch));
  std::vector<Bytes> excerpts;
  for (const Excerpt& excerpt : step.patch.excerpts) {
    if (excerpt.input >= step.inputs.size()) co_return Fail(ErrorKind::kInvalid, "no such input");
    NEAP_CO_LET(excerpts.emplace_back(),
                co_await Read(kitchen, step.inputs[excerpt.input], excerpt));
  }
  const std::size_t size_bytes = step.patch.size_bytes;
  co_return co_await io::Crunch(
      kitchen.runtime, size_bytes,
      [offset = std::exchange(kitchen.made_bytes, kitchen.made_bytes + size_bytes),
       step = std::move(step), excerpts = std::move(excerpts)]() -> Result<Bytes> {
        NEAP_LET(Bytes bytes, Apply(step.patch, excerpts, offset));
        if (Checksum(bytes.view()) == step.checksum) return bytes;
        Rare<"files: a recipe made other bytes here">();
        return Fail(ErrorKind::kDamaged, "an input differs here");
      });
}

}  // namespace

Task<Result<std::uint64_t>> Cook(io::Runtime& runtime, FileFolder& folder, DbId db, AskRecipe ask,
                                 std::uint64_t size_bytes, FileWriter& writer, Errand& errand) {
  Kitchen kitchen{runtime, folder, db, std::move(ask), errand};
  Result<Bytes> made = co_await MakeStep(kitchen, 0);
  for (std::uint64_t step = 1; made; ++step) {
    const std::uint64_t left_bytes = size_bytes - writer.info().size_bytes;
    if (made->empty() || made->size() > left_bytes) break;
    Rare<"files: a step of a recipe was followed">();
    if (made->size() == left_bytes) {
      NEAP_CO_TRY(co_await writer.Append(*std::move(made)));
      break;
    }
    // The next is read and made while this one is written.
    const Promise<Result<Bytes>> next;
    Scope scope;
    scope.Spawn(Fulfil(MakeStep(kitchen, step), next));
    NEAP_CO_TRY(co_await writer.Append(*std::move(made)));
    made = co_await next.Get();
  }
  co_return kitchen.read_bytes;
}

}  // namespace neap::files
