#include "arming/analysis/case_verifier.hpp"

#include <utility>

#include "base/sort_unique.hpp"

namespace ras {
namespace {

constexpr int max_list_step_count = 8;
/// A combination is alarmed if securing it costs more than this for each MW of overload.
constexpr double max_cost = 1e4;
/// A pair that cannot be secured sheds only what lessens its overload at this cost.
constexpr double max_best_effort_cost = 12;
/// It takes at most this share of what it may add, so that it seldom displaces a secured pair.
constexpr double best_effort_share = 0.25;
/// An explicit entry is the last resort, so it keeps close to the optimum.
constexpr double nesting_weight = 0.25;
/// A kept entry that needs more than this multiple of its load is planned again.
constexpr double max_extension_ratio = 1.15;
constexpr int max_harmless_round_count = 24;
/// As a fraction of a limit, for each round.
constexpr double harmless_clearance = 1e-4;

}  // namespace

CaseVerifier::CaseVerifier(const DraftTable& table, Remedies remedies, const BlockNorms* norms)
    : table_(table),
      remedies_(std::move(remedies)),
      entry_(table.make_case_entry()),
      search_(table.get_outages(), table.get_order()) {
  if (norms != nullptr) {
    screen_.emplace(table, *norms);
  }
}

void CaseVerifier::start_entry(const ContingencySet& contingencies) {
  if (std::exchange(contingencies_, contingencies) != contingencies) {
    max_shed_mw_.reset();
  }
  table_.compute_members(contingencies, entry_);
  has_effect_ = false;
}

double CaseVerifier::get_max_shed_mw() {
  if (!max_shed_mw_) {
    max_shed_mw_ = remedies_.compute_max_shed_mw(contingencies_);
  }
  return *max_shed_mw_;
}

const Shed& CaseVerifier::get_shed() {
  if (!std::exchange(has_effect_, true)) {
    table_.compute_effect(contingencies_, entry_);
  }
  return entry_.shed;
}

std::optional<Loading> CaseVerifier::find_overload(const Outage& outage) {
  if (!has_effect_ && screen_ &&
      screen_->screen_entry(outage, contingencies_, entry_.shed.members)) {
    return screen_->get_overload();
  }
  return search_.find_overload(outage, get_shed());
}

bool CaseVerifier::is_unsecurable(const Outage& outage) const {
  const UnitTrips* const trips = table_.get_outages().get_unit_trips();
  return outage.splits_grid() || (trips != nullptr && trips->exceeds_cap(outage.get_units()));
}

bool CaseVerifier::verify_case(const ContingencySet& contingencies, VerificationResults& results) {
  const Outage outage(table_.get_outages(), contingencies, false);
  bool is_secure = !is_unsecurable(outage);
  if (is_secure) {
    is_secure = secure_branches(outage, contingencies, results);
    if (contingencies.size() == ContingencySet::max_size && table_.can_have_terms(contingencies)) {
      is_secure &=
          complete_balance(outage, table_.compute_min_load_mw(contingencies), is_secure, results);
    }
  }
  if (!is_secure) {
    results.insecure_cases.push_back(contingencies);
  }
  return is_secure;
}

std::optional<Amendment> CaseVerifier::add_kept_members(const KeptAmendment& kept) {
  const ShedOrder& order = table_.get_order();
  RankSet& members = entry_.shed.members;
  Amendment amendment{kept.contingencies};
  for (const auto& [key, level] : kept.levels) {
    const DraftConstraint* const list = table_.get_relief_lists().find_list(key);
    if (list != nullptr && level > table_.get_level(*list, entry_)) {
      amendment.weights.push_back(
          {list, static_cast<std::uint32_t>(level - table_.get_level(*list, entry_)), level});
      std::for_each_n(list->ranks.begin(), list->get_depth(level),
                      [&](Rank rank) { members.insert(rank); });
    }
  }
  if (!kept.feeders.empty()) {
    amendment.plan = {.ranks = order.find_commanded_ranks(kept.feeders),
                      .binding_branches = kept.branches};
    std::erase_if(amendment.plan.ranks, [&](Rank rank) { return order.feeders[rank].is_silent; });
    std::ranges::for_each(amendment.plan.ranks, [&](Rank rank) { members.insert(rank); });
  }
  amendment.load_mw = order.compute_load_mw(members);
  const bool is_empty = amendment.weights.empty() && amendment.plan.ranks.empty();
  return is_empty || amendment.load_mw > get_max_shed_mw() ? std::nullopt
                                                           : std::optional(std::move(amendment));
}

bool CaseVerifier::is_entry_secure(const ContingencySet& contingencies) {
  const OutageModel& outages = table_.get_outages();
  const Outage outage(outages, contingencies, false);
  return !is_unsecurable(outage) && !find_overload(outage) &&
         (outages.has_unit_gains() || !find_overload(Outage(outages, contingencies)));
}

bool CaseVerifier::has_secure_flows(const ContingencySet& contingencies) {
  start_entry(contingencies);
  return is_entry_secure(contingencies);
}

bool CaseVerifier::try_kept_amendment(const KeptAmendment& kept, VerificationResults& results,
                                      double max_load_mw) {
  const ContingencySet& pair = kept.contingencies;
  start_entry(pair);
  std::optional<Amendment> amendment = add_kept_members(kept);
  if (!amendment || amendment->load_mw > max_load_mw ||
      !(is_entry_secure(pair) || extend_explicit_entry(*amendment, max_load_mw))) {
    return false;
  }
  results.amendments.push_back(std::move(*amendment));
  return true;
}

bool CaseVerifier::extend_explicit_entry(Amendment& amendment, double max_load_mw) {
  const OutageModel& outages = table_.get_outages();
  if (amendment.plan.ranks.empty() || !outages.has_unit_gains()) {
    return false;
  }
  const Outage outage(outages, contingencies_, false);
  const std::optional<Loading> overload =
      is_unsecurable(outage) ? std::nullopt : find_overload(outage);
  const double max_shed_mw =
      std::min({get_max_shed_mw(), max_load_mw, max_extension_ratio * amendment.load_mw});
  return overload && deepen_relief_lists(outage, *overload, max_shed_mw, amendment);
}

bool CaseVerifier::verify_without_program(const ContingencySet& pair,
                                          VerificationResults& results) {
  const std::size_t amendment_count = results.amendments.size();
  const std::size_t insecure_count = results.insecure_cases.size();
  deferred_overload_.reset();
  defers_programs_ = true;
  verify_case(pair, results);
  defers_programs_ = false;
  if (deferred_overload_) {
    results.amendments.resize(amendment_count);
    results.insecure_cases.resize(insecure_count);
  }
  return !deferred_overload_;
}

bool CaseVerifier::lacks_relief() const {
  const OutageModel& outages = table_.get_outages();
  const ShedOrder& order = table_.get_order();
  const Loading& overload = deferred_overload_.value();
  const auto sensitivity = Outage(outages, contingencies_, false).make_sensitivity(overload);
  const auto compute_relief_mw = [&](BusIndex bus, double load_mw) {
    const double relief = sensitivity.get_relief(bus);
    return relief < order.min_relief ? 0 : relief * load_mw;
  };
  double relief_mw = 0;
  for (const BusGroup& group : order.groups) {
    relief_mw += compute_relief_mw(group.bus, group.load_mw);
  }
  entry_.shed.members.visit_words([&](std::size_t index, std::uint64_t word) {
    order.visit_bus_runs(index, word, 0, [&](Rank rank, double load_mw) {
      const RankedFeeder& feeder = order.feeders[rank];
      relief_mw -= feeder.is_credited ? 0 : compute_relief_mw(feeder.bus, load_mw);
    });
  });
  return relief_mw < (overload.fraction - 1) * outages.get_monitored(overload).limit_mw;
}

void CaseVerifier::verify_failed_pair(const ContingencySet& pair, bool keeps_partial_relief,
                                      VerificationResults& results) {
  const OutageModel& outages = table_.get_outages();
  // With gains, the relief lists may still secure the real flows.
  if (!outages.has_unit_gains()) {
    verify_case(pair, results);
  } else if (!remedies_.can_optimize || remedies_.overdue_token.stop_requested()) {
    results.insecure_cases.push_back(pair);
    if (remedies_.can_optimize) {
      results.postponed_cases.push_back(pair);
    }
  } else {
    start_entry(pair);
    if (!amend_entry(Outage(outages, pair, false), pair, keeps_partial_relief, results)) {
      results.insecure_cases.push_back(pair);
    }
  }
}

void CaseVerifier::keep_insecure_pair(const ContingencySet& pair, const KeptAmendment* kept,
                                      VerificationResults& results) {
  results.insecure_cases.push_back(pair);
  start_entry(pair);
  if (auto amendment = kept != nullptr ? add_kept_members(*kept) : std::nullopt) {
    results.amendments.push_back(std::move(*amendment));
  }
}

void CaseVerifier::restore_triple(const ContingencySet& triple, const KeptAmendment* kept,
                                  VerificationResults& results) {
  start_entry(triple);
  if (auto amendment = kept != nullptr ? add_kept_members(*kept) : std::nullopt) {
    results.amendments.push_back(std::move(*amendment));
  } else if (kept != nullptr) {
    start_entry(triple);
  }
  const double min_load_mw = table_.compute_min_load_mw(triple);
  const double sufficient_mw = min_load_mw - remedies_.max_miscounted_mw;
  if (sufficient_mw > 0 &&
      table_.get_order().compute_load_mw(entry_.shed.members) < sufficient_mw) {
    const Outage outage(table_.get_outages(), triple, false);
    if (is_unsecurable(outage) || !complete_balance(outage, min_load_mw, false, results)) {
      results.insecure_cases.push_back(triple);
    }
  }
}

std::optional<Loading> CaseVerifier::find_overload_with_feeders(const Outage& outage,
                                                                std::span<const Rank> ranks) {
  RankSet& members = entry_.shed.members;
  std::ranges::for_each(ranks, [&](Rank rank) { members.insert(rank); });
  has_effect_ = false;
  const std::optional<Loading> overload = find_overload(outage);
  std::ranges::for_each(ranks, [&](Rank rank) { members.erase(rank); });
  has_effect_ = false;
  return overload;
}

Amendment CaseVerifier::select_balance_feeders(double min_load_mw,
                                               std::vector<LoadedBranch> branches) {
  const ShedOrder& order = table_.get_order();
  Amendment selected{.contingencies = contingencies_,
                     .load_mw = order.compute_load_mw(entry_.shed.members)};
  for (Rank rank = 0; rank < order.available_count && selected.load_mw < min_load_mw; ++rank) {
    const RankedFeeder& feeder = order.feeders[rank];
    if (entry_.shed.members.contains(rank) || feeder.is_credited) {
      continue;
    }
    if (selected.load_mw + feeder.load_mw > get_max_shed_mw()) {
      break;
    }
    const auto compute_rise_mw = [&](const LoadedBranch& branch) {
      return -branch.sensitivity.get_relief(feeder.bus) * feeder.load_mw;
    };
    if (std::ranges::none_of(branches, [&](const LoadedBranch& branch) {
          return compute_rise_mw(branch) > std::max(0.0, branch.spare_mw);
        })) {
      for (LoadedBranch& branch : branches) {
        branch.spare_mw -= compute_rise_mw(branch);
      }
      selected.plan.ranks.push_back(rank);
      selected.load_mw += feeder.load_mw;
    }
  }
  return selected;
}

// Each round leaves out the feeders that would overload the branches of the earlier rounds.
std::optional<Amendment> CaseVerifier::find_harmless_feeders(const Outage& outage,
                                                             double min_load_mw, Amendment selected,
                                                             Loading overload) {
  const ShedOrder& order = table_.get_order();
  std::vector<LoadedBranch> branches;
  for (int round = 1; round <= max_harmless_round_count; ++round) {
    // The margin changes with the selection, so each round keeps a little more clear of the limit.
    const double spare_fraction = 1 - overload.fraction - harmless_clearance * round;
    LoadedBranch branch{outage.make_sensitivity(overload),
                        spare_fraction * table_.get_outages().get_monitored(overload).limit_mw};
    for (const Rank rank : selected.plan.ranks) {
      branch.spare_mw -=
          branch.sensitivity.get_relief(order.feeders[rank].bus) * order.feeders[rank].load_mw;
    }
    branches.push_back(branch);
    selected = select_balance_feeders(min_load_mw, branches);
    if (selected.load_mw < min_load_mw - remedies_.max_miscounted_mw) {
      break;
    }
    const std::optional<Loading> next = find_overload_with_feeders(outage, selected.plan.ranks);
    if (!next) {
      return selected;
    }
    overload = *next;
  }
  return std::nullopt;
}

bool CaseVerifier::complete_balance(const Outage& outage, double min_load_mw, bool is_known_secure,
                                    VerificationResults& results) {
  if (min_load_mw == 0) {
    return true;
  }
  const ShedOrder& order = table_.get_order();
  const double load_mw = order.compute_load_mw(entry_.shed.members);
  const double sufficient_mw = min_load_mw - remedies_.max_miscounted_mw;
  if (load_mw >= sufficient_mw || !remedies_.can_amend) {
    return load_mw >= sufficient_mw;
  }
  // The frequency comes before an overload, so these are shed unless harmless ones are found.
  Amendment amendment = select_balance_feeders(min_load_mw, {});
  bool is_secure = true;
  if (const auto overload = find_overload_with_feeders(outage, amendment.plan.ranks)) {
    std::optional<Amendment> harmless;
    if (remedies_.can_optimize && !remedies_.overdue_token.stop_requested() &&
        (is_known_secure || !find_overload(outage))) {
      ++results.optimization_count;
      harmless = find_harmless_feeders(outage, min_load_mw, amendment, *overload);
    }
    is_secure = harmless.has_value();
    amendment = harmless.value_or(amendment);
  }
  is_secure &= amendment.load_mw >= sufficient_mw;
  if (!amendment.plan.ranks.empty()) {
    results.amendments.push_back(std::move(amendment));
  }
  return is_secure;
}

bool CaseVerifier::secure_branches(const Outage& real_outage, const ContingencySet& contingencies,
                                   VerificationResults& results) {
  const OutageModel& outages = table_.get_outages();
  start_entry(contingencies);
  if (!table_.can_have_terms(contingencies)) {
    return !find_overload(real_outage);
  }
  // The gains size the shed where that is feasible, but the real flows decide whether it is secure.
  if (!outages.has_unit_gains() &&
      amend_entry(Outage(outages, contingencies), contingencies, false, results)) {
    return !find_overload(real_outage);
  }
  // A pair that cannot be secured still gets a shed that lessens its overload.
  return amend_entry(real_outage, contingencies, contingencies.size() == 2, results);
}

double CaseVerifier::compute_max_relieved_mw(double load_mw) {
  const ReliefBound& bound = remedies_.relief_bound;
  if (get_max_shed_mw() <= load_mw + bound.get_min_mw()) {
    return get_max_shed_mw();
  }
  const OutageModel& outages = table_.get_outages();
  const double overload_mw =
      !has_effect_ && screen_ && outages.has_unit_gains()
          ? screen_->compute_max_overload_mw()
          : Outage(outages, contingencies_, false).compute_max_overload_mw(get_shed().effect);
  return std::min(
      get_max_shed_mw(),
      load_mw + bound.compute_max_mw({contingencies_.begin(), contingencies_.end()}, overload_mw));
}

bool CaseVerifier::deepen_relief_lists(const Outage& outage, Loading overload, double max_shed_mw,
                                       Amendment& amendment) {
  const ShedOrder& order = table_.get_order();
  for (int step = 0; step < max_list_step_count; ++step) {
    const DraftConstraint& list =
        table_.get_relief_lists().find_list(amendment.contingencies, overload);
    const Outage::Sensitivity sensitivity = outage.make_sensitivity(overload);
    const MonitoredBranch& monitored = table_.get_outages().get_monitored(overload);
    double excess_mw = (overload.fraction - monitored.target) * monitored.limit_mw;
    std::size_t depth = 0;
    for (; depth < list.ranks.size() && excess_mw > 0; ++depth) {
      if (!entry_.shed.members.contains(list.ranks[depth])) {
        const RankedFeeder& feeder = order.feeders[list.ranks[depth]];
        excess_mw -= sensitivity.get_relief(feeder.bus) * feeder.load_mw;
      }
    }
    if (excess_mw > 0 || depth == 0) {
      return false;
    }

    auto weight = std::ranges::find(amendment.weights, &list, &ListWeight::list);
    if (weight == amendment.weights.end()) {
      weight = amendment.weights.insert(weight, {&list});
    }
    const std::uint64_t level = std::uint64_t{list.thresholds[depth - 1]} + 1;
    weight->level = level;
    weight->weight = level - table_.get_level(list, entry_);
    // The list is for one of the outages, and the others can make a feeder useless.
    const std::vector<BusInjection> added =
        entry_.shed.add_members(order, {list.ranks.data(), list.get_depth(level)});
    amendment.load_mw = order.compute_load_mw(entry_.shed.members);
    if (amendment.load_mw > max_shed_mw ||
        std::ranges::any_of(added, [&](const BusInjection& load) {
          return sensitivity.get_relief(load.bus) < order.min_relief;
        })) {
      return false;
    }
    if (has_effect_) {
      table_.get_outages().get_sensitivities().add_recurring_effect(added, entry_.shed.effect);
    }

    const auto next = find_overload(outage);
    if (!next) {
      return true;
    }
    overload = *next;
  }
  return false;
}

// Lowering the requirement of a row lowers the least shortfall by no more than that, and only if
// the row is binding.
bool CaseVerifier::is_shortfall_within_gaps(const ShedPlan& plan) const {
  const OutageModel& outages = table_.get_outages();
  double gaps_mw = ShedPlan::max_shortfall_mw;
  for (const std::uint32_t branch : plan.binding_branches) {
    const MonitoredBranch& monitored = outages.get_monitored({outages.find_row(branch).value()});
    gaps_mw += (1 - monitored.target) * monitored.limit_mw;
  }
  return plan.shortfall_mw <= gaps_mw;
}

bool CaseVerifier::amend_entry(const Outage& outage, const ContingencySet& contingencies,
                               bool keeps_partial_relief, VerificationResults& results) {
  const auto overload = find_overload(outage);
  if (!overload || !remedies_.can_amend) {
    return !overload;
  }
  const double load_mw = table_.get_order().compute_load_mw(entry_.shed.members);
  const double max_shed_mw = compute_max_relieved_mw(load_mw);
  Amendment amendment{contingencies};
  if (deepen_relief_lists(outage, *overload, max_shed_mw, amendment)) {
    results.amendments.push_back(std::move(amendment));
    return true;
  }
  start_entry(contingencies);
  if (!remedies_.can_optimize) {
    return false;
  }
  if (defers_programs_) {
    deferred_overload_ = overload;
    return false;
  }
  if (remedies_.overdue_token.stop_requested()) {
    results.postponed_cases.push_back(contingencies);
    return false;
  }
  ++results.optimization_count;
  bool can_reach_limits = true;
  const auto optimize_entry = [&](ShedGoal goal, float max_fraction) {
    goal.nesting_weight = nesting_weight;
    goal.max_added_mw = (goal.accepts_shortfall ? best_effort_share : 1) * (max_shed_mw - load_mw);
    Shed shed = get_shed();
    ShedPlan plan = optimize_shed(table_.get_outages(), table_.get_order(), outage, goal, shed);
    can_reach_limits = is_shortfall_within_gaps(plan);
    if (plan.ranks.empty()) {
      return false;
    }
    const auto remaining = search_.find_overload(outage, shed);
    if (remaining && remaining->fraction >= max_fraction) {
      return false;
    }
    results.amendments.push_back(
        {contingencies, {}, std::move(plan), table_.get_order().compute_load_mw(shed.members)});
    entry_.shed = std::move(shed);
    return !remaining;
  };
  if (optimize_entry({.max_cost = max_cost}, 1)) {
    return true;
  }
  const FlowVector limits = last_resort_target * table_.get_outages().get_limits();
  return (can_reach_limits && optimize_entry({.max_cost = max_cost, .targets = &limits}, 1)) ||
         (keeps_partial_relief &&
          optimize_entry({.max_cost = max_best_effort_cost, .accepts_shortfall = true},
                         overload->fraction));
}

}  // namespace ras
