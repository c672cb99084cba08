#include "engine/manifest.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace neap::engine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

Slice MakeSlice(std::initializer_list<std::uint64_t> files, Duration purged = {}) {
  Slice slice{.state = {.purged_through = Instant(purged)}};
  for (const std::uint64_t file : files) slice.runs.push_back({{FileId{file}, 10}, {1}});
  return slice;
}

Manifest ThreeSlices() {
  Manifest manifest;
  Apply(manifest, {{{1, 0, {}, {MakeSlice({1}, 5s), MakeSlice({2, 3}, 4s), MakeSlice({4}, 6s)}}}});
  return manifest;
}

TEST(ManifestTest, SplicesUseThePositionsFromBeforeTheEdit) {
  Manifest manifest = ThreeSlices();
  EXPECT_EQ(PurgedThrough(manifest), Instant(4s));
  const Edit edit{{{1, 0, {{FileId{1}}}, {MakeSlice({5}), MakeSlice({6})}},
                   {1, 2, {{FileId{4}}}, {MakeSlice({7, 4})}}}};
  EXPECT_THAT(NewFiles(edit), ElementsAre(FileInfo{FileId{5}, 10}, FileInfo{FileId{6}, 10},
                                          FileInfo{FileId{7}, 10}));
  EXPECT_THAT(Apply(manifest, edit), ElementsAre(FileId{1}));
  EXPECT_THAT(manifest.families[1].slices, ElementsAre(MakeSlice({5}), MakeSlice({6}),
                                                       MakeSlice({2, 3}, 4s), MakeSlice({7, 4})));
  EXPECT_EQ(Decode<Manifest>(Bytes(Encode(manifest))).value(), manifest);

  const Manifest once = manifest;
  EXPECT_THAT(Apply(manifest, edit), IsEmpty());
  EXPECT_EQ(manifest, once);
}

TEST(ManifestTest, AnEditThatDoesNotFitChangesNothing) {
  const Splice fitting{1, 0, {{FileId{1}}}, {MakeSlice({9})}};
  const std::vector<Edit> misfits = {
      {{fitting, {1, 1, {{FileId{2}}}, {}}}},  // Only one of its runs.
      {{fitting, {1, 3, {{FileId{4}}}, {}}}},  // Past the end.
      {{fitting, fitting}},
      {{{1, 2, {{FileId{4}}}, {}}, fitting}},  // Out of order.
      {{{1, 0, {}, {MakeSlice({9})}}}},        // The family is not empty.
      {{{0, 0, {}, {MakeSlice({})}}}},
      {{{~FamilyIndex{0}, 0, {}, {MakeSlice({9})}}}},
      {{fitting}, 0},  // No further than the last flush.
  };
  for (const Edit& edit : misfits) {
    Manifest manifest = ThreeSlices();
    EXPECT_THAT(Apply(manifest, edit), IsEmpty());
    EXPECT_EQ(manifest, ThreeSlices()) << &edit - misfits.data();
  }
}

TEST(ManifestTest, AnEmptyDatabaseHasNothingToPurge) {
  EXPECT_EQ(PurgedThrough({}), std::nullopt);
  EXPECT_THAT(Files({}), IsEmpty());
}

}  // namespace
}  // namespace neap::engine
