#pragma once

#include "controller/details_cache.hpp"
#include "controller/event_registry.hpp"

namespace ras {

/// Compares the telemetry with the table in force, which is the one that an event would use now.
class TableMonitor {
 public:
  TableMonitor(const ControllerContext& context, const EventRegistry& registry,
               DetailsCache& details_cache)
      : context_(context), registry_(registry), details_cache_(details_cache) {}

  /// Returns whether a deviation has begun or ended.
  bool advance(TimePoint now);
  /// Present while the table in force does not describe the grid.
  const std::optional<std::string>& get_deviation() const { return deviation_; }

 private:
  /// With the table that is in force at the time.
  std::optional<std::string> compare_with_grid(const GridSnapshot& grid, TimePoint time) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  DetailsCache& details_cache_;
  RateLimit comparisons_{90ms};
  bool was_different_ = false;
  std::optional<std::string> deviation_;
};

}  // namespace ras
