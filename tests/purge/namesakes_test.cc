// A purge of a name answers for the earlier databases of that name, which no command can name.
#include <gmock/gmock.h>

#include "purge/elsewhere.h"

namespace neap::purge {
namespace {

catalog::Database Record(std::uint64_t id, std::string name, std::uint64_t phase_seed) {
  catalog::Database record{.id = DbId{id}, .name = std::move(name)};
  record.settings.identity.phase_seed = phase_seed;
  return record;
}

// Bug 22.22. The first was a clone, and so had another phase seed.
TEST(Namesakes, TheBackupsAndCopiesOfAnEarlierOneAreNamed) {
  catalog::Database first = Record(1, "acme", 7);
  first.dropped = true;
  catalog::Database staging = Record(2, "staging", 7);
  catalog::Database second = Record(3, "acme", 8);
  staging.holders = second.holders = {{"host-0"}};
  Kinship kinship;
  for (const catalog::Database* record : {&first, &staging, &second}) kinship.Add(*record);
  kinship.Add(catalog::Backup{7, "acme", "a folder"});
  const Elsewhere elsewhere = kinship.Of(second);
  EXPECT_THAT(elsewhere.copies, testing::ElementsAre("staging"));
  EXPECT_THAT(elsewhere.backups, testing::SizeIs(1));
}

TEST(Namesakes, EachPartitionNamesThemAndWhatTheArchiveHasOfTheirCopies) {
  catalog::Database first = Record(1, "acme", 7);
  catalog::Database erased = Record(4, "trial", 7);
  first.dropped = erased.dropped = true;
  catalog::Database staging = Record(2, "staging", 7);
  catalog::Database partition = Record(3, "acme:1", 8);
  partition.partition = {.first = DbId{5}, .number = 1};
  staging.holders = partition.holders = {{"host-0"}};
  Kinship kinship;
  for (const auto* record : {&first, &erased, &staging, &partition}) kinship.Add(*record);
  kinship.Add(catalog::Backup{7, "acme", "a folder"});
  kinship.Add(Archived{.id = erased.id});
  const Elsewhere elsewhere = kinship.Of(partition);
  EXPECT_THAT(elsewhere.copies, testing::ElementsAre("staging"));
  EXPECT_THAT(elsewhere.backups, testing::SizeIs(1));
  EXPECT_THAT(elsewhere.archived, testing::SizeIs(1));
}

// Bug 29.170. A rewind leaves a namesake with the phase seed of today's first partition.
TEST(Namesakes, ADatabaseWithPartitionsIsNoCopyOfItself) {
  catalog::Database replaced = Record(1, "acme", 7);
  replaced.dropped = true;
  catalog::Database first = Record(2, "acme", 7);
  catalog::Database second = Record(3, "acme:1", 8);
  first.partition = {.first = first.id, .number = 0};
  second.partition = {.first = first.id, .number = 1};
  first.holders = second.holders = {{"host-0"}};
  Kinship kinship;
  for (const auto* record : {&replaced, &first, &second}) kinship.Add(*record);
  for (const auto* record : {&first, &second}) {
    EXPECT_THAT(kinship.Of(*record).copies, testing::IsEmpty());
    EXPECT_EQ(kinship.Of(*record, 0).more_copies, 0);
  }
}

TEST(Namesakes, SoIsItsTemplate) {
  catalog::Database first = Record(1, "acme", 7);
  first.dropped = true;
  first.templates = {9};
  catalog::Database second = Record(2, "acme", 7);
  second.holders = {{"host-0"}};
  Kinship kinship;
  for (const catalog::Database* record : {&first, &second}) kinship.Add(*record);
  EXPECT_THAT(kinship.Of(second).unknown, testing::Contains(testing::HasSubstr("the template")));
}

}  // namespace
}  // namespace neap::purge
