#pragma once

#include "base/fields.hpp"

namespace ras::sim {

/// A scenario's [network] table. Every value is one-way and applies to each plane independently.
struct NetworkSettings {
  double min_delay_ms = 5;
  double max_delay_ms = 80;
  /// Each packet adds up to this much to its path's delay, but never exceeds max_delay_ms.
  double jitter_ms = 1;
  double loss_percent = 1;
  /// Mean length of a loss burst on one path; 0 makes losses independent.
  double loss_burst_ms = 0;
  double duplicate_percent = 0;
  /// If false, datagrams for a group are dropped.
  bool multicast = true;
  double substation_link_mbit_s = 10;
  double controller_link_mbit_s = 1000;
  /// The share of the pairs of nodes whose delay is the least or the greatest, on both planes.
  double extreme_delay_percent = 0;
  /// 0 stands for substation_link_mbit_s.
  double detector_link_mbit_s = 0;

  double get_detector_link_mbit_s() const {
    return detector_link_mbit_s > 0 ? detector_link_mbit_s : substation_link_mbit_s;
  }

  bool operator==(const NetworkSettings&) const = default;
  RAS_FIELDS(min_delay_ms, max_delay_ms, jitter_ms, loss_percent, loss_burst_ms, duplicate_percent,
             multicast, substation_link_mbit_s, controller_link_mbit_s, extreme_delay_percent,
             detector_link_mbit_s)
};

}  // namespace ras::sim
