#include "arming/analysis/entry_physics.hpp"
#include "scheme/table/table_codec.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// The ratings are so low that the relief of many sets takes most of the storm budget.
class SurplusMarginsTest : public ArmingTest {
 protected:
  SurplusMarginsTest() {
    for (Branch& branch : model.branches) {
      branch.emergency_rating_mw *= 0.88;
    }
    computed = compute();
  }

  bool is_relieved(const Contingencies& ids, double manual_shed_mw) const {
    const CommonSection& common = computed.table.common;
    const auto surplus =
        static_cast<std::uint64_t>(std::ceil(1e6 * manual_shed_mw / common.unit_w));
    return compute_entry_extent(common, ids, surplus).relieved_count == ids.size();
  }

  double compute_peak_hz(const Contingencies& ids, double manual_shed_mw) const {
    return 50 + EntryPhysics(model, computed.details, ids)
                    .compute_frequency_extremes(get_entry_mw(computed, ids) + manual_shed_mw)
                    .max_rise_hz;
  }

  ComputedTable computed;
};

TEST_F(SurplusMarginsTest, SmallManualShedWithholdsOnlyFromSetsAtTheFrequencyLimit) {
  for (const Contingencies& ids : list_all_cases()) {
    if (!is_alarmed(computed.details, ids) && !is_relieved(ids, 1)) {
      EXPECT_GT(compute_peak_hz(ids, 1), 51.3) << testing::PrintToString(ids);
    }
  }
}

TEST_F(SurplusMarginsTest, SmallManualShedWithholdsNothingFromAPairThatTheBoundOverstates) {
  // The storm budget allows for the largest feeder of the balance list in every entry.
  model.feeders.back().load_mw = computed.details.safe_surplus_mw;
  snapshot = make_nominal_snapshot(model);
  computed = compute();
  std::size_t pair_count = 0;
  for (const Contingencies& ids : list_all_cases()) {
    if (ids.size() == 2 && !is_alarmed(computed.details, ids) && compute_peak_hz(ids, 1) < 51) {
      ++pair_count;
      EXPECT_TRUE(is_relieved(ids, 1)) << testing::PrintToString(ids);
    }
  }
  EXPECT_GT(pair_count, 0);
}

TEST_F(SurplusMarginsTest, NoManualShedTakesARelievedSetAboveTheFrequencyLimit) {
  for (const double share : {0.02, 0.1, 0.3, 0.49}) {
    const double manual_shed_mw = share * computed.details.safe_surplus_mw;
    for (const Contingencies& ids : list_all_cases()) {
      if (!is_alarmed(computed.details, ids) && is_relieved(ids, manual_shed_mw)) {
        EXPECT_LE(compute_peak_hz(ids, manual_shed_mw), 51.5) << testing::PrintToString(ids);
      }
    }
  }
}

TEST_F(SurplusMarginsTest, WhatIfAlarmsASetWhoseReliefAManualShedWithholds) {
  const Contingencies line = {find_largest_line(computed)};
  const EntryExplanation small = explain_entry(model, computed, line, 1);
  EXPECT_EQ(small.assurance, Assurance::verified);
  EXPECT_EQ(small.load_mw, get_entry_mw(computed, line));

  const EntryExplanation large =
      explain_entry(model, computed, line, computed.details.safe_surplus_mw);
  EXPECT_EQ(large.assurance, Assurance::alarmed);
  EXPECT_FALSE(large.is_secure);
  EXPECT_EQ(large.withheld_mw, small.load_mw);
}

TEST_F(SurplusMarginsTest, AreEncodedFromFormatLevel2) {
  const CommonSection& common = computed.table.common;
  ASSERT_THAT(common.storm.margins.exceptions, testing::Not(testing::IsEmpty()));
  EXPECT_TRUE(decode_common_section(encode_common_section(common, SectionLayout::packed)) ==
              common);
  EXPECT_TRUE(compute({.format_level = FormatLevel::level_1}).table.common.storm.margins ==
              SurplusMargins{});
}

}  // namespace
}  // namespace ras
