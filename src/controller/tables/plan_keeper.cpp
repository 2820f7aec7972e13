#include "controller/tables/plan_keeper.hpp"

#include <utility>

#include "arming/ac/ac_check.hpp"
#include "arming/network/network_cache.hpp"
#include "arming/optimization/table_plan.hpp"
#include "arming/units/unit_availability.hpp"
#include "controller/tables/table_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A slow host spends at most this part of its time on one kind of periodic search.
constexpr int max_duty_divisor = 10;

bool is_recent(TimePoint plan_time, TimePoint snapshot_time) {
  return std::chrono::abs(snapshot_time - plan_time) < timing::table_life;
}

bool has_lost_secure_single(const TablePlan& previous, const TablePlan& plan) {
  for (std::size_t id = 0; id < std::min(previous.singles.size(), plan.singles.size()); ++id) {
    if (previous.singles[id].is_secure && !plan.singles[id].is_secure) {
      return true;
    }
  }
  return false;
}

}  // namespace

ComputeOptions KeptPlans::add_to(ComputeOptions options) const {
  options.kept_plan = plan.get();
  options.kept_triples = triples.get();
  options.unit_candidates = unit_candidates.get();
  options.network_cache = network_cache.get();
  return options;
}

CommittedPlan find_previous_plan(const History& history, TimePoint snapshot_time) {
  const TablePointer newest = history.find_newest_table();
  return newest && is_recent(newest->image.id.snapshot_time, snapshot_time)
             ? CommittedPlan{newest, history.find_settings(newest->settings_revision)}
             : CommittedPlan{};
}

std::shared_ptr<const TablePlan> CommittedPlan::extract_plan() const {
  if (!revision) {
    return nullptr;
  }
  const ComputedTable computed = decode_stored_table(*table);
  auto plan = std::make_shared<TablePlan>(extract_single_plan(computed, revision->settings));
  extract_pair_plan(computed, *plan);
  return plan;
}

bool PlanKeeper::Search::try_start(TimePoint now) {
  const TimePoint steady_at = is_requested ? earliest_at : due_at;
  // The time can have been stepped back.
  if (is_running || (now >= started_at && now < (is_outdated ? allowed_at : steady_at))) {
    return false;
  }
  *this = {.is_running = true, .started_at = now, .is_outdated = false};
  return true;
}

PlanKeeper::PlanKeeper() : plans_{.network_cache = std::make_shared<NetworkCache>()} {}

KeptPlans PlanKeeper::get_plans(TimePoint snapshot_time) const {
  KeptPlans plans = plans_;
  if (!is_recent(plan_time_, snapshot_time)) {
    plans.plan.reset();
  }
  return plans;
}

bool PlanKeeper::defers_triples() const {
  return plans_.triples && plans_.triples->work_count > max_prompt_triple_work_count;
}

std::vector<Computation> PlanKeeper::handle_table(const ComputationResult& result,
                                                  const TableInputs& inputs) {
  const TablePlan& plan = *result.table_plan;
  // The model can have changed during the calculation.
  if (plan.singles.size() != inputs.model.contingencies.size() ||
      plan.settings.zone_priorities.size() != inputs.model.zones.size()) {
    return {};
  }
  if (!plans_.plan || plans_.plan->settings != plan.settings ||
      !is_steady_state(*plans_.plan, *result.details)) {
    unit_search_.is_outdated = triple_search_.is_outdated = true;
  }
  unit_search_.is_requested |= has_more_units(inputs, plan.settings);
  unit_search_.is_requested |= plans_.plan && has_lost_secure_single(*plans_.plan, plan);
  plans_.plan = result.table_plan;
  plan_time_ = inputs.snapshot->time;
  if (plan.triples) {
    plans_.triples = plan.triples;
  }
  std::vector<Computation> searches;
  if (!inputs.model.trippable_units.empty() &&
      inputs.history.format_level >= FormatLevel::level_1 && unit_search_.try_start(plan_time_)) {
    searches.push_back(make_unit_search(inputs));
  }
  // Lines that take other units move flows in the whole grid.
  triple_search_.is_outdated |= plan.has_new_units;
  if (plan.defers_triples && triple_search_.try_start(plan_time_)) {
    searches.push_back(make_triple_search(inputs, *result.details));
  }
  return searches;
}

bool PlanKeeper::has_more_units(const TableInputs& inputs, const Settings& settings) {
  const UnitSet earlier_units =
      std::exchange(usable_units_, list_usable_units(inputs.model, *inputs.snapshot, settings));
  return !std::ranges::includes(earlier_units, usable_units_);
}

Computation PlanKeeper::make_unit_search(const TableInputs& inputs) const {
  return {ComputationKind::unit_search,
          [&model = inputs.model, snapshot = inputs.snapshot, plans = plans_,
           local_default = inputs.history.default_table,
           stop_token = unit_search_.stop_source.get_token()](std::size_t thread_count) {
            const ComputedTable credited = decode_stored_table(*local_default);
            // The candidates outlast a storm, so they are searched with the whole cap.
            GridSnapshot settled = *snapshot;
            settled.storm_units_mw.clear();
            return ComputationResult{
                .kind = ComputationKind::unit_search,
                .unit_candidates = std::make_shared<const UnitCandidates>(
                    search_checked_candidates(model, settled, plans.plan->settings,
                                              plans.add_to({.default_table = &credited,
                                                            .thread_count = (thread_count + 1) / 2,
                                                            .overdue_token = stop_token})))};
          }};
}

Computation PlanKeeper::make_triple_search(const TableInputs& inputs,
                                           const TableDetails& details) const {
  const std::vector<float>& limits_mw = details.ac.branch_limits_mw;
  return {ComputationKind::triple_search,
          [&model = inputs.model, snapshot = inputs.snapshot, plans = plans_,
           local_default = inputs.history.default_table, level = inputs.history.format_level,
           corrections = AcCorrections{.branch_limits_mw = {limits_mw.begin(), limits_mw.end()}},
           stop_token = triple_search_.stop_source.get_token()](std::size_t thread_count) {
            const ComputedTable credited = decode_stored_table(*local_default);
            return ComputationResult{
                .kind = ComputationKind::triple_search,
                .triple_plan = search_triple_plan(
                    model, *snapshot, plans.plan->settings,
                    plans.add_to({.default_table = &credited,
                                  .thread_count = get_periodic_thread_count(thread_count),
                                  .format_level = level,
                                  .overdue_token = stop_token,
                                  .ac_corrections = &corrections}))};
          }};
}

void PlanKeeper::handle_search(ComputationResult result, TimePoint now) {
  Search& search = result.kind == ComputationKind::unit_search ? unit_search_ : triple_search_;
  search.is_running = false;
  search.earliest_at = search.started_at + max_duty_divisor * (now - search.started_at);
  search.due_at =
      std::max(search.earliest_at, search.started_at + TableParameters::min_plan_search_interval);
  if (search.stop_source.stop_requested()) {
    return;
  }
  // While the grid keeps changing, the triples take at most a third of the time.
  if (result.kind == ComputationKind::triple_search) {
    search.allowed_at = now + 2 * (now - search.started_at);
  }
  if (result.unit_candidates) {
    plans_.unit_candidates = std::move(result.unit_candidates);
  }
  if (result.triple_plan) {
    plans_.triples = std::move(result.triple_plan);
  }
}

void PlanKeeper::discard_plans() {
  plans_ = {.network_cache = plans_.network_cache};
  unit_search_.stop_source.request_stop();
  triple_search_.stop_source.request_stop();
}

}  // namespace ras
