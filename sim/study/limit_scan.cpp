#include "sim/study/limit_scan.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "arming/network/ac_study.hpp"

namespace ras::study {
namespace {

/// A low import can be insecure too, so a search whose first import fails tries this many others.
constexpr int scan_step_count = 16;

}  // namespace

LimitScan::LimitScan(const GridModel& grid, const ImportDispatch& dispatch,
                     const Settings& settings)
    : grid_(grid),
      dispatch_(dispatch),
      power_flow_(grid, make_operating_point(grid, dispatch.get_snapshot()).topology),
      can_shed_(settings.protected_feeders.size() < grid.feeders.size()),
      probe_(grid, settings) {}

SafeImport LimitScan::find_limit(std::optional<double> unshed_limit_mw) {
  const double max_mw = dispatch_.get_max_mw();
  if (max_mw < dispatch_.get_min_mw()) {
    return {.constraint = {.kind = ImportConstraintKind::generation,
                           .description = "the units that can make way cannot end the export"}};
  }
  result_.limit_mw = unshed_limit_mw;
  double insecure_mw = max_mw;
  if (!unshed_limit_mw &&
      !run_probe(std::clamp(dispatch_.get_present_mw(), dispatch_.get_min_mw(), max_mw))) {
    insecure_mw = scan_range();
  } else if (result_.limit_mw < max_mw) {
    is_secure(max_mw);
  }
  if (!result_.limit_mw) {
    return {.constraint = mildest_violation_};
  }
  while (insecure_mw - *result_.limit_mw > get_search_tolerance_mw(dispatch_)) {
    const double import_mw = std::midpoint(*result_.limit_mw, insecure_mw);
    insecure_mw = is_secure(import_mw) ? insecure_mw : import_mw;
  }
  if (*result_.limit_mw >= max_mw) {
    result_.constraint = describe_range_end(dispatch_);
  } else if (violated_at_mw_ != insecure_mw) {
    run_probe(insecure_mw);
  }
  return result_;
}

double LimitScan::scan_range() {
  double insecure_mw = dispatch_.get_max_mw();
  for (int step = scan_step_count; step >= 0; --step) {
    const double import_mw = std::lerp(dispatch_.get_min_mw(), dispatch_.get_max_mw(),
                                       static_cast<double>(step) / scan_step_count);
    if (is_secure(import_mw)) {
      break;
    }
    insecure_mw = import_mw;
  }
  return insecure_mw;
}

// With no shed, what has failed at one import usually fails at the next one too.
bool LimitScan::is_ruled_out(double import_mw) const {
  const OperatingPoint point = make_operating_point(grid_, dispatch_.make_snapshot(import_mw));
  const FlowSolution intact = power_flow_.solve(point.feeder_mw, point.generator_mw);
  const auto is_overloaded = [&](const FlowSolution& solution) {
    return compute_max_loading_percent(grid_, solution.branch_flow_mw) > 100;
  };
  if (is_overloaded(intact) || std::ranges::any_of(failed_outages_, [&](const auto& outage) {
        return is_overloaded(
            outage.second.solve_disturbed(point.feeder_mw, intact.generator_output_mw));
      })) {
    return true;
  }
  if (!grid_.ac || failed_outages_.empty()) {
    return false;
  }
  const AcStudy study(grid_, point);
  return study.get_intact() && std::ranges::any_of(failed_outages_, [&](const auto& outage) {
           return study.solve_case({&outage.first, 1}, {}, {}).result.has_failed();
         });
}

bool LimitScan::run_probe(double import_mw) {
  const GridSnapshot snapshot = dispatch_.make_snapshot(import_mw);
  auto violation = probe_.find_violation(dispatch_, snapshot);
  // The probe falls back on DC for a state that has no AC solution at any import.
  if (!violation && grid_.ac &&
      !AcStudy(grid_, make_operating_point(grid_, snapshot)).get_intact()) {
    violation = {.kind = ImportConstraintKind::base_case,
                 .description = "there would be no AC solution with no contingency"};
  }
  const std::vector<ContingencyDetails>& singles = probe_.get_details().contingencies;
  if (!violation) {
    const auto largest = std::ranges::max_element(singles, {}, &ContingencyDetails::armed_mw);
    const bool sheds_load = largest != singles.end() && largest->armed_mw > 0;
    result_.limit_mw = import_mw;
    result_.max_shed_mw = sheds_load ? largest->armed_mw : 0;
    result_.max_shed_contingency =
        sheds_load ? std::optional<ContingencyId>(largest - singles.begin()) : std::nullopt;
    return true;
  }
  const std::ptrdiff_t severity =
      violation->kind == ImportConstraintKind::base_case
          ? std::ssize(singles) + 1
          : std::ranges::count(singles, false, &ContingencyDetails::is_secure);
  if (severity < mildest_severity_) {
    mildest_severity_ = severity;
    mildest_violation_ = *violation;
  }
  if (const auto id = violation->contingency; id && !can_shed_ && !failed_outages_.contains(*id)) {
    Topology topology = power_flow_.get_topology();
    topology.set_in_service(grid_.contingencies[*id], false);
    failed_outages_.emplace(*id, power_flow_.with_topology(std::move(topology)));
  }
  result_.constraint = *violation;
  violated_at_mw_ = import_mw;
  return false;
}

}  // namespace ras::study
