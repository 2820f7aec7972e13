#include "controller/alarms/detection_health.hpp"

#include <cmath>

#include "controller/alarms/alarm_conditions.hpp"
#include "grid/detector_sites.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// A difference between the relays and the substation's meter must outlast their delays.
constexpr Duration mismatch_persistence = 5s;
/// Below this many standard pickups the two are not compared.
constexpr double min_compared_pickups = 5;
constexpr double max_relative_mismatch = 0.5;

const ElementHealth* find_element(const NodeHealth& detector, ContingencyId contingency) {
  const auto element = detector.elements.find(contingency);
  return !detector.is_silent && element != detector.elements.end() ? &element->second : nullptr;
}

bool can_detect(const ElementHealth& element) {
  return element.status.can_detect() && (element.status.has_power || !element.contradicting_mw);
}

/// The metered power of the element, if it contradicts the relays.
std::optional<float> find_contradicting_mw(const GridModel& model, const TelemetryStore& telemetry,
                                           const ElementStatus& status, TimePoint now) {
  const Contingency& contingency = model.contingencies[status.contingency];
  const PointRecord& meter = *telemetry.find_point(
      {contingency.kind == ContingencyKind::line ? PointKind::branch_from : PointKind::generator,
       contingency.element});
  if (meter.fault || now - meter.value_at > mismatch_persistence / 2 || !status.can_detect() ||
      std::abs(meter.value) < min_compared_pickups * get_standard_pickup_mw(model, contingency)) {
    return std::nullopt;
  }
  const float error_mw = status.power_mw.value_or(meter.value) - meter.value;
  return !status.has_power || std::abs(error_mw) > max_relative_mismatch * std::abs(meter.value)
             ? std::optional(meter.value)
             : std::nullopt;
}

void add_input_faults(const GridModel& model, NodeId detector, const ElementHealth& element,
                      std::vector<std::string>& faults) {
  const ElementStatus& status = element.status;
  for (std::size_t relay = 0; relay < status.faults.size(); ++relay) {
    for (std::size_t fault = 0; fault < relay_fault_names.size(); ++fault) {
      if ((status.faults.at(relay) & to_mask(static_cast<RelayFault>(fault))) != 0) {
        faults.push_back(fmt::format("{} relay {}: {}",
                                     get_element_name(model, to_element(detector)), relay,
                                     relay_fault_names.at(fault)));
      }
    }
  }
  if (element.contradicting_mw) {
    faults.push_back(fmt::format("{}: the relays read {}, but the substation measures {:.0f} MW",
                                 get_element_name(model, to_element(detector)),
                                 status.has_power
                                     ? fmt::format("{:.0f} MW", status.power_mw.value_or(0))
                                     : "less than the pickup",
                                 *element.contradicting_mw));
  }
}

}  // namespace

DetectionHealth assess_detection(const GridModel& model, const FieldHealth& health,
                                 ContingencyId contingency) {
  DetectionHealth result;
  const auto sites = list_contingency_sites(model.contingencies[contingency]);
  std::size_t watching_site_count = 0;
  std::size_t watching_detector_count = 0;
  for (const std::uint32_t site : sites) {
    const std::size_t count_before = watching_detector_count;
    for (const NodeHealth& detector : std::span(health.detectors).subspan(2UL * site, 2)) {
      if (const ElementHealth* const element = find_element(detector, contingency)) {
        watching_detector_count += can_detect(*element) ? 1 : 0;
        add_input_faults(model, detector.node, *element, result.input_faults);
        result.has_false_negative_power |= element->contradicting_mw.value_or(0) > 0 &&
                                           element->status.has_power &&
                                           element->status.power_mw.value_or(0) < 0;
      }
    }
    watching_site_count += watching_detector_count > count_before ? 1 : 0;
  }
  if (watching_site_count < sites.size()) {
    result.state = watching_site_count == 0 ? DetectionState::lost : DetectionState::partial;
  } else if (watching_detector_count < 2 * sites.size() || !result.input_faults.empty()) {
    result.state = DetectionState::degraded;
  }
  return result;
}

std::size_t count_ready_relays(const FieldHealth& health, std::uint32_t site,
                               ContingencyId contingency) {
  std::size_t count = 0;
  for (const NodeHealth& detector : std::span(health.detectors).subspan(2UL * site, 2)) {
    if (const ElementHealth* const element = find_element(detector, contingency);
        element != nullptr && can_detect(*element)) {
      count = std::max<std::size_t>(count, element->status.ready_count);
    }
  }
  return count;
}

void update_element_health(const GridModel& model, const TelemetryStore& telemetry,
                           NodeHealth& detector) {
  const TimePoint now = std::ranges::max(detector.heard_at);
  for (const ElementStatus& status : detector.heartbeat.elements) {
    if (!is_watched_by(model, status.contingency, detector.node)) {
      continue;
    }
    ElementHealth& element = detector.elements[status.contingency];
    element.status = status;
    const auto metered_mw = find_contradicting_mw(model, telemetry, status, now);
    element.contradicted_since =
        metered_mw ? std::min(element.contradicted_since, now) : no_deadline;
    element.contradicting_mw =
        element.contradicted_since <= now - mismatch_persistence ? metered_mw : std::nullopt;
  }
}

void add_detection_alarms(const GridModel& model, const FieldHealth& health,
                          std::vector<Alarm>& alarms) {
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const auto [state, faults, has_false_negative_power] = assess_detection(model, health, id);
    if (!faults.empty() && !model.contingencies[id].is_retired) {
      add_alarm(alarms,
                state == DetectionState::degraded ? alarm_names::detection_degraded
                                                  : alarm_names::detection_lost,
                fmt::format("contingency:{}", id),
                fmt::format("{}{}: {}", model.contingencies[id].name,
                            state == DetectionState::partial ? ", at one end" : "",
                            list_first_items(faults)),
                {{ElementKind::contingency, id}});
    }
  }
}

}  // namespace ras
