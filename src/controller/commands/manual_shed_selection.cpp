#include "controller/commands/manual_shed_selection.hpp"

#include <fmt/format.h>

#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/closest_fit.hpp"
#include "arming/optimization/makeup.hpp"
#include "controller/state/committed_table.hpp"

namespace ras {
namespace {

/// Empty if shed.feeders are still a selection for shed.load_mw. Loads can have changed by
/// max_shed_error since the preview.
std::string describe_outdated_selection(const GridModel& model, std::span<const double> feeder_mw,
                                        const std::vector<FeederId>& candidates,
                                        std::span<const std::size_t> ranks,
                                        const ShedManually& shed) {
  const double max_mw = (1 + max_shed_error) * shed.load_mw;
  const std::size_t needed_count = select_by_priority(feeder_mw, candidates, max_mw).size();
  double min_feeder_mw = std::numeric_limits<double>::infinity();
  for (const FeederId feeder : shed.feeders) {
    const auto position = std::ranges::find(candidates, feeder);
    if (position == candidates.end() ||
        (!shed.is_relief && ranks[static_cast<std::size_t>(position - candidates.begin())] >
                                ranks[needed_count - 1])) {
      return fmt::format("feeder {} ({}) is unavailable, or not next in priority order", feeder,
                         model.feeders[feeder].name);
    }
    min_feeder_mw = std::min(min_feeder_mw, feeder_mw[feeder]);
  }
  const double load_mw = sum_feeder_loads(feeder_mw, shed.feeders);
  if (load_mw < (1 - max_shed_error) * shed.load_mw || load_mw - min_feeder_mw > max_mw) {
    return fmt::format("load_mw is {}, but feeders now carry {:.1f} MW", shed.load_mw, load_mw);
  }
  return "";
}

}  // namespace

CommandResult select_manual_shed(const GridModel& model, const Settings& settings,
                                 const StoredTable& active, const GridSnapshot& state,
                                 const ShedManually& shed) {
  const std::vector<double> feeder_mw = make_operating_point(model, state).feeder_mw;
  const std::vector<FeederId> candidates =
      list_shed_candidates(model, decode_stored_details(active), settings, state, shed.zone);
  const std::vector<std::size_t> ranks = rank_candidates(model, settings, state, candidates);
  CommandResult result{.feeders = shed.feeders};
  if (!shed.feeders.empty()) {
    if (const std::string reason =
            describe_outdated_selection(model, feeder_mw, candidates, ranks, shed);
        !reason.empty()) {
      return {CommandStatus::refused, reason + "; nothing was shed, so preview the shed again"};
    }
  } else if (const double available_mw = sum_feeder_loads(feeder_mw, candidates);
             available_mw < shed.load_mw) {
    return {CommandStatus::refused, fmt::format("load_mw is {}, but only {:.1f} MW can be shed",
                                                shed.load_mw, available_mw)};
  } else {
    result.feeders = select_closest_fit(feeder_mw, candidates, ranks, shed.load_mw);
  }
  std::ranges::sort(result.feeders);
  result.load_mw = sum_feeder_loads(feeder_mw, result.feeders);
  if (const double max_mw = compute_safe_surplus_mw(model, state); result.load_mw > max_mw) {
    return {
        CommandStatus::refused,
        fmt::format("load_mw is {}, which takes {:.1f} MW of feeders, but only {:.1f} MW can be "
                    "shed now without over-frequency; shed in steps as the generators follow",
                    shed.load_mw, result.load_mw, max_mw)};
  }
  return result;
}

}  // namespace ras
