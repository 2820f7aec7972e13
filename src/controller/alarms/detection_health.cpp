#include "controller/alarms/detection_health.hpp"

#include <cmath>

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/alarm_parameters.hpp"
#include "grid/detector_sites.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// Below this many standard pickups the two are not compared.
constexpr double min_compared_pickups = 5;
constexpr double max_relative_mismatch = 0.5;

const ElementHealth* find_element(const NodeHealth& detector, ContingencyId contingency) {
  const auto element = detector.elements.find(contingency);
  return !detector.is_silent && element != detector.elements.end() ? &element->second : nullptr;
}

bool is_refuted(const ElementHealth* element) {
  return element != nullptr && element->status.power_standing == PowerStanding::refuted;
}

bool can_detect(const ElementHealth& element) {
  return element.status.can_detect() && (element.status.has_power || !element.contradicting_mw);
}

/// What the element's substation measures, if that is valid and recent.
std::optional<float> find_metered_mw(const Contingency& contingency,
                                     const TelemetryStore& telemetry, TimePoint now) {
  const PointRecord& meter = *telemetry.find_point(
      {contingency.kind == ContingencyKind::line ? PointKind::branch_from : PointKind::generator,
       contingency.element});
  return meter.fault || now - meter.value_at > AlarmParameters::mismatch_persistence / 2
             ? std::nullopt
             : std::optional(meter.value);
}

/// Returns value_mw once it has been present at each call for mismatch_persistence.
std::optional<float> filter_mismatch(std::optional<float> value_mw, TimePoint now,
                                     TimePoint& since) {
  since = value_mw ? std::min(since, now) : no_deadline;
  return since <= now - AlarmParameters::mismatch_persistence ? value_mw : std::nullopt;
}

/// The metered power of the element, if it contradicts the relays.
std::optional<float> find_contradicting_mw(const GridModel& model, const TelemetryStore& telemetry,
                                           const ElementStatus& status, TimePoint now) {
  const Contingency& contingency = model.contingencies[status.contingency];
  const auto metered_mw = find_metered_mw(contingency, telemetry, now);
  if (!metered_mw || !status.can_detect() ||
      std::abs(*metered_mw) < min_compared_pickups * get_standard_pickup_mw(model, contingency)) {
    return std::nullopt;
  }
  const float error_mw = status.power_mw.value_or(*metered_mw) - *metered_mw;
  return !status.has_power || std::abs(error_mw) > max_relative_mismatch * std::abs(*metered_mw)
             ? metered_mw
             : std::nullopt;
}

void add_input_faults(const GridModel& model, NodeId detector, const ElementHealth& element,
                      bool is_partner_refuted, std::vector<std::string>& faults) {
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
  // The other detector is not listed if it has the support.
  if (element.partner_mw && status.power_mw && !is_partner_refuted) {
    faults.push_back(fmt::format("{} reads {:.0f} MW, but its partner reads {:.0f} MW{}",
                                 get_element_name(model, to_element(detector)), *status.power_mw,
                                 *element.partner_mw,
                                 is_refuted(&element) ? ", which it would report instead" : ""));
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
        const NodeHealth& partner = health.detectors[detector.node.index ^ 1];
        add_input_faults(model, detector.node, *element,
                         !is_refuted(element) && is_refuted(find_element(partner, contingency)),
                         result.input_faults);
        // A refuted value is not reported.
        const bool is_negative = element->contradicting_mw.value_or(0) > 0 &&
                                 element->status.has_power &&
                                 element->status.power_mw.value_or(0) < 0 && !is_refuted(element);
        result.has_false_negative_power |= is_negative;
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

std::optional<Duration> find_scan_interval(const FieldHealth& health, std::uint32_t site,
                                           ContingencyId contingency) {
  for (const NodeHealth& detector : std::span(health.detectors).subspan(2UL * site, 2)) {
    if (const ElementHealth* const element = find_element(detector, contingency);
        element != nullptr && element->status.scan_interval != 0) {
      return element->status.scan_interval * ElementStatus::scan_interval_unit;
    }
  }
  return std::nullopt;
}

std::optional<FrequencyReading> find_frequency_reading(const GridModel& model,
                                                       const TelemetryStore& telemetry,
                                                       NodeId detector, TimePoint now) {
  constexpr std::size_t max_meter_count = 24;
  constexpr std::size_t median_count = 3;
  const std::size_t count = model.substations.size();
  const std::size_t stride = std::max<std::size_t>(1, count / max_meter_count);
  std::vector<FrequencyReading> scans;
  for (std::size_t start = 0; start < stride && scans.size() < median_count; ++start) {
    for (std::size_t offset = start; offset < count; offset += stride) {
      const auto id =
          static_cast<SubstationId>((model.detector_sites[detector.index / 2] + offset) % count);
      const PointRecord* const meter = telemetry.find_point({PointKind::frequency, id});
      // The median removes one meter's spike, so a jump need not wait for its confirmation.
      if (meter == nullptr || (meter->fault && !meter->suspect_value)) {
        continue;
      }
      const double frequency_hz = meter->suspect_value.value_or(meter->value);
      const TimePoint measured_at = meter->suspect_value ? meter->measured_at : meter->value_at;
      if (now - measured_at <= AlarmParameters::max_frequency_age) {
        scans.push_back(
            {static_cast<float>(frequency_hz / model.frequency.nominal_hz - 1), measured_at});
      }
    }
  }
  if (scans.empty()) {
    return std::nullopt;
  }
  std::ranges::stable_sort(scans, std::greater{}, &FrequencyReading::measured_at);
  scans.resize(std::min(scans.size(), median_count));
  const TimePoint measured_at = scans.back().measured_at;
  std::ranges::stable_sort(scans, {}, &FrequencyReading::deviation_pu);
  return FrequencyReading{scans[scans.size() / 2].deviation_pu, measured_at};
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
    element.contradicting_mw = filter_mismatch(find_contradicting_mw(model, telemetry, status, now),
                                               now, element.contradicted_since);
  }
}

std::vector<PowerReading> compare_with_partner(const GridModel& model,
                                               const TelemetryStore& telemetry,
                                               const NodeHealth& partner, NodeHealth& detector) {
  const TimePoint now = std::ranges::max(detector.heard_at);
  std::vector<PowerReading> readings;
  for (const ElementStatus& status : detector.heartbeat.elements) {
    if (!is_watched_by(model, status.contingency, detector.node)) {
      continue;
    }
    const Contingency& contingency = model.contingencies[status.contingency];
    const double pickup_mw = get_standard_pickup_mw(model, contingency);
    const ElementHealth* const other = find_element(partner, status.contingency);
    const auto other_mw = other != nullptr ? other->status.power_mw : std::nullopt;
    const bool differs =
        status.power_mw && other_mw && !are_powers_agreeing(*status.power_mw, *other_mw, pickup_mw);
    ElementHealth& element = detector.elements[status.contingency];
    element.partner_mw =
        filter_mismatch(differs ? other_mw : std::nullopt, now, element.differs_since);

    const auto metered_mw = find_metered_mw(contingency, telemetry, now);
    if (!metered_mw || !status.power_mw || !status.power_standing) {
      continue;
    }
    // The meter is also the second source of a loss that exceeds the table's power.
    const bool lacks_support =
        (std::abs(*metered_mw) >= min_compared_pickups * pickup_mw &&
         (status.power_standing != PowerStanding::verified ||
          (!other_mw && contingency.kind != ContingencyKind::line))) ||
        !are_powers_agreeing(*status.power_mw, *metered_mw, pickup_mw, max_meter_deviation);
    if ((differs || lacks_support) && readings.size() < PowerReadings::max_reading_count) {
      readings.push_back({status.contingency, *metered_mw, *metered_mw});
    }
  }
  return readings;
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
