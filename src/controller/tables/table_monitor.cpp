#include "controller/tables/table_monitor.hpp"

#include <fmt/core.h>

#include "arming/estimation/table_deviation.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/tables/table_parameters.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// With fewer trusted feeders than this share, some zones have none to be estimated from.
constexpr double min_trusted_share = 0.1;

}  // namespace

bool TableMonitor::advance(TimePoint now) {
  // While a shed settles, the telemetry is a mix of the states before and after it.
  if (!comparisons_.try_acquire(now) || registry_.has_event_within(timing::settling_time, now)) {
    return false;
  }
  compared_at_ = now;
  const GridSnapshot grid = context_.estimator.take_snapshot(now);
  const History& history = context_.get_history();
  std::optional<std::string> deviation = compare_with_grid(grid, now);
  const Duration lookahead = timing::arrival_bound + TableParameters::lookahead_margin;
  if (!deviation && history.find_active_table(now + lookahead) != history.find_active_table(now)) {
    deviation = compare_with_grid(grid, now + lookahead);
  }
  // A difference counts once it is seen twice: an event's telemetry can overtake its notice.
  if (!std::exchange(was_different_, deviation.has_value()) && !deviation_) {
    deviation.reset();
  }
  if (!deviation_) {
    matched_at_ = now;
  }
  return std::exchange(deviation_, deviation).has_value() != deviation.has_value();
}

std::optional<std::string> TableMonitor::compare_with_grid(const GridSnapshot& grid,
                                                           TimePoint time) const {
  const EventLog& log = registry_.get_log();
  const TableId table_id = log.choose_table({.detected_at = time});
  const TablePointer table = context_.get_history().find_table(table_id);
  if (!table || table_id.version == default_version) {
    return std::nullopt;
  }
  std::vector<ContingencyId> contingencies;
  list_contingencies(log.find_events_since(table_id.snapshot_time), contingencies);
  const auto trusted_count = std::ranges::count(grid.feeders, true, &PointState::is_trusted);
  if (static_cast<double>(trusted_count) <
      min_trusted_share * static_cast<double>(grid.feeders.size())) {
    return fmt::format("only {} of {} feeders are measured, so a change of load would not be seen",
                       trusted_count, grid.feeders.size());
  }
  const auto deviation =
      describe_deviation(context_.get_model(), *details_cache_.get_details(*table),
                         grid.time - table->image.id.snapshot_time, grid, contingencies);
  return deviation ? std::optional(fmt::format("{}, compared with version {}", *deviation,
                                               table->image.id.version))
                   : std::nullopt;
}

}  // namespace ras
