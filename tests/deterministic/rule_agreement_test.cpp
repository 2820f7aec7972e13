// The audit's entry rule is written from the manual alone. It must agree with the product's.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>
#include <random>

#include "arming/compute_table.hpp"
#include "arming/reporting/table_json.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "sim/audit/reference_table.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {
namespace {

TEST(RuleAgreement, HoldsForStepsWitnessesAndManualSheds) {
  const GridModel model = sim::generate_grid({60, 4, 300, 15}, 1);
  const ComputedTable computed =
      compute_table(model, make_nominal_snapshot(model), make_default_settings(model));
  const sim::ReferenceTable reference(
      nlohmann::json::parse(serialize_table(computed, nlohmann::json::object())));
  std::mt19937 random(1);
  std::set<sim::FeederSet> entries;
  for (int episode = 0; episode < 1000; ++episode) {
    std::vector<EventRecord> records;
    std::vector<sim::RuleEvent> events;
    for (auto count = 1 + random() % 6; count > 0; --count) {
      const auto id = static_cast<ContingencyId>(random() % (random() % 2 == 0 ? 3 : 15));
      const auto draw_power_kw = [&]() -> std::optional<std::int32_t> {
        const auto quarters = static_cast<std::int32_t>(random() % 10);
        const auto power_kw = static_cast<int>(computed.table.common.contingencies[id].power_kw);
        return quarters > 5 ? std::nullopt : std::optional(power_kw * quarters / 4);
      };
      const EventRecord& record =
          records.emplace_back(EventRecord{.id = {id},
                                           .power_kw = draw_power_kw(),
                                           .remaining_kw = draw_power_kw(),
                                           .witness_kw = draw_power_kw(),
                                           .manual_shed_kw = static_cast<std::uint32_t>(
                                               random() % 8 == 0 ? random() % 200'000 : 0)});
      events.push_back(
          {id,
           record.power_kw.value_or(0),
           {record.remaining_kw, record.witness_kw.value_or(0), record.manual_shed_kw}});
    }
    const std::vector<FeederId> entry = list_entry_feeders(computed.table, records);
    ASSERT_EQ(*entries.emplace(entry.begin(), entry.end()).first, reference.compute_entry(events))
        << "episode " << episode;
  }
  EXPECT_GT(entries.size(), 100);
}

}  // namespace
}  // namespace ras
