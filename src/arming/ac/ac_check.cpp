#include "arming/ac/ac_check.hpp"

#include <utility>

#include "arming/ac/ac_advice.hpp"
#include "arming/ac/ac_pair_screen.hpp"
#include "arming/ac/ac_pairs.hpp"
#include "arming/ac/ac_violations.hpp"
#include "arming/optimization/table_plan.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/parallel_for.hpp"
#include "grid/ac_data.hpp"
#include "scheme/table/entry.hpp"

namespace ras {
namespace {

constexpr int max_round_count = 12;
/// A line can try several sets of units, one after the other.
constexpr int max_unit_round_count = 3 * max_round_count;
/// Leaves rows of the linear program for the DC flows.
constexpr std::ptrdiff_t max_requirement_count = 20;

/// The progress of one contingency, with one set of units, through the rounds.
class SingleCheck {
 public:
  /// The table starts with the previous check's requirements, which the first solution replaces.
  void inherit_requirements() { has_inherited_ = true; }
  bool has_inherited_requirements() const { return has_inherited_; }

  /// Solves the entry unless it is that of the last round.
  void solve_entry(const AcStudy& study, ContingencyId id, std::vector<FeederId> entry,
                   const UnitSet& units, const Settings& settings, AcPairScreen& screen) {
    if (entry_ != entry) {
      const AcCase ac_case = study.solve_case({&id, 1}, entry, units);
      result_ = ac_case.result;
      screen.set_single(id, ac_case);
      const bool needs_guards = !has_inherited_ && violations_.empty() && !entry.empty();
      unhandled_ = aim_ == Aim::none
                       ? std::vector<AcViolation>{}
                       : list_violations(study, ac_case, settings, has_inherited_ || needs_guards);
      guards_.clear();
      std::erase_if(unhandled_, [&](const AcViolation& item) {
        const bool is_guard = needs_guards && item.target_mw <= item.present_mw;
        if (is_guard) {
          guards_.push_back({item.bus_relief, item.target_mw});
        }
        return is_guard;
      });
      entry_ = std::move(entry);
    }
  }

  /// The next solve_entry then solves any entry.
  void reset_entry() { entry_.reset(); }

  /// Returns whether the requirements have changed.
  bool revise_requirements(const AcStudy& study) {
    // The table leaves the requirements out if no bounded shed meets them.
    if (std::ranges::any_of(violations_, [&](const auto& item) { return is_unmet(study, item); })) {
      aim_ = aim_ == Aim::target && result_.has_failed() ? Aim::minimum : Aim::none;
      if (aim_ == Aim::none) {
        violations_.clear();
      }
      unhandled_.clear();
      return true;
    }
    const bool has_changed = std::exchange(has_inherited_, false) || !unhandled_.empty();
    // Earlier rows stay, as cutting planes. Otherwise two entries can alternate for ever.
    std::ranges::move(std::exchange(unhandled_, {}), std::back_inserter(violations_));
    if (std::ssize(violations_) > max_requirement_count) {
      violations_.erase(violations_.begin(), violations_.end() - max_requirement_count);
    }
    return has_changed;
  }

  std::vector<ShedRequirement> list_requirements() const {
    std::vector<ShedRequirement> requirements;
    requirements.reserve(violations_.size());
    for (const AcViolation& violation : violations_) {
      requirements.push_back({violation.bus_relief, get_required_mw(violation)});
    }
    return requirements;
  }

  /// See AcFindings::guarded_corrections.
  std::vector<ShedRequirement> extract_guards() { return std::move(guards_); }
  AcFinding get_finding() const { return {result_, !violations_.empty()}; }
  const std::vector<FeederId>& get_entry() const { return *entry_; }

 private:
  /// What the requirements ask for, in the order in which that is given up.
  enum class Aim : std::uint8_t { target, minimum, none };

  double get_required_mw(const AcViolation& violation) const {
    return aim_ == Aim::target ? violation.target_mw : violation.minimum_mw;
  }

  /// Rounding to whole feeders may leave a small part of a step undone.
  bool is_unmet(const AcStudy& study, const AcViolation& violation) const {
    const double required_mw = get_required_mw(violation);
    return compute_relief_mw(study, violation.bus_relief, *entry_) <
           required_mw - std::abs(required_mw - violation.present_mw) / 10;
  }

  std::optional<std::vector<FeederId>> entry_;
  AcResult result_;
  /// Those of entry_ that are not requirements yet.
  std::vector<AcViolation> unhandled_;
  std::vector<AcViolation> violations_;
  std::vector<ShedRequirement> guards_;
  Aim aim_ = Aim::target;
  bool has_inherited_ = false;
};

/// The checks of one contingency. A requirement holds only for the units that it was found with.
class ContingencyChecks {
 public:
  void solve_entry(const AcStudy& study, const ArmingTable& table, ContingencyId id,
                   const Settings& settings, AcPairScreen& screen) {
    if (UnitSet units = get_test_units(table.common, id); units != units_) {
      get_check().reset_entry();
      units_ = std::move(units);
    }
    get_check().solve_entry(study, id, get_test_entry(table, id), units_, settings, screen);
  }

  /// Of the last entry.
  const UnitSet& get_units() const { return units_; }
  SingleCheck& get_check() { return checks_[units_]; }

  /// Without the previous requirements, the first round would remove the feeders that meet them.
  void inherit_requirements(ContingencyId id, const AcCorrections& previous,
                            AcCorrections& corrections) {
    const std::optional<UnitSet> units = previous.find_checked_units(id);
    if (const auto rows = previous.get_requirements(id, units.value_or(UnitSet{}));
        units && !rows.empty()) {
      corrections.set_requirements(id, *units, {rows.begin(), rows.end()});
      checks_[*units].inherit_requirements();
    }
  }

 private:
  UnitSet units_;
  std::map<UnitSet, SingleCheck> checks_;
};

/// Whether the single's shortfall may be due to the allowances for reactive flow alone: each branch
/// that it leaves above its limit would be within its rating.
bool is_short_by_allowance(const GridModel& model, const ContingencyDetails& single,
                           std::span<const double> limits_mw, double margin) {
  return !single.overloads.empty() &&
         std::ranges::all_of(single.overloads, [&](const BranchOverload& overload) {
           const double rating_mw = model.branches[overload.branch].emergency_rating_mw;
           return limits_mw[overload.branch] < rating_mw &&
                  overload.flow_mw < (1 - margin) * rating_mw;
         });
}

/// An allowance is an estimate from the intact grid, so it gives way to a single's own AC solution.
void reduce_allowances(const GridModel& model, const ContingencyDetails& single, double margin,
                       std::vector<double>& limits_mw) {
  for (const BranchOverload& overload : single.overloads) {
    const double rating_mw = model.branches[overload.branch].emergency_rating_mw;
    double& limit_mw = limits_mw[overload.branch];
    limit_mw =
        std::min(rating_mw, std::max<double>(limit_mw, overload.flow_mw) + 2 * margin * rating_mw);
  }
}

/// A table takes the entries that a check has solved, but the next check can start before that
/// table exists. From the older plan it would arrive at other entries, and the two would alternate.
TablePlan adopt_checked_entries(TablePlan plan, const AcCorrections& previous) {
  for (ContingencyId id = 0; id < std::min(plan.singles.size(), previous.checked_entries.size());
       ++id) {
    plan.singles[id].units = previous.checked_units[id];
    plan.singles[id].feeders = previous.checked_entries[id];
  }
  return plan;
}

std::vector<ArmingAlarm> list_intact_alarms(const AcStudy& study) {
  const GridModel& model = study.get_model();
  if (!study.get_intact()) {
    return {{ArmingAlarmKind::ac_base_case, 1,
             "the present state has no AC solution, so only the DC model vouches for the table"}};
  }
  std::vector<ArmingAlarm> alarms;
  for (BusIndex bus = 0; bus < model.buses.size(); ++bus) {
    const double voltage_pu = study.get_intact()->get_voltage_pu(bus);
    if (voltage_pu > 0 && voltage_pu < model.ac->min_voltage_pu) {
      add_alarm_item(alarms, ArmingAlarmKind::ac_base_case,
                     [&] { return describe_voltage(model, bus, voltage_pu); });
    }
  }
  return alarms;
}

}  // namespace

AcFindings run_ac_check(const GridModel& model, const GridSnapshot& snapshot,
                        const Settings& settings, ComputeOptions options) {
  const AcStudy study(model, make_operating_point(model, snapshot));
  AcFindings findings{.point = study.get_point(), .alarms = list_intact_alarms(study)};
  if (!study.get_intact()) {
    return findings;
  }
  AcCorrections& corrections = findings.corrections;
  corrections.branch_limits_mw = study.compute_branch_limits_mw();
  corrections.requirements.resize(model.contingencies.size());
  std::vector<ContingencyChecks> checks(model.contingencies.size());
  TablePlan plan;
  if (const AcCorrections* const previous = options.ac_corrections) {
    for (ContingencyId id = 0; id < checks.size(); ++id) {
      checks[id].inherit_requirements(id, *previous, corrections);
    }
    if (options.kept_plan != nullptr) {
      plan = adopt_checked_entries(*options.kept_plan, *previous);
      options.kept_plan = &plan;
    }
  }
  options.ac_corrections = &corrections;
  options.includes_combinations = false;

  const double margin = settings.branch_margin_percent / 100;
  const UnitCandidates* const candidates = options.unit_candidates;
  const std::size_t candidate_count = candidates != nullptr ? candidates->size() : 0;
  const int round_count = candidate_count > 0 ? max_unit_round_count : max_round_count;
  AcPairScreen screen(study);
  ComputedTable computed;
  bool has_changed = true;
  for (int round = 1; std::exchange(has_changed, false); ++round) {
    computed = compute_table(model, snapshot, settings, options);
    run_parallel_for(checks.size(), options.thread_count, [&](ContingencyId id) {
      checks[id].solve_entry(study, computed.table, id, settings, screen);
    });
    for (ContingencyId id = 0; id < checks.size() && round < round_count; ++id) {
      SingleCheck& check = checks[id].get_check();
      const UnitSet& units = checks[id].get_units();
      const ContingencyDetails& single = computed.details.contingencies[id];
      const bool is_doubtful =
          is_short_by_allowance(model, single, corrections.branch_limits_mw, margin);
      if (is_doubtful && check.get_finding().result.verdict == AcVerdict::secure) {
        reduce_allowances(model, single, margin, corrections.branch_limits_mw);
        has_changed = true;
      } else if ((is_doubtful || single.is_secure()) && check.revise_requirements(study)) {
        corrections.set_requirements(id, units, check.list_requirements());
        has_changed = true;
      } else if (check.get_finding().result.has_failed() && id < candidate_count &&
                 !(*candidates)[id].empty()) {
        has_changed |= !std::exchange(corrections.unit_sets[{id, units}].has_failed, true);
      }
    }
  }
  std::vector<ContingencyId> secure_singles;
  for (ContingencyId id = 0; id < checks.size(); ++id) {
    const AcFinding& finding = findings.singles.emplace_back(checks[id].get_check().get_finding());
    corrections.checked_entries.push_back(checks[id].get_check().get_entry());
    if (checks[id].get_check().has_inherited_requirements()) {
      corrections.set_requirements(id, checks[id].get_units(), {});
    }
    corrections.checked_units.push_back(checks[id].get_units());
    if (finding.result.verdict == AcVerdict::secure &&
        computed.details.contingencies[id].is_secure()) {
      secure_singles.push_back(id);
    }
    if (finding.result.verdict == AcVerdict::overload &&
        computed.details.contingencies[id].is_secure()) {
      findings.advice[id] =
          plan_ac_advice(study, computed, id,
                         list_branch_limits_mw(model, computed.details.base_overloads,
                                               corrections.branch_limits_mw));
    }
  }
  AcCorrections& guarded = findings.guarded_corrections.emplace(corrections);
  for (const ContingencyId id : secure_singles) {
    if (!findings.singles[id].is_corrected) {
      guarded.set_requirements(id, checks[id].get_units(), checks[id].get_check().extract_guards());
    }
  }
  findings.suspect_pairs = screen.list_suspects(secure_singles, options.thread_count);
  return findings;
}

AcCorrections compute_unit_search_limits(const GridModel& model, const GridSnapshot& snapshot) {
  AcCorrections corrections;
  if (model.ac && !model.trippable_units.empty()) {
    corrections.branch_limits_mw =
        AcStudy(model, make_operating_point(model, snapshot)).compute_branch_limits_mw();
  }
  return corrections;
}

UnitCandidates search_checked_candidates(const GridModel& model, const GridSnapshot& snapshot,
                                         const Settings& settings, ComputeOptions options) {
  const AcCorrections corrections = compute_unit_search_limits(model, snapshot);
  options.ac_corrections = &corrections;
  return search_unit_candidates(model, snapshot, settings, options);
}

ComputedTable compute_checked_table(const GridModel& model, const GridSnapshot& snapshot,
                                    const Settings& settings, const ComputeOptions& options) {
  const AcFindings findings =
      model.ac ? run_ac_check(model, snapshot, settings, options) : AcFindings{};
  ComputedTable computed = compute_corrected_table(model, snapshot, settings, options, findings);
  const auto pairs = select_verified_pairs(computed.details, findings.suspect_pairs);
  alarm_failed_pairs(model, find_failed_pairs(model, computed, pairs, options.thread_count),
                     computed.details);
  return computed;
}

}  // namespace ras
