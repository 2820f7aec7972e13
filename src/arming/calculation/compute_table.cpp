#include "arming/calculation/compute_table.hpp"

#include "arming/analysis/export_losses.hpp"
#include "arming/calculation/island_entries.hpp"
#include "arming/calculation/named_groups.hpp"
#include "arming/estimation/import_dispatch.hpp"
#include "arming/network/network_analysis.hpp"
#include "arming/network/network_cache.hpp"
#include "arming/network/radial_losses.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/default_credit.hpp"
#include "arming/optimization/signed_balance.hpp"
#include "arming/optimization/zone_caps.hpp"
#include "arming/planning/combinations.hpp"
#include "arming/planning/single_planner.hpp"
#include "arming/planning/storm_budget.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "arming/reporting/table_export.hpp"
#include "arming/reporting/table_report.hpp"
#include "arming/types/underfrequency_plan.hpp"
#include "arming/units/available_units.hpp"
#include "arming/units/unit_search.hpp"
#include "base/parallel_for.hpp"
#include "base/phase_marks.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

/// Below this load a feeder is not worth a trip, and may be about to export.
constexpr double min_feeder_mw = 0.001;
/// With more contingencies, the budgets of a complete search let it amend under 1% of the triples.
/// The background then leaves it out if it takes more than max_background_work_count.
constexpr std::size_t max_fully_searched_count = 550;
constexpr std::uint64_t max_background_work_count = 3'000'000;

std::vector<std::uint32_t> list_overloaded_branches(const ContingencyDetails& single) {
  std::vector<std::uint32_t> branches(single.overloads.size());
  std::ranges::transform(single.overloads, branches.begin(), &BranchOverload::branch);
  std::ranges::sort(branches);
  return branches;
}

std::map<ContingencyId, std::vector<FeederId>> list_secure_entries(const DraftTable& draft) {
  std::map<ContingencyId, std::vector<FeederId>> entries;
  for (ContingencyId id = 0; id < draft.get_singles().size(); ++id) {
    if (const SingleEntry& single = draft.get_singles()[id]; single.is_secure) {
      std::vector<FeederId>& entry = entries[id];
      for (const Rank rank : single.shed.members.list_ranks()) {
        entry.push_back(draft.get_order().feeders[rank].feeder);
      }
    }
  }
  return entries;
}

/// Gives each single its previous advice if that is for the same branches, and has not had its turn
/// for a review. Returns those singles, in ascending order.
std::vector<ContingencyId> reuse_kept_advice(const KeptSingles& kept, TableDetails& details) {
  std::vector<ContingencyId> ids;
  const std::size_t count =
      kept.is_steady ? std::min(kept.plan->singles.size(), details.contingencies.size()) : 0;
  for (ContingencyId id = 0; id < count; ++id) {
    const std::optional<KeptAdvice>& advice = kept.plan->singles[id].advice;
    if (advice && advice->branches == list_overloaded_branches(details.contingencies[id]) &&
        !is_review_due(kept.snapshot_time, count, id)) {
      details.contingencies[id].generator_changes = advice->changes;
      ids.push_back(id);
    }
  }
  return ids;
}

void store_advice(const TableDetails& details, TablePlan& plan) {
  for (ContingencyId id = 0; id < plan.singles.size(); ++id) {
    if (const ContingencyDetails& single = details.contingencies[id]; !single.overloads.empty()) {
      plan.singles[id].advice = {list_overloaded_branches(single), single.generator_changes};
    }
  }
}

std::shared_ptr<const NetworkAnalysis> get_network_analysis(const GridModel& model,
                                                            const Topology& topology,
                                                            const ComputeOptions& options) {
  return options.network_cache != nullptr
             ? options.network_cache->get_analysis(model, topology, options.uses_level_1_rule())
             : std::make_shared<NetworkAnalysis>(model, topology, options.uses_level_1_rule());
}

/// One run of the calculation, or of the search for units.
class TableCalculation {
 public:
  TableCalculation(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                   const ComputeOptions& options, bool searches_units)
      : model_(model),
        snapshot_(snapshot),
        settings_(settings),
        options_(options),
        point_(make_operating_point(model, snapshot)),
        network_(get_network_analysis(model, point_.topology, options)),
        power_flow_(network_->get_power_flow()),
        solution_(power_flow_.solve(point_.feeder_mw, point_.generator_mw)),
        radial_lines_(network_->get_radial_lines()),
        separated_(model, snapshot),
        candidates_(list_candidates()),
        has_outdated_candidates_(has_new_topology() && options.unit_candidates != nullptr),
        balance_(model_, point_, snapshot_, solution_, settings_, radial_lines_, separated_,
                 options.thread_count),
        credit_(options_.default_table, model_, snapshot_, settings_, point_.feeder_mw,
                balance_.get_headroom_mw()) {
    run_concurrently(options.thread_count,
                     {[&] { limits_ = make_limits(); },
                      [&] {
                        unit_trips_ = list_units(searches_units || has_outdated_candidates_ ||
                                                 searches_pair_units(options));
                      },
                      [&] { uses_ = classify_feeders(); },
                      [&] { safe_surplus_mw_ = compute_safe_surplus_mw(model, snapshot); }});
    if (unit_trips_) {
      limits_.unit_trips = &*unit_trips_;
      balance_.set_unit_trips(*unit_trips_);
    }
  }

  UnitCandidates search_units() {
    const ShedOrder order = build_outages_and_order();
    DraftTable draft(*outages_, order, make_common_section(order));
    SinglePlanner planner = make_planner(draft);
    UnitCandidates candidates = candidates_;
    candidates.resize(model_.contingencies.size());
    run_parallel_for(candidates.size(), options_.thread_count, [&](ContingencyId id) {
      if (!options_.overdue_token.stop_requested()) {
        candidates[id] = search_unit_sets(planner, draft, limits_, id, candidates[id]);
      }
    });
    return candidates;
  }

  ComputedTable compute() {
    mark_phase_end("setup");
    const ShedOrder& order = order_ = build_outages_and_order();
    for (const ContingencyId line : radial_lines_.get_lines()) {
      balance_.skip_separated_load(line, std::span(order.feeders).first(order.available_count));
    }
    DraftTable& draft = draft_.emplace(*outages_, order, make_common_section(order));
    ComputedTable computed;
    TableDetails& details = computed.details;
    describe_state(details);
    const KeptSingles kept = follow_kept_plan(details);
    SinglePlanner& planner = planner_.emplace(plan_singles(draft, kept));
    mark_phase_end("singles");
    if (unit_trips_) {
      planner.arm_units(candidates_, options_.thread_count, options_.max_excess_work_count);
    }
    if (unit_trips_ && has_outdated_candidates_) {
      planner.rearm_failed_lines(
          [&](ContingencyId id) { return search_first_unit_set(planner, draft, limits_, id); },
          options_.thread_count);
    }
    mark_phase_end("units");
    if (options_.next_plan != nullptr) {
      *options_.next_plan = start_plan(details, settings_);
    }
    ExcessProof& proof = proof_.emplace(ExcessProof{options_.max_excess_work_count});
    planner.trim_singles(options_.next_plan, options_.thread_count, proof);
    mark_phase_end("trim");
    std::optional<PairUnitPlanner> pair_units;
    if (unit_trips_) {
      pair_units.emplace(draft, *unit_trips_, limits_, balance_);
    }
    VerificationSummary& summary = summary_ = secure_table(
        model_, draft, limits_, options_, kept, balance_.list_insecure_cases(order.available_mw),
        pair_units ? &*pair_units : nullptr, proof);

    mark_phase_end("other_sets");
    CommonSection& common = computed.table.common = draft.get_common();
    run_concurrently(
        options_.thread_count,
        {[&] { add_storm_budget(draft, limits_, safe_surplus_mw_, proof, options_, common); },
         [&] { export_table(draft, options_.thread_count, computed); },
         [&] { details.cascade_limits = balance_.compute_cascade_limits(order.available_mw); },
         [&] { sort_unique(summary.insecure_cases); },
         [&] {
           if (options_.next_plan != nullptr) {
             options_.next_plan->list_thresholds = draft.get_relief_lists().take_thresholds();
           }
         }});
    mark_phase_end("budget_and_export");
    if (options_.uses_level_1_rule()) {
      add_signed_balance(model_, settings_, order, balance_, limits_, computed.table.common);
      assign_balance_loads(computed.table);
    }
    remove_unused_units(computed.table.common);
    details.safe_surplus_mw = float(safe_surplus_mw_);
    // The storm budget assures three events, whether or not their flows are verified.
    std::vector<ContingencySet> export_cases = list_overfrequency_cases(
        computed, limits_, options_.includes_combinations ? ContingencySet::max_size : 1);
    sort_unique(export_cases);
    for (const ContingencySet& set : export_cases) {
      summary.insecure_cases.push_back(set);
      if (options_.uses_level_1_rule()) {
        computed.table.common.storm.unassured_sets.push_back({set});
      }
    }
    sort_unique(summary.insecure_cases);
    const IslandEntries islands(model_, snapshot_, settings_, options_, separated_);
    islands.replace_insecure_cases(summary.insecure_cases);
    mark_phase_end("overfrequency");
    report_table(model_, settings_, solution_, balance_, draft, summary, details);
    details.import_mw =
        float(compute_import_mw(model_, power_flow_, solution_.generator_output_mw));
    details.max_verified_size =
        std::min(summary.max_verified_size, computed.table.common.storm.assured_count);
    for (const ContingencyId id : separated_.energized) {
      computed.table.common.contingencies[id] = {
          .state = get_state(id),
          .is_on_other_island = options_.format_level >= FormatLevel::level_2};
    }
    if (options_.format_level >= FormatLevel::level_2) {
      add_radial_excesses(model_, snapshot_, settings_, point_.topology, order,
                          computed.table.common);
    }
    islands.add_to_table(computed);
    mark_phase_end("report");
    if (options_.includes_combinations) {
      secure_named_groups(model_, settings_, options_, order.unit_mw, computed);
    }
    mark_phase_end("named_groups");
    report_shortfalls(model_, power_flow_, options_, computed, reuse_kept_advice(kept, details));
    if (options_.next_plan != nullptr) {
      store_advice(details, *options_.next_plan);
    }
    mark_phase_end("advice");
    return computed;
  }

 private:
  /// The units of a kept entry are a candidate too.
  UnitCandidates list_candidates() const {
    UnitCandidates candidates =
        options_.unit_candidates != nullptr ? *options_.unit_candidates : UnitCandidates{};
    const TablePlan* const plan = options_.kept_plan;
    const std::size_t count =
        plan == nullptr ? 0 : std::min(plan->singles.size(), model_.contingencies.size());
    for (ContingencyId id = 0; id < count; ++id) {
      if (const UnitSet& units = plan->singles[id].units; !units.empty()) {
        candidates.resize(model_.contingencies.size());
        if (std::ranges::count(candidates[id], units) == 0) {
          candidates[id].insert(candidates[id].begin(), units);
        }
      }
    }
    return candidates;
  }

  bool has_new_topology() const {
    TableDetails details;
    store_operating_point(point_, details);
    return options_.kept_plan != nullptr &&
           !has_same_topology(*options_.kept_plan, start_plan(details, {}));
  }

  KeptSingles follow_kept_plan(const TableDetails& details) const {
    const TablePlan* const plan = options_.kept_plan;
    return plan == nullptr || plan->settings != settings_
               ? KeptSingles{}
               : KeptSingles{plan, snapshot_.time, is_steady_state(*plan, details)};
  }

  /// A table that searches for none needs only the units of its candidates and its kept pairs.
  std::optional<UnitTrips> list_units(bool includes_all) const {
    UnitSet considered;
    for (const std::vector<UnitSet>& sets : candidates_) {
      append(considered, merge_unique(sets));
    }
    for (const auto& [pair, units] : get_kept_pair_units(options_)) {
      append(considered, units);
    }
    sort_unique(considered);
    if (!options_.uses_level_1_rule() || model_.trippable_units.empty() ||
        (considered.empty() && !includes_all)) {
      return std::nullopt;
    }
    UnitTrips trips =
        make_unit_trips(model_, snapshot_, settings_, power_flow_, solution_, balance_,
                        includes_all ? nullptr : &considered, options_.thread_count);
    return trips.get_units().empty() ? std::nullopt : std::optional(std::move(trips));
  }

  ShedLimits make_limits() const {
    return make_shed_limits(model_, snapshot_, settings_, balance_,
                            list_load_cuts(model_, network_->get_cuts(), solution_));
  }

  /// The branches' limits decide which feeders a capped zone arms, and the armed feeders decide
  /// which branches the base shed relieves. No entry could meet the limit of any other branch near
  /// its rating, so it becomes a base overload.
  ShedOrder build_outages_and_order() {
    const std::vector<FeederUse> uncapped_uses = uses_;
    std::vector<std::uint32_t> unrelieved_branches;
    while (true) {
      outages_.emplace(model_, power_flow_, point_, solution_, settings_,
                       make_outage_options(unrelieved_branches));
      mark_phase_end("outages");
      if (!settings_.zone_caps_mw.empty()) {
        uses_ = uncapped_uses;
        limit_capped_zones();
      }
      ShedOrder order = make_order();
      const std::vector<std::uint32_t> branches =
          list_unrelieved_branches(*outages_, order, optional_relief_share * limits_.surplus_mw);
      mark_phase_end("order");
      if (branches.empty()) {
        return order;
      }
      unrelieved_branches = merge_unique<std::uint32_t>({unrelieved_branches, branches});
    }
  }

  OutageOptions make_outage_options(std::span<const std::uint32_t> unrelieved_branches) const {
    return {.thread_count = options_.thread_count,
            .measured_drifts = snapshot_.zone_drifts,
            .branch_limits_mw = options_.get_ac_limits_mw(),
            .max_deficit_mw = std::max(balance_.compute_max_unshed_mw(),
                                       unit_trips_ ? balance_.get_headroom_mw() : 0),
            .radial_lines = radial_lines_,
            .unit_trips = limits_.unit_trips,
            .max_surplus_mw = limits_.surplus_mw,
            .unrelieved_branches = unrelieved_branches,
            .network = network_.get()};
  }

  /// A capped zone keeps its feeders from table to table, unless a single needs others.
  void limit_capped_zones() {
    const ShedOrder uncapped_order = make_order();
    DraftTable uncapped(*outages_, uncapped_order, make_common_section(uncapped_order));
    plan_singles(uncapped);
    const ComputedTable* const fallback = options_.default_table;
    const LocalDefault* const local_default =
        fallback != nullptr && fallback->local_default ? &*fallback->local_default : nullptr;
    const std::vector<FeederUse> uncapped_uses = uses_;
    apply_zone_caps(model_, snapshot_, settings_, uncapped, local_default, {}, uses_);
    if (local_default == nullptr && snapshot_.capped_feeders.empty()) {
      return;
    }
    const auto plan_secure_entries = [&] {
      const ShedOrder order = make_order();
      DraftTable draft(*outages_, order, make_common_section(order));
      plan_singles(draft);
      return list_secure_entries(draft);
    };
    auto needed_entries = list_secure_entries(uncapped);
    std::erase_if(needed_entries, [&, secured = plan_secure_entries()](const auto& item) {
      return get_state(item.first) != ContingencyState::armed || secured.contains(item.first);
    });
    if (needed_entries.empty()) {
      return;
    }
    // Equivalent feeders differ from table to table, so those of the previous one come first.
    uses_ = uncapped_uses;
    for (FeederId feeder = 0; feeder < uses_.size(); ++feeder) {
      if (settings_.zone_caps_mw.contains(model_.get_feeder_zone(feeder)) &&
          uses_[feeder] != FeederUse::credited &&
          !std::ranges::binary_search(snapshot_.capped_feeders, feeder)) {
        uses_[feeder] = FeederUse::unavailable;
      }
    }
    const auto previous_entries = plan_secure_entries();
    std::vector<std::vector<FeederId>> urgent_entries;
    for (const bool is_previous : {true, false}) {
      for (const auto& [id, entry] : needed_entries) {
        if (previous_entries.contains(id) == is_previous) {
          urgent_entries.push_back(is_previous ? previous_entries.at(id) : entry);
        }
      }
    }
    uses_ = uncapped_uses;
    apply_zone_caps(model_, snapshot_, settings_, uncapped, local_default, urgent_entries, uses_);
  }

  /// By bus. Its feeders cannot make up for that line's loss, alone or in a combination.
  std::vector<bool> find_buses_behind_supplying_lines() const {
    std::vector<bool> is_behind(model_.buses.size());
    for (const ContingencyId line : radial_lines_.get_lines()) {
      if (get_lost_supply_mw(model_, radial_lines_, solution_, line) > 0) {
        for (BusIndex bus = 0; bus < is_behind.size(); ++bus) {
          is_behind[bus] = is_behind[bus] || radial_lines_.is_bus_behind(bus, line);
        }
      }
    }
    return is_behind;
  }

  std::vector<FeederUse> classify_feeders() const {
    std::vector<FeederUse> uses(model_.feeders.size(), FeederUse::unavailable);
    const std::vector<bool> is_behind_supply = find_buses_behind_supplying_lines();
    for (FeederId feeder = 0; feeder < uses.size(); ++feeder) {
      const SubstationHealth health = snapshot_.substations[model_.get_feeder_substation(feeder)];
      if (point_.feeder_mw[feeder] < min_feeder_mw || !snapshot_.feeders[feeder].is_sheddable ||
          !power_flow_.is_energized(model_.feeders[feeder].bus) ||
          power_flow_.get_island(model_.feeders[feeder].bus) != 0) {
        continue;
      }
      if (snapshot_.feeders[feeder].has_failed_breaker) {
        uses[feeder] = FeederUse::failed;
      } else if (health == SubstationHealth::degraded) {
        uses[feeder] = FeederUse::credited;
      } else if (health == SubstationHealth::silent || snapshot_.feeders[feeder].is_bay_silent) {
        uses[feeder] = FeederUse::silent;
      } else {
        uses[feeder] =
            snapshot_.feeders[feeder].is_trusted && !is_behind_supply[model_.feeders[feeder].bus]
                ? FeederUse::available
                : FeederUse::estimated;
      }
    }
    const std::vector<FeederId> reserved_feeders = list_reserved_feeders(model_, settings_);
    for (const auto* list :
         {&settings_.protected_feeders, &settings_.inhibited_feeders, &reserved_feeders}) {
      for (const FeederId feeder : *list) {
        uses[feeder] = FeederUse::unavailable;
      }
    }
    return uses;
  }

  /// An element that returns and trips again leaves the snapshot's own topology, in which its
  /// outage moves no flow: a line needs no shed, and a unit only that of the balance.
  ContingencyState get_state(ContingencyId id) const {
    if (!point_.topology.is_in_service(model_.contingencies[id]) &&
        !std::ranges::binary_search(snapshot_.returning_contingencies, id)) {
      return ContingencyState::out_of_service;
    }
    if (settings_.modes[id] == ContingencyMode::armed) {
      return ContingencyState::armed;
    }
    return settings_.modes[id] == ContingencyMode::test ? ContingencyState::test
                                                        : ContingencyState::disarmed;
  }

  ShedOrder make_order() const {
    return make_shed_order(model_, *outages_, settings_, point_.feeder_mw, uses_,
                           balance_.compute_max_deficit_mw(), options_.previous_table,
                           credit_.list_balance_feeders());
  }

  /// The rules have only their states and radial lines. The contingencies of other islands take no
  /// part in the calculation. The headroom rounds down, which never reduces a shed.
  CommonSection make_common_section(const ShedOrder& order) const {
    CommonSection common{.feeder_count = static_cast<std::uint32_t>(model_.feeders.size()),
                         .zone_count = static_cast<std::uint32_t>(model_.zones.size()),
                         .balance_headroom = order.round_down_to_units(balance_.get_headroom_mw()),
                         .segment_sizes = order.segment_sizes};
    for (ContingencyId id = 0; id < model_.contingencies.size(); ++id) {
      common.contingencies.push_back(
          {.state = separated_.contains(id) ? ContingencyState::out_of_service : get_state(id),
           .radial_line = radial_lines_.find_nearest_line(id)});
    }
    if (unit_trips_) {
      add_armed_units(*unit_trips_, order, common);
    }
    return common;
  }

  std::vector<Rank> list_initial_ranks(const ShedOrder& order, ContingencyId id) const {
    const std::vector<FeederId> feeders =
        options_.initial_entries.empty()
            ? credit_.list_single_feeders(id,
                                          get_element_flow_mw(model_.contingencies[id], solution_))
            : options_.initial_entries[id];
    std::vector<Rank> ranks;
    for (const FeederId feeder : feeders) {
      if (const std::optional<Rank> rank = order.ranks[feeder]) {
        ranks.push_back(*rank);
      }
    }
    return ranks;
  }

  SinglePlanner make_planner(DraftTable& draft, const KeptSingles& kept = {}) {
    std::vector<std::vector<Rank>> credited_ranks(model_.contingencies.size());
    for (ContingencyId id = 0; id < credited_ranks.size(); ++id) {
      credited_ranks[id] = list_initial_ranks(draft.get_order(), id);
    }
    return {model_,
            draft,
            balance_,
            limits_,
            std::move(credited_ranks),
            options_.ac_corrections,
            unit_trips_ ? &*unit_trips_ : nullptr,
            kept};
  }

  SinglePlanner plan_singles(DraftTable& draft, const KeptSingles& kept = {}) {
    SinglePlanner planner = make_planner(draft, kept);
    planner.plan_singles(options_.thread_count);
    return planner;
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
  std::shared_ptr<const NetworkAnalysis> network_;
  const PowerFlow& power_flow_;
  FlowSolution solution_;
  const RadialLines& radial_lines_;
  SeparatedElements separated_;
  std::vector<FeederUse> uses_;
  UnitCandidates candidates_;
  /// Whether they are for another topology.
  bool has_outdated_candidates_;
  BalanceConstraint balance_;
  DefaultCredit credit_;
  std::optional<UnitTrips> unit_trips_;
  ShedLimits limits_;
  double safe_surplus_mw_ = 0;
  /// From here on they are members so that ComputeOptions::working_memory has them.
  std::optional<OutageModel> outages_;
  ShedOrder order_;
  std::optional<DraftTable> draft_;
  std::optional<SinglePlanner> planner_;
  std::optional<ExcessProof> proof_;
  VerificationSummary summary_;
};

}  // namespace

ComputedTable compute_table(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const ComputeOptions& options) {
  const auto calculation =
      std::make_shared<TableCalculation>(model, snapshot, settings, options, false);
  if (options.working_memory != nullptr) {
    *options.working_memory = calculation;
  }
  return calculation->compute();
}

std::shared_ptr<const TriplePlan> search_triple_plan(const GridModel& model,
                                                     const GridSnapshot& snapshot,
                                                     const Settings& settings,
                                                     ComputeOptions options) {
  TablePlan plan;
  options.next_plan = &plan;
  options.max_triple_work_count = model.contingencies.size() <= max_fully_searched_count
                                      ? UINT64_MAX
                                      : max_background_work_count;
  options.kept_triples = nullptr;
  options.amends_coupled_triples = true;
  compute_table(model, snapshot, settings, options);
  return plan.triples;
}

UnitCandidates search_unit_candidates(const GridModel& model, const GridSnapshot& snapshot,
                                      const Settings& settings, const ComputeOptions& options) {
  return model.trippable_units.empty()
             ? UnitCandidates{}
             : TableCalculation(model, snapshot, settings, options, true).search_units();
}

}  // namespace ras
