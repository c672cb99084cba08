#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "base/codec.h"
#include "table/index.h"
#include "tests/table/runs.h"

namespace neap::table {
namespace {

// Copies a file with one part changed and every checksum made right, as an attacker could.
class Forger {
 public:
  Forger(Bytes file, Random& random) : file_(std::move(file)), random_(random) {}

  Bytes Forge(const Outline& outline) {
    loose_ = outline.style.loose();
    const Child root = Copy(outline.root_line(), 2);
    std::string trailer =
        Encode(Trailer{outline.style.compression, outline.summary.counts, root.first_key,
                       root.last_key, root.extent, outline.style.layout});
    for (const KeyRange& range : outline.summary.deleted.ranges()) trailer += Encode(range);
    const Extent extent = Append(trailer, 0.2);
    std::array<unsigned char, 16> footer{};
    boost::endian::store_little_u64(footer.data(), extent.size_bytes);
    boost::endian::store_little_u64(footer.data() + 8, extent.checksum);
    return Bytes(out_.append(footer.begin(), footer.end()).append(kMagic));
  }

 private:
  Child Copy(Child line, int levels) {
    const Bytes stored =
        file_.Share(file_.view().substr(line.extent.offset, line.extent.size_bytes));
    std::string part(levels == 0 ? stored.view() : "");
    if (levels > 0) {
      const auto index = Index::Decode(line, stored).value();
      for (const Child& child : index->children()) part += Encode(Copy(child, levels - 1));
    }
    line.extent = Append(part, levels == 0 ? 0.02 : 0.2);
    if (loose_ && levels == 0) {
      const auto skeleton = SkeletonOf(std::string_view(out_).substr(line.extent.offset));
      line.extent.checksum = Checksum(skeleton.value_or(""));
    }
    return line;
  }

  Extent Append(std::string part, double chance) {
    if (!changed_ && random_.Chance(chance)) {
      changed_ = true;
      // A part's sizes and counts are near its start.
      const std::size_t at = random_.Below(part.size()) >> random_.Below(4);
      part.replace(at, random_.Chance(0.8) ? 1 : random_.Below(4), Noise(random_, 1));
    }
    const Extent extent{out_.size(), static_cast<std::uint32_t>(part.size()), Checksum(part)};
    out_ += part;
    return extent;
  }

  Bytes file_;
  Random& random_;
  std::string out_{kMagic};
  bool loose_ = false;
  bool changed_ = false;
};

class DamageTest : public testing::TestWithParam<Layout> {
 protected:
  DamageTest() {
    for (std::uint64_t i = 0; i < 120; ++i) {
      const std::optional<Expiry> expiry = i % 7 == 0 ? std::optional(kNow + 1s) : std::nullopt;
      model_.cells[Key(i)] = i % 11 == 0 ? kTombstone : Cell{Prose(random_, 20) + Key(0), expiry};
      if (i % 9 == 0) changes_.cells[Key(i)] = {"new"};
    }
    model_.deleted.Add({Key(200), Key(300)});
  }

  Result<Model> Read(const std::shared_ptr<TestSource>& source) {
    return bench_.world.Run(ReadModel(source));
  }
  // With no cache, so that each entry is picked out of its stored block.
  Result<> LookUpAll(const std::shared_ptr<TestSource>& source) {
    Cache none(0);
    NEAP_LET(const auto run, bench_.world.Run(table::Run::Open(source, none)));
    for (const auto& [key, cell] : model_.cells) NEAP_TRY(bench_.world.Run(run->Get(Probe(key))));
    return {};
  }
  Bytes Build(const Model& model, Compression compression = Compression::kLz4,
              std::size_t block_bytes = kBlockBytes) {
    return table::Build(model, compression, block_bytes, GetParam());
  }
  Result<std::vector<Bytes>> Rewrite(const Input& input) {
    return bench_.Compact({Plan::Kind::kRewrite, kNow, Compression::kLz4, kGiB},
                          {{AsInput(Build(changes_)), input}});
  }
  template <class T>
  static bool IsDamaged(const Result<T>& result, const TestSource& source) {
    return !result && result.error().kind == ErrorKind::kDamaged && source.damaged;
  }

  Random random_{1};
  Bench bench_;
  Model model_;
  Model changes_;
};

INSTANTIATE_TEST_SUITE_P(Layouts, DamageTest, testing::Values(Layout::kPacked, Layout::kLoose));

TEST_P(DamageTest, EveryFlippedByteIsFound) {
  const Bytes file = Build(model_, Compression::kLz4, 512);
  for (std::size_t at = 0; at < file.size(); ++at) {
    std::string bytes(file.view());
    bytes[at] = static_cast<char>(bytes[at] ^ (1 << (at % 8)));
    const auto source = std::make_shared<TestSource>(Bytes(bytes));
    // Readers start from the end, and have no use for the magic at the start.
    if (at >= kMagic.size()) ASSERT_TRUE(IsDamaged(Read(source), *source)) << at;
    source->damaged = false;
    if (at >= kMagic.size()) ASSERT_TRUE(IsDamaged(LookUpAll(source), *source)) << at;
    source->damaged = false;
    ASSERT_TRUE(IsDamaged(Rewrite({source, Checksum(file.view())}), *source)) << at;
  }
}

TEST_P(DamageTest, EveryTruncationIsFound) {
  const Bytes file = Build(model_);
  for (std::size_t size = 0; size < file.size(); ++size) {
    const auto source = std::make_shared<TestSource>(file.Share(file.view().substr(0, size)));
    ASSERT_TRUE(IsDamaged(Read(source), *source)) << size;
  }
}

TEST_P(DamageTest, ACompactionNoticesTheWrongFile) {
  const auto source = std::make_shared<TestSource>(Build(changes_));
  EXPECT_TRUE(IsDamaged(Rewrite({source, Checksum(Build(model_).view())}), *source));
}

TEST_P(DamageTest, AForgedFileIsReadOrRefusedButNeverCrashes) {
  std::size_t refused = 0;
  for (std::size_t trial = 0; trial < 6000; ++trial) {
    const Bytes sound = Build(model_, static_cast<Compression>(trial % 4 % 3), 128 << (trial % 5));
    TestSource original(sound);
    const Bytes file =
        Forger(sound, random_).Forge(bench_.world.Run(ReadOutline(original)).value());
    const Result<> looked_up = LookUpAll(std::make_shared<TestSource>(file));
    ASSERT_TRUE(looked_up || looked_up.error().kind == ErrorKind::kDamaged);

    const auto source = std::make_shared<TestSource>(file);
    const Result<Model> read = Read(source);
    ASSERT_TRUE(read || IsDamaged(read, *source)) << trial;
    const auto rewritten = Rewrite({source, Checksum(file.view())});
    ASSERT_TRUE(rewritten || IsDamaged(rewritten, *source)) << trial;
    refused += read ? 0 : 1;
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace neap::table
