#pragma once

#include "controller/alarm_collector.hpp"
#include "controller/controller_parameters.hpp"

namespace ras {

/// Builds the immutable views that other threads read.
class ViewBuilder {
 public:
  ViewBuilder(ControllerComponents& components, const AlarmCollector& alarms)
      : components_(components), alarms_(alarms) {}

  /// Copies only what has changed since the last view.
  std::shared_ptr<const ControllerView> take_view(Duration monotonic);
  /// Makes the next view copy the health of the field nodes.
  void refresh_field_view() { field_views_.reset(); }
  void measure_telemetry_rate(Duration monotonic);

 private:
  ControllerComponents& components_;
  const AlarmCollector& alarms_;
  /// The latest view, whose parts are reused while they are current.
  ControllerView view_;
  std::uint64_t view_revision_ = 0;
  RateLimit field_views_{ControllerParameters::field_view_interval};
  Duration rate_measured_at_ = components_.started_at;
  std::uint64_t rate_datagram_count_ = 0;
};

}  // namespace ras
