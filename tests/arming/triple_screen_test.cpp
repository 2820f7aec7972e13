#include "arming/triple_screen.hpp"

#include <numeric>
#include <random>

#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// Random changes and interactions on the first few flows of the fixture's grid.
class TripleScreenTest : public ArmingTest {
 protected:
  static constexpr Eigen::Index flow_count = 6;

  TripleScreenTest() : participants(model.contingencies.size()) {
    std::iota(participants.begin(), participants.end(), 0);
    const ShedOrder empty_order;
    for ([[maybe_unused]] const ContingencyId id : participants) {
      singles.push_back({.shed = Shed(outages, empty_order), .flows = base + draw_changes()});
    }
    std::vector<Interaction> interactions;
    for (const Contingencies& ids : list_all_cases()) {
      if (ids.size() == 2) {
        const ContingencySet pair = {ids[0], ids[1]};
        FlowVector flows = singles[ids[0]].flows + singles[ids[1]].flows - base + draw_changes();
        pair_flows[pair] = flows;
        extract_interactions(outages, singles, pair, flows, interactions);
      }
    }
    screen.add_interactions(interactions);
  }

  FlowVector draw_changes() {
    FlowVector changes = FlowVector::Zero(base.size());
    for (float& change : changes.head(flow_count)) {
      if (random() % 4 == 0) {
        change = (random() % 2 == 0 ? 1.0F : -1.0F) *
                 std::uniform_real_distribution(0.02F, 0.4F)(random);
      }
    }
    return changes;
  }

  float compute_median_interaction(const Contingencies& triple, std::uint32_t flow_index) const {
    std::array<float, 3> magnitudes{};
    for (std::size_t member = 0; member < 3; ++member) {
      const ContingencyId first = triple[member];
      const ContingencyId second = triple[(member + 1) % 3];
      magnitudes[member] = std::abs((pair_flows.at({first, second}) + base - singles[first].flows -
                                     singles[second].flows)[flow_index]);
    }
    std::ranges::sort(magnitudes);
    return magnitudes[1];
  }

  std::vector<ContingencySet> enumerate_overloads() const {
    std::vector<ContingencySet> triples;
    for (const Contingencies& ids : list_all_cases()) {
      if (ids.size() < 3) {
        continue;
      }
      FlowVector flows = base;
      for (std::size_t member = 0; member < 3; ++member) {
        flows += pair_flows.at({ids[member], ids[(member + 1) % 3]}) - singles[ids[member]].flows;
      }
      for (std::uint32_t index = 0; index < flow_count; ++index) {
        if (std::abs(flows[index]) + 2 * compute_median_interaction(ids, index) > 1) {
          triples.push_back({ids[0], ids[1], ids[2]});
          break;
        }
      }
    }
    std::ranges::sort(triples);
    return triples;
  }

  OperatingPoint point = make_operating_point(model, snapshot);
  PowerFlow power_flow{model, point.topology};
  OutageModel outages{model,           power_flow,
                      point.feeder_mw, {{1, power_flow.solve(point.feeder_mw, point.generator_mw)}},
                      settings,        1};
  const FlowVector& base = outages.get_base_flows();
  std::mt19937 random{1};
  std::vector<ContingencyId> participants;
  std::vector<SingleEntry> singles;
  std::map<ContingencySet, FlowVector> pair_flows;
  TripleScreen screen{outages, singles, participants};
};

TEST_F(TripleScreenTest, FindsExactlyWhatAnEnumerationFinds) {
  const std::vector<ContingencySet> expected = enumerate_overloads();
  ASSERT_GT(expected.size(), 10);
  EXPECT_TRUE(screen.predict_overloads(100000, 3) == expected);
}

TEST_F(TripleScreenTest, CoversEveryTripleWithAPairWhenThereAreTooMany) {
  const std::vector<ContingencySet> listed = screen.predict_overloads(5, 1);
  EXPECT_EQ(listed.back().size(), 2);
  for (const ContingencySet& triple : enumerate_overloads()) {
    EXPECT_TRUE(std::ranges::any_of(listed, [&](const ContingencySet& set) {
      return set.is_subset_of({triple.begin(), triple.end()});
    }));
  }
}

}  // namespace
}  // namespace ras
