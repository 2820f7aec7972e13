#pragma once

#include "controller/restoration_planner.hpp"

namespace ras {

/// Compares the telemetry with the table in force, which is the one that an event would use now.
class TableMonitor {
 public:
  TableMonitor(const ControllerContext& context, const EventRegistry& registry,
               const RestorationPlanner& restorations, DetailsCache& details_cache)
      : context_(context),
        registry_(registry),
        restorations_(restorations),
        details_cache_(details_cache) {}

  /// Returns whether a deviation has begun or ended.
  bool advance(TimePoint now);
  /// Present while the table in force does not describe the grid.
  const std::optional<std::string>& get_deviation() const { return deviation_; }

 private:
  std::optional<std::string> compare_with_grid(TimePoint now) const;
  std::optional<std::string> describe_imminent_reclose(TimePoint now) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  const RestorationPlanner& restorations_;
  DetailsCache& details_cache_;
  RateLimit comparisons_{90ms};
  bool was_different_ = false;
  std::optional<std::string> deviation_;
};

}  // namespace ras
