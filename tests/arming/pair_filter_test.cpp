#include "arming/analysis/pair_filter.hpp"

#include <numeric>
#include <random>

#include "arming/analysis/case_verifier.hpp"
#include "arming/units/available_units.hpp"
#include "base/sort_unique.hpp"
#include "grid/trippable_units.hpp"
#include "tests/arming/arming_fixture.hpp"

namespace ras {
namespace {

/// Random entries with shared feeders and units. A few branches have limits just above their worst
/// single, so that small errors of the filter decide the verdict of many pairs.
class PairFilterTest : public ArmingTest {
 protected:
  PairFilterTest() {
    model = sim::generate_grid({60, 4, 600, 37}, 1);
    snapshot = make_nominal_snapshot(model);
    settings = make_default_settings(model);
    point = make_operating_point(model, snapshot);
    power_flow.emplace(model, point.topology);
    solution = power_flow->solve(point.feeder_mw, point.generator_mw);
  }

  std::uint32_t draw_below(std::size_t end) { return random() % end; }

  void draw_entries() {
    std::vector<AvailableUnit> units;
    for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
      if (const double output_mw = solution.generator_output_mw[index]; output_mw > 0) {
        units.push_back({.id = static_cast<UnitId>(index),
                         .bus = model.generators[index].bus,
                         .contingency = find_monitoring_contingency(model, UnitId(index)),
                         .output_mw = output_mw,
                         .max_output_kw = std::uint32_t(1000 * output_mw)});
      }
    }
    const auto cap_kw = static_cast<std::uint32_t>(
        0.5 * (1 + draw_below(6)) *
        std::ranges::max(units, {}, &AvailableUnit::max_output_kw).max_output_kw);
    trips.emplace(units, UnitLimits{cap_kw}, std::vector<std::uint32_t>(settings.gains.size(), 1));
    entries.clear();
    for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
      if (model.contingencies[id].kind == ContingencyKind::line && draw_below(2) == 0) {
        UnitIndices indices = {draw_below(units.size()), draw_below(units.size())};
        sort_unique(indices);
        trips->set_selection(id, indices);
      }
      std::vector<Rank>& ranks = entries.emplace_back(draw_below(2) * draw_below(30));
      std::iota(ranks.begin(), ranks.end(), 0);
      for (std::uint32_t left = draw_below(3) * draw_below(12); left > 0; --left) {
        ranks.push_back(draw_below(300));
      }
      settings.gains[id] = draw_below(40) == 0 ? 1.1 : 1;
    }
  }

  void build_draft(const std::vector<double>& limits_mw) {
    const double load_mw = std::reduce(point.feeder_mw.begin(), point.feeder_mw.end());
    outages.emplace(model, *power_flow, point, solution, settings,
                    OutageOptions{.branch_limits_mw = limits_mw,
                                  .max_deficit_mw = 0.15 * load_mw,
                                  .unit_trips = &*trips,
                                  .max_surplus_mw = 0.05 * load_mw});
    // As in a table, a feeder that exports is never armed.
    std::vector<FeederUse> uses(model.feeders.size());
    std::ranges::transform(point.feeder_mw, uses.begin(), [](double feeder_mw) {
      return feeder_mw > 0 ? FeederUse::available : FeederUse::unavailable;
    });
    order = make_shed_order(model, *outages, settings, point.feeder_mw, uses, 0);
    CommonSection common{.balance_headroom = UINT32_MAX, .segment_sizes = order.segment_sizes};
    common.contingencies.resize(entries.size());
    add_armed_units(*trips, order, common);
    draft.emplace(*outages, order, common);
    for (ContingencyId id = 0; id < entries.size(); ++id) {
      SingleEntry single{.shed = Shed(*outages, order)};
      single.shed.add_feeders(*outages, order, entries[id]);
      ContingencyRule rule;
      rule.units = trips->get_selection(id);
      draft->set_single(id, rule, single);
    }
  }

  double compute_max_single_mw(std::uint32_t branch) const {
    const std::uint32_t row = outages->find_row(branch).value();
    float max_fraction = 0;
    FlowVector flows;
    std::vector<ShedLoad> loads;
    for (ContingencyId id = 0; id < entries.size(); ++id) {
      const Outage outage(*outages, {id});
      outage.compute_flows(draft->get_singles()[id].shed.effect, flows);
      order.list_shed_loads(draft->get_singles()[id].shed.members, loads);
      const float margin = outage.compute_margin(row, loads, std::copysign(1.0F, flows[row]));
      max_fraction =
          std::max(max_fraction, outage.opens_row(row) ? 0 : std::abs(flows[row]) + margin);
    }
    return max_fraction * outages->get_monitored({row}).limit_mw;
  }

  /// The branch that takes the largest part of a random contingency's transfer.
  std::uint32_t draw_parallel_branch() {
    const ContingencyId id = draw_below(entries.size());
    const Outage outage(*outages, {id});
    const auto compute_share = [&](std::uint32_t row) {
      return outage.opens_row(row) ? 0
                                   : std::abs(outages->get_outage_columns()(row, id)) *
                                         outages->get_monitored({row}).limit_mw;
    };
    return outages
        ->get_monitored({std::ranges::max(std::views::iota(0U, outages->get_monitored_count()), {},
                                          compute_share)})
        .branch;
  }

  void draw_draft() {
    draw_entries();
    settings.branch_margin_percent = 1 + draw_below(8);
    std::vector<double> limits_mw(model.branches.size());
    build_draft({});
    const std::array branches = {draw_below(limits_mw.size()), draw_parallel_branch()};
    const double factor = 0.9 + 0.01 * draw_below(20);
    std::ranges::for_each(branches, [&](std::uint32_t branch) { limits_mw[branch] = 1; });
    build_draft(limits_mw);
    for (const std::uint32_t branch : branches) {
      limits_mw[branch] = std::max(1.0, factor * compute_max_single_mw(branch));
    }
    build_draft(limits_mw);
  }

  std::mt19937 random{1};
  OperatingPoint point{.topology = Topology(model)};
  std::optional<PowerFlow> power_flow;
  FlowSolution solution;
  std::optional<UnitTrips> trips;
  std::vector<std::vector<Rank>> entries;
  std::optional<OutageModel> outages;
  ShedOrder order;
  std::optional<DraftTable> draft;
};

TEST_F(PairFilterTest, ClearsMostSecurePairsAndNoOther) {
  std::vector<ContingencyId> participants(model.contingencies.size());
  std::iota(participants.begin(), participants.end(), 0);
  std::size_t cleared_count = 0;
  std::size_t secure_count = 0;
  std::size_t insecure_count = 0;
  for (int round = 0; round < 1500; ++round) {
    draw_draft();
    const PairFilter filter(*draft, participants, 1 + round % 2);
    CaseVerifier verifier(*draft, {});
    for (const ContingencyId second : participants) {
      for (ContingencyId first = 0; first < second; ++first) {
        const bool is_secure = verifier.has_secure_flows({first, second});
        const bool is_cleared = filter.is_independent({first, second});
        ASSERT_TRUE(is_secure || !is_cleared) << round << ": " << first << " + " << second;
        cleared_count += is_cleared ? 1 : 0;
        ++(is_secure ? secure_count : insecure_count);
      }
    }
  }
  EXPECT_GT(cleared_count, secure_count / 2);
  EXPECT_GT(insecure_count, secure_count / 50);
}

}  // namespace
}  // namespace ras
