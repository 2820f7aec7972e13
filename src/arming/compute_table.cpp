#include "arming/compute_table.hpp"

#include <cmath>
#include <numeric>

#include "arming/balance_constraint.hpp"
#include "arming/combinations.hpp"
#include "arming/parallel_for.hpp"
#include "arming/sort_unique.hpp"
#include "arming/table_export.hpp"
#include "arming/table_report.hpp"
#include "table/entry.hpp"

namespace ras {
namespace {

/// Below this load a feeder is not worth a trip, and may be about to export.
constexpr double min_feeder_mw = 0.001;
/// A triple can have two lines, and the delay of its shed needs some of the gap too.
constexpr double max_unreserved_gap_share = 0.3;

/// One run of the calculation.
class TableCalculation {
 public:
  TableCalculation(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                   const ComputeOptions& options)
      : model_(model),
        snapshot_(snapshot),
        settings_(settings),
        options_(options),
        point_(make_operating_point(model, snapshot)),
        power_flow_(model, point_.topology),
        solution_(power_flow_.solve(point_.feeder_mw, point_.generator_mw)),
        uses_(classify_feeders()) {}

  LoadLevel get_present_level() const { return {1, solution_}; }

  LoadLevel solve_nominal_level(double load_scale) const {
    const OperatingPoint point =
        make_operating_point(model_, make_nominal_snapshot(model_, load_scale));
    return {load_scale, power_flow_.solve(point.feeder_mw, point.generator_mw)};
  }

  ComputedTable compute(std::vector<LoadLevel> levels) const {
    const BalanceConstraint balance(model_, point_, snapshot_, levels, settings_);
    const OutageModel outages(model_, power_flow_, point_, std::move(levels), settings_,
                              options_.thread_count, snapshot_.zone_drifts);
    const ShedOrder order = make_shed_order(model_, outages, settings_, point_.feeder_mw, uses_,
                                            balance.compute_max_deficit_mw());
    CommonSection common = make_common_section(outages, order, balance);
    std::vector<SingleEntry> singles = compute_singles(outages, order, common);
    apply_modes(common);
    DraftTable draft(outages, order, std::move(common), std::move(singles));

    const VerificationSummary summary =
        secure_table(model_, draft, options_, balance.list_insecure_cases(order.available_mw));

    ComputedTable computed;
    export_table(draft, computed);
    describe_state(computed.details);
    computed.details.cascade_limits = balance.compute_cascade_limits(order.available_mw);
    report_table(model_, settings_, solution_, draft, summary, computed.details);
    return computed;
  }

 private:
  std::vector<FeederUse> classify_feeders() const {
    std::vector<FeederUse> uses(model_.feeders.size(), FeederUse::unavailable);
    for (FeederId feeder = 0; feeder < uses.size(); ++feeder) {
      const SubstationHealth health = snapshot_.substations[model_.get_feeder_substation(feeder)];
      if (point_.feeder_mw[feeder] < min_feeder_mw || health == SubstationHealth::silent ||
          !power_flow_.is_energized(model_.feeders[feeder].bus)) {
        continue;
      }
      if (health == SubstationHealth::degraded) {
        uses[feeder] = FeederUse::credited;
      } else {
        uses[feeder] =
            snapshot_.feeders[feeder].is_trusted ? FeederUse::available : FeederUse::estimated;
      }
    }
    for (const auto* list : {&settings_.protected_feeders, &settings_.inhibited_feeders}) {
      for (const FeederId feeder : *list) {
        uses[feeder] = FeederUse::unavailable;
      }
    }
    return uses;
  }

  /// An element that returns and trips again leaves the snapshot's own topology, in which its
  /// outage moves no flow: a line needs no shed, and a unit only that of the balance. If that
  /// state is overloaded, the local default is the better answer.
  bool has_entry(const OutageModel& outages, ContingencyId id) const {
    return point_.topology.is_in_service(model_.contingencies[id]) ||
           (outages.get_base_overloads().empty() &&
            std::ranges::binary_search(snapshot_.returning_contingencies, id));
  }

  /// Everything that has an entry is armed until apply_modes, so that its single is computed.
  CommonSection make_common_section(const OutageModel& outages, const ShedOrder& order,
                                    const BalanceConstraint& balance) const {
    // Losses round up and the headroom rounds down, so rounding never reduces a shed.
    const auto convert_to_units = [&](double power_mw, double (*round)(double)) {
      return static_cast<std::uint32_t>(std::clamp(round(power_mw / order.unit_mw), 0.0, 4e9));
    };
    CommonSection common{
        .feeder_count = static_cast<std::uint32_t>(model_.feeders.size()),
        .zone_count = static_cast<std::uint32_t>(model_.zones.size()),
        .balance_headroom = convert_to_units(balance.get_headroom_mw(), std::floor),
        .segment_sizes = order.segment_sizes};
    for (ContingencyId id = 0; id < model_.contingencies.size(); ++id) {
      common.contingencies.push_back(
          {has_entry(outages, id) ? ContingencyState::armed : ContingencyState::out_of_service,
           convert_to_units(balance.get_loss_mw(id), std::ceil)});
    }
    return common;
  }

  std::vector<Rank> list_credited_ranks(const ShedOrder& order, ContingencyId contingency) const {
    std::vector<Rank> ranks;
    if (options_.default_table != nullptr && order.available_count < order.feeders.size()) {
      for (const FeederId feeder : get_test_entry(*options_.default_table, contingency)) {
        if (uses_[feeder] == FeederUse::credited) {
          ranks.push_back(*order.ranks[feeder]);
        }
      }
    }
    return ranks;
  }

  /// The generators take up a line's shed within seconds, so it cannot count towards a later loss
  /// of supply. A small one may, since the gap from the security limit to the first under-frequency
  /// stage absorbs it.
  double compute_max_unreserved_mw() const {
    const double load_mw = std::reduce(point_.feeder_mw.begin(), point_.feeder_mw.end());
    return max_unreserved_gap_share *
           compute_max_loss_mw(
               compute_frequency_response(model_, point_.topology, load_mw),
               model_.frequency.security_limit_hz - model_.frequency.get_first_stage_hz());
  }

  /// Also fills in the credits of common.
  std::vector<SingleEntry> compute_singles(const OutageModel& outages, const ShedOrder& order,
                                           CommonSection& common) const {
    std::vector<SingleEntry> singles(model_.contingencies.size());
    const double max_unreserved_mw = compute_max_unreserved_mw();
    const ShedPlan base_plan = plan_base_shed(outages, order);
    run_parallel_for(singles.size(), options_.thread_count, [&](ContingencyId id) {
      ContingencyRule& rule = common.contingencies[id];
      if (rule.state == ContingencyState::armed) {
        const double deficit_mw = order.unit_mw * (double(rule.loss) - common.balance_headroom);
        std::vector<Rank> initial_ranks = list_credited_ranks(order, id);
        append(initial_ranks, base_plan.ranks);
        singles[id] = compute_single_entry(outages, order, id, deficit_mw, initial_ranks);
        append(singles[id].plan.binding_branches, base_plan.binding_branches);
        sort_unique(singles[id].plan.binding_branches);
        const bool needs_reserves =
            rule.loss == 0 &&
            order.compute_load_mw(singles[id].shed.members.list_ranks()) > max_unreserved_mw;
        rule.credits = compute_credits(order, singles[id], needs_reserves ? UINT32_MAX : rule.loss);
      } else {
        singles[id].shed = Shed(outages, order);
      }
    });
    return singles;
  }

  void apply_modes(CommonSection& common) const {
    for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
      ContingencyState& state = common.contingencies[id].state;
      if (state == ContingencyState::armed && settings_.modes[id] != ContingencyMode::armed) {
        state = settings_.modes[id] == ContingencyMode::test ? ContingencyState::test
                                                             : ContingencyState::disarmed;
      }
    }
  }

  void describe_state(TableDetails& details) const {
    store_operating_point(point_, details);
    details.zone_costs = compute_zone_costs(settings_);
    details.zone_drifts = snapshot_.zone_drifts;
    details.zone_sheddable_mw.resize(model_.zones.size());
    for (FeederId feeder = 0; feeder < uses_.size(); ++feeder) {
      if (is_available(uses_[feeder])) {
        details.zone_sheddable_mw[model_.get_feeder_zone(feeder)] +=
            float(point_.feeder_mw[feeder]);
      } else {
        details.unavailable_feeders.push_back(feeder);
      }
    }
    details.alarms = snapshot_.alarms;
    details.reclosing_feeders = snapshot_.reclosing_feeders;
    report_flow_mismatches(model_, snapshot_, solution_, details.alarms);
  }

  const GridModel& model_;
  const GridSnapshot& snapshot_;
  const Settings& settings_;
  const ComputeOptions& options_;
  OperatingPoint point_;
  PowerFlow power_flow_;
  FlowSolution solution_;
  std::vector<FeederUse> uses_;
};

}  // namespace

ComputedTable compute_table(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const ComputeOptions& options) {
  const TableCalculation calculation(model, snapshot, settings, options);
  return calculation.compute({calculation.get_present_level()});
}

ComputedTable compute_default_table(const GridModel& model, const Settings& settings,
                                    std::size_t thread_count) {
  // Flows are linear in the load level, so a shed that secures both ends secures the range.
  const GridSnapshot snapshot = make_nominal_snapshot(model);
  const ComputeOptions options{.thread_count = thread_count};
  const TableCalculation calculation(model, snapshot, settings, options);
  return calculation.compute({calculation.solve_nominal_level(settings.light_load_percent / 100),
                              calculation.solve_nominal_level(settings.peak_load_percent / 100)});
}

}  // namespace ras
