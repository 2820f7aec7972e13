#include "controller/tables/table_calculator.hpp"

#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/separated_elements.hpp"
#include "arming/network/lazy_value.hpp"
#include "arming/network/radial_supplies.hpp"
#include "arming/optimization/default_entry.hpp"
#include "arming/optimization/table_plan.hpp"
#include "arming/reporting/computed_image.hpp"
#include "base/parallel_for.hpp"
#include "base/phase_marks.hpp"
#include "scheme/protocol/table_contents.hpp"
#include "scheme/protocol/table_image.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

/// The time of the single entries grows with the contingencies times the branches. This many take
/// about 0.1 s.
constexpr std::size_t follower_flows_per_period = 800'000;
constexpr std::size_t max_follower_period_count = 6;

std::size_t count_periods_per_follower_check(const GridModel& model) {
  return std::min(
      max_follower_period_count,
      1 + model.contingencies.size() * model.branches.size() / follower_flows_per_period);
}

/// The settings with the zone priorities of order_table, unless that is null.
Settings keep_zone_priorities(Settings settings, const TablePointer& order_table) {
  if (order_table) {
    const std::vector<float> costs = decode_stored_details(*order_table).zone_costs;
    std::ranges::transform(costs, settings.zone_priorities.begin(), [&](float cost) {
      return std::ranges::count_if(costs, [&](float other) { return other < cost; });
    });
  }
  return settings;
}

std::vector<RadialSupply> describe_radial_supplies(const GridModel& model,
                                                   const ComputedTable& credited,
                                                   const TableDetails& details) {
  const std::vector<ContingencyRule>& default_rules = credited.table.common.contingencies;
  std::vector<RadialSupply> supplies;
  for (const RadialSupplyDetails& listed :
       list_radial_supplies(model, make_operating_point(model, details).topology.branches)) {
    RadialSupply& supply = supplies.emplace_back(listed.supply);
    supply.supply_kw = convert_to_default_kw(details.contingencies[supply.line].radial_supply_mw);
    supply.is_default_supply = supply.line < default_rules.size() &&
                               default_rules[supply.line].state == ContingencyState::armed &&
                               default_rules[supply.line].loss > 0;
  }
  return supplies;
}

void complete_header(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                     const ComputedTable& credited, const ComputedTable& computed,
                     TableHeader& header) {
  if (header.format_level >= FormatLevel::level_1) {
    header.island_contingencies = SeparatedElements(model, snapshot).energized;
  }
  if (credited.local_default) {
    header.default_state = estimate_default_state(credited.local_default->common, snapshot,
                                                  computed.details.balance_headroom_mw);
    header.default_gaps =
        list_stack_gaps(*credited.local_default, model, snapshot, settings, computed.table);
    for (StackGap& gap : header.default_gaps) {
      gap.is_separated &= header.format_level >= FormatLevel::level_2;
    }
  }
  if (header.format_level >= FormatLevel::level_2) {
    header.radial_supplies = describe_radial_supplies(model, credited, computed.details);
  }
}

/// Checks the sections while it computes the digest and the delta. previous may be null.
StoredTable add_sections(StoredTable stored, const TableId& id, const TableImage& sections,
                         const TablePointer& previous, std::size_t thread_count) {
  stored.image.common = sections.common;
  stored.image.zones = sections.zones;
  const auto add_digest_and_delta = [&] {
    stored = complete_stored_table(std::move(stored), id);
    if (previous) {
      stored.image.delta = make_table_delta(previous->image, stored.image, thread_count);
    }
  };
  run_concurrently(thread_count,
                   {add_digest_and_delta, [&] { check_arming_image(sections, thread_count); }});
  return stored;
}

}  // namespace

ComputedTable compute_single_entries(const GridModel& model, const GridSnapshot& snapshot,
                                     const Settings& settings, const StoredTable& local_default,
                                     const TablePointer& newest, const KeptPlans& plans) {
  const ComputedTable credited = decode_stored_table(local_default);
  UnitCandidates candidates(model.contingencies.size());
  if (newest && !plans.plan && !model.trippable_units.empty()) {
    const ComputedTable computed = decode_stored_table(*newest);
    for (ContingencyId id = 0; id < candidates.size(); ++id) {
      if (UnitSet units = get_test_units(computed.table.common, id); !units.empty()) {
        candidates[id] = {std::move(units)};
      }
    }
  }
  return compute_corrected_table(
      model, snapshot, settings,
      {.default_table = &credited,
       .includes_combinations = false,
       .format_level = newest ? newest->image.header.format_level : newest_format_level,
       .unit_candidates = &candidates,
       .kept_plan = plans.plan.get(),
       .network_cache = plans.network_cache.get()},
      *inherit_stored_findings(model, newest));
}

class TableCalculator::DecodedDefault {
 public:
  explicit DecodedDefault(TablePointer stored) : stored_(std::move(stored)) {}

  const TablePointer& get_stored_table() const { return stored_; }
  const ComputedTable& get_table() const {
    return table_.get_or_compute([&] { return decode_stored_table(*stored_); });
  }

 private:
  TablePointer stored_;
  LazyValue<ComputedTable> table_;
};

std::shared_ptr<const TableCalculator::DecodedDefault> TableCalculator::get_default(
    const History& history) {
  if (!default_ || default_->get_stored_table() != history.default_table) {
    default_ = std::make_shared<const DecodedDefault>(history.default_table);
  }
  return default_;
}

void TableCalculator::adopt_model(const GridModel& successor) {
  model_ = &successor;
  ac_checker_.adopt_model(successor);
  cancel_searches();
}

Computation TableCalculator::make_leader_table(const TableInputs& inputs, ProposalInputs proposal) {
  const History& history = inputs.history;
  const TimePoint snapshot_time = proposal.id.snapshot_time;
  return {ComputationKind::table,
          [&model = *model_, snapshot = inputs.snapshot, settings = history.settings.back(),
           local_default = get_default(history), previous = history.find_newest_table(),
           ac_findings = ac_checker_.get_findings(history.settings.back()->revision),
           order_table = inputs.order_table, revisions = get_input_revisions(history),
           import_limit = import_monitor_.take_limit(proposal.newest_details),
           own_plans = plan_keeper_.get_plans(snapshot_time),
           committed_plan = find_previous_plan(history, snapshot_time), id = proposal.id,
           overdue_token = std::move(proposal.overdue_token),
           base_header = std::move(proposal.header)](std::size_t thread_count) {
            const auto kept = order_table ? decode_arming_table(order_table->image) : std::nullopt;
            const ComputedTable& credited = local_default->get_table();
            KeptPlans plans = own_plans;
            plans.plan = plans.plan ? plans.plan : committed_plan.extract_plan();
            const auto next_plan = std::make_shared<TablePlan>();
            std::shared_ptr<const void> working_memory;
            ComputedTable computed = compute_corrected_table(
                model, *snapshot, keep_zone_priorities(settings->settings, order_table),
                plans.add_to({.default_table = &credited,
                              .thread_count = thread_count,
                              .format_level = base_header.format_level,
                              .overdue_token = overdue_token,
                              .previous_table = kept ? &*kept : nullptr,
                              .next_plan = next_plan.get(),
                              .max_triple_work_count = max_prompt_triple_work_count,
                              .working_memory = &working_memory}),
                *(ac_findings ? ac_findings : inherit_stored_findings(model, previous)));
            publish_import_limit(model, import_limit, revisions, snapshot->time, computed);
            StoredTable stored{.image = {.header = base_header}};
            TableImage sections;
            run_concurrently(thread_count,
                             {[&] {
                                sections = make_table_image(computed.table,
                                                            base_header.format_level, thread_count);
                              },
                              [&] { stored.details = encode_stored_details(computed.details); },
                              [&] {
                                complete_header(model, *snapshot, settings->settings, credited,
                                                computed, stored.image.header);
                              }});
            mark_phase_end("encoding");
            stored.settings_revision = settings->revision;
            stored = add_sections(std::move(stored), id, sections, previous, thread_count);
            mark_phase_end("delta");
            return ComputationResult{
                .command = CommitTable{std::move(stored)},
                .details = std::move(computed.details),
                .table_plan = next_plan,
                .working_memory = {std::move(working_memory),
                                   std::make_shared<ArmingTable>(std::move(computed.table))}};
          }};
}

std::optional<Computation> TableCalculator::make_follower_table(const TableInputs& inputs) {
  ac_checker_.discard_findings();
  cancel_searches();
  if (follower_slot_count_++ % count_periods_per_follower_check(*model_) != 0) {
    return std::nullopt;
  }
  const History& history = inputs.history;
  return Computation{
      ComputationKind::table,
      [&model = *model_, snapshot = inputs.snapshot, settings = history.settings.back(),
       local_default = history.default_table, newest = history.find_newest_table(),
       previous = find_previous_plan(history, inputs.snapshot->time),
       network_cache = plan_keeper_.get_plans(inputs.snapshot->time).network_cache,
       order_table = inputs.order_table](std::size_t /*thread_count*/) {
        return ComputationResult{
            .details = compute_single_entries(
                           model, *snapshot, keep_zone_priorities(settings->settings, order_table),
                           *local_default, newest,
                           {.plan = previous.extract_plan(), .network_cache = network_cache})
                           .details};
      }};
}

std::vector<Computation> TableCalculator::handle_leader_table(const ComputationResult& result,
                                                              const TableInputs& inputs,
                                                              TimePoint now) {
  std::vector<Computation> computations =
      plan_keeper_.handle_table(result, {*model_, inputs.snapshot, inputs.history});
  if (auto check = ac_checker_.start_check(inputs.snapshot, inputs.history,
                                           plan_keeper_.get_plans(inputs.snapshot->time))) {
    computations.push_back(std::move(*check));
  }
  if (auto search = import_monitor_.start_search(*model_, inputs.snapshot, *result.details,
                                                 inputs.history, now)) {
    computations.push_back(std::move(*search));
  }
  return computations;
}

std::optional<Computation> TableCalculator::handle_background_result(ComputationResult result,
                                                                     TimePoint now) {
  if (result.kind == ComputationKind::import_limit) {
    return import_monitor_.handle_result(std::move(result), now);
  }
  if (result.kind == ComputationKind::ac_check) {
    ac_checker_.handle_result(std::move(result), now);
  } else {
    plan_keeper_.handle_search(std::move(result), now);
  }
  return std::nullopt;
}

void TableCalculator::cancel_searches() {
  import_monitor_.cancel_search();
  plan_keeper_.discard_plans();
}

}  // namespace ras
