#include "controller/table_monitor.hpp"

#include <fmt/core.h>

#include "arming/table_deviation.hpp"
#include "protocol/timing.hpp"
#include "table/episode_entry.hpp"

namespace ras {
namespace {

/// The next table is compared from this long before its activation, so that the alarm is on by
/// then. If feeders close at the activation, the alarm is due sooner: an event that is still on its
/// way to the substations meets closed feeders with the earlier table.
constexpr Duration lookahead = timing::arrival_bound + 300ms;
/// With fewer trusted feeders than this share, some zones have none to be estimated from.
constexpr double min_trusted_share = 0.1;

}  // namespace

bool TableMonitor::advance(TimePoint now) {
  // While a shed settles, the telemetry is a mix of the states before and after it.
  if (!comparisons_.try_acquire(now) || registry_.has_event_within(timing::settling_time, now)) {
    return false;
  }
  const GridSnapshot grid = context_.telemetry.take_snapshot(now);
  const History& history = context_.get_history();
  std::optional<std::string> deviation = compare_with_grid(grid, now);
  if (!deviation && history.find_active_table(now + lookahead) != history.find_active_table(now)) {
    deviation = compare_with_grid(grid, now + lookahead);
  }
  // A difference counts once it is seen twice: an event's telemetry can overtake its notice.
  if (!std::exchange(was_different_, deviation.has_value()) && !deviation_) {
    deviation.reset();
  }
  return std::exchange(deviation_, deviation).has_value() != deviation.has_value();
}

std::optional<std::string> TableMonitor::compare_with_grid(const GridSnapshot& grid,
                                                           TimePoint time) const {
  const History& history = context_.get_history();
  TablePointer table = history.find_active_table(time);
  std::vector<ContingencyId> contingencies;
  const EventLog& log = registry_.get_log();
  if (registry_.is_episode_open(time) && !log.get_events().empty()) {
    const auto episode = log.find_episode(log.get_events().back().id);
    table = history.find_table(episode.front().pin);
    list_contingencies(episode, contingencies);
  }
  // The local default is in force after a table's life.
  if (!table || time > table->image.id.snapshot_time + timing::table_life) {
    return std::nullopt;
  }
  const auto trusted_count = std::ranges::count(grid.feeders, true, &PointState::is_trusted);
  if (static_cast<double>(trusted_count) <
      min_trusted_share * static_cast<double>(grid.feeders.size())) {
    return fmt::format("only {} of {} feeders are measured, so a change of load would not be seen",
                       trusted_count, grid.feeders.size());
  }
  const auto deviation =
      describe_deviation(context_.model, *details_cache_.get_details(*table),
                         grid.time - table->image.id.snapshot_time, grid, contingencies);
  return deviation ? std::optional(fmt::format("{}, compared with version {}", *deviation,
                                               table->image.id.version))
                   : std::nullopt;
}

}  // namespace ras
