// The audit's entry rule is written from the manual alone. It must agree with the product's.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "arming/calculation/compute_table.hpp"
#include "arming/reporting/table_json.hpp"
#include "grid/trippable_units.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "sim/audit/reference_table.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

/// Half of the events are of the frequent contingencies.
void expect_agreement(const GridModel& model, const std::vector<ContingencyId>& frequent) {
  const GridSnapshot snapshot = make_nominal_snapshot(model);
  const Settings settings = make_default_settings(model);
  const UnitCandidates candidates = search_unit_candidates(model, snapshot, settings, {});
  const ComputedTable computed =
      compute_table(model, snapshot, settings, {.unit_candidates = &candidates});
  ASSERT_EQ(computed.table.common.units.empty(), model.trippable_units.empty());
  const sim::ReferenceTable reference(
      nlohmann::json::parse(serialize_table(computed, nlohmann::json::object())));
  std::mt19937 random(1);
  std::set<sim::FeederSet> entries;
  for (int episode = 0; episode < 1000; ++episode) {
    std::vector<EventRecord> records;
    std::vector<sim::RuleEvent> events;
    for (auto count = 1 + random() % 6; count > 0; --count) {
      const auto id =
          static_cast<ContingencyId>(random() % 2 == 0 ? frequent[random() % frequent.size()]
                                                       : random() % model.contingencies.size());
      const auto draw_power_kw = [&]() -> std::optional<std::int32_t> {
        const auto quarters = static_cast<std::int32_t>(random() % 10);
        const auto power_kw = static_cast<int>(computed.table.common.contingencies[id].power_kw);
        return quarters > 5 ? std::nullopt : std::optional(power_kw * quarters / 4);
      };
      EventRecord& record =
          records.emplace_back(EventRecord{.id = {id},
                                           .power_kw = draw_power_kw(),
                                           .remaining_kw = draw_power_kw(),
                                           .witness_kw = draw_power_kw(),
                                           .manual_shed_kw = static_cast<std::uint32_t>(
                                               random() % 8 == 0 ? random() % 200'000 : 0)});
      record.commanded_by = random() % 16 == 0 ? std::optional(EventId{}) : std::nullopt;
      if (random() % 4 == 0) {
        record.lost_supply_kw = random() % 4 * 200'000;
      }
      events.push_back({id,
                        record.power_kw.value_or(0),
                        {record.remaining_kw, record.witness_kw.value_or(0), record.manual_shed_kw,
                         record.commanded_by.has_value(), false, record.lost_supply_kw}});
    }
    const std::vector<FeederId> entry = list_entry_feeders(computed.table, records);
    ASSERT_EQ(*entries.emplace(entry.begin(), entry.end()).first, reference.compute_entry(events))
        << "episode " << episode;
    const UnitSet units = list_entry_units(computed.table, records);
    ASSERT_EQ(std::set(units.begin(), units.end()), reference.compute_unit_entry(events))
        << "episode " << episode;
  }
  EXPECT_GT(entries.size(), 100);
}

TEST(RuleAgreement, HoldsForStepsWitnessesAndManualSheds) {
  expect_agreement(sim::generate_grid({60, 4, 300, 15}, 1), {0, 1, 2});
}

TEST(RuleAgreement, HoldsForMonitoredUnitsAndThoseBehindARadialLine) {
  GridModel model = sim::generate_grid({60, 4, 300, 15, 0, 3}, 1);
  register_units({true, 200}, model);
  expect_agreement(model, {0, 15, 16, 18, 20, 23, 24, 26});
}

TEST(RuleAgreement, HoldsForAnotherIsland) {
  GridModel model = sim::generate_grid({60, 4, 300, 15, 0, 0, 0.0}, 1);
  model.branches[model.contingencies[15].element].is_in_service = false;
  expect_agreement(model, {0, 15, 16, 17, 18});
}

}  // namespace
}  // namespace ras
