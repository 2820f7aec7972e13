#pragma once

#include "controller/state/details_cache.hpp"
#include "controller/tables/table_parameters.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Compares the telemetry with the table in force, which is the one that an event would use now.
class TableMonitor {
 public:
  using Context = ContextOf<uses::State, uses::Estimator>;

  TableMonitor(const Context& context, const EventRegistry& registry, DetailsCache& details_cache)
      : context_(context), registry_(registry), details_cache_(details_cache) {}

  /// Returns whether a deviation has begun or ended.
  bool advance(TimePoint now);
  /// Present while the table in force does not describe the grid.
  const std::optional<std::string>& get_deviation() const { return deviation_; }
  /// The time of the latest comparison, if it has found a deviation; otherwise the epoch.
  TimePoint get_deviation_time() const { return deviation_ ? compared_at_ : TimePoint{}; }
  /// Whether the deviation has outlasted the tables that follow ordinary switching.
  bool is_deviation_persistent(TimePoint now) const {
    return now - matched_at_ > timing::table_life;
  }

 private:
  /// With the table that is in force at the time.
  std::optional<std::string> compare_with_grid(const GridSnapshot& grid, TimePoint time) const;

  Context context_;
  const EventRegistry& registry_;
  DetailsCache& details_cache_;
  RateLimit comparisons_{TableParameters::comparison_interval};
  /// The latest comparison that began with no deviation.
  TimePoint matched_at_{};
  TimePoint compared_at_{};
  bool was_different_ = false;
  std::optional<std::string> deviation_;
};

}  // namespace ras
