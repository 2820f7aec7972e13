#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "arming/reporting/table_json.hpp"
#include "scheme/table/entry.hpp"
#include "sim/audit/reference_table.hpp"
#include "tests/table/random_table.hpp"

namespace ras::sim {
namespace {

TEST(ReferenceUnitsTest, ProductAgreesOnRandomTablesAndEpisodes) {
  EXPECT_TRUE(rc::check([] {
    ComputedTable computed{draw_unit_table(draw_number(0, 4) > 0)};
    const ArmingTable& table = computed.table;
    computed.details.feeder_kw.resize(table.common.feeder_count);
    computed.details.generator_mw.resize(get_generator_index(table.common.units.back().unit) + 1);
    const ReferenceTable reference(
        nlohmann::json::parse(serialize_table(computed, nlohmann::json::object())));
    for (int count = 0; count < 30; ++count) {
      const std::vector<ContingencyId> ids = draw_contingencies();
      std::vector<RuleEvent> events;
      std::ranges::transform(ids, std::back_inserter(events),
                             [](auto id) { return RuleEvent{id}; });
      RC_ASSERT(std::ranges::equal(reference.compute_entry(events), get_entry(table, ids)));
      RC_ASSERT(std::ranges::equal(reference.compute_unit_entry(events),
                                   get_unit_entry(table.common, ids)));
    }
  }));
}

}  // namespace
}  // namespace ras::sim
