// Keeps the fuzz targets working in ordinary builds: a seed that is refused would leave the fuzzer
// nothing but error paths to explore.

#include <gtest/gtest.h>

#include <set>

#include "tests/fuzz/targets/fuzz_target.hpp"
#include "tests/fuzz/targets/sample_data.hpp"

namespace ras::fuzz {
namespace {

TEST(FuzzTargets, AcceptEachSeedAndSurviveItsTruncations) {
  constexpr std::size_t truncation_count = 20;
  for (const FuzzTarget& target : list_targets()) {
    SCOPED_TRACE(target.name);
    const std::vector<Bytes> seeds = target.make_seeds();
    EXPECT_FALSE(seeds.empty());
    for (std::size_t index = 0; index < seeds.size(); ++index) {
      const ByteView seed = seeds[index];
      EXPECT_TRUE(run_target(target, seed)) << "seed " << index;
      for (std::size_t step = 0; step < truncation_count; ++step) {
        run_target(target, seed.first(seed.size() * step / truncation_count));
      }
    }
  }
}

TEST(FuzzTargets, HaveASeedOfEachMessageType) {
  // The targets make their fragments from the sample table.
  std::set<std::size_t> types = {Message(TableFragment{}).index(),
                                 Message(FragmentRelay{}).index()};
  for (const Message& message : make_sample_messages()) {
    types.insert(message.index());
  }
  EXPECT_EQ(types.size(), std::variant_size_v<Message>);
}

}  // namespace
}  // namespace ras::fuzz
