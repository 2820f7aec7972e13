#pragma once

// Whether the loss of each contingency's element would be detected, from the detectors' heartbeats.

#include "arming/estimation/telemetry_store.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

enum class DetectionState : std::uint8_t {
  normal,    ///< Every detector and every relay input works.
  degraded,  ///< Something has failed, but a loss at any watched end would be detected.
  partial,   ///< One end of the line is not watched now.
  lost,      ///< No loss would be detected, or no detector is heard.
};
inline constexpr std::array<std::string_view, 4> detection_state_names = {"normal", "degraded",
                                                                          "partial", "lost"};

struct DetectionHealth {
  DetectionState state = DetectionState::normal;
  /// One sentence for each failed relay input, such as "detector:4 relay 1: silent".
  std::vector<std::string> input_faults;
  /// Some detector would report negative power while the substation measures positive power.
  bool has_false_negative_power = false;
};

DetectionHealth assess_detection(const GridModel& model, const FieldHealth& health,
                                 ContingencyId contingency);

/// The relays of the contingency that work for the better detector of the site.
std::size_t count_ready_relays(const FieldHealth& health, std::uint32_t site,
                               ContingencyId contingency);

/// The longest analogue scan of those relays, if a detector of the site has measured it.
std::optional<Duration> find_scan_interval(const FieldHealth& health, std::uint32_t site,
                                           ContingencyId contingency);

/// For PowerReadings: the median of the three latest scans among meters across the grid. One meter
/// scans too rarely to show a trend before a supply that has returned can trip again.
std::optional<FrequencyReading> find_frequency_reading(const GridModel& model,
                                                       const TelemetryStore& telemetry,
                                                       NodeId detector, TimePoint now);

/// Stores the statuses in the detector's latest heartbeat, and compares each with the power that
/// the element's substation measures. Ignores an element that the detector does not watch.
void update_element_health(const GridModel& model, const TelemetryStore& telemetry,
                           NodeHealth& detector);

/// Compares the statuses in the detector's latest heartbeat with its partner's. Returns the
/// substation's meter for each element whose value needs a third source: see PowerComparison.
std::vector<PowerReading> compare_with_partner(const GridModel& model,
                                               const TelemetryStore& telemetry,
                                               const NodeHealth& partner, NodeHealth& detector);

/// detection_lost or detection_degraded, for each contingency that has an input fault.
void add_detection_alarms(const GridModel& model, const FieldHealth& health,
                          std::vector<Alarm>& alarms);

}  // namespace ras
