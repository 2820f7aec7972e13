// A sample's position is believed whenever its quality is good. Its value is believed unless it
// is not finite, or jumps. A jump that persists is a real step; one that follows a change of
// position is too. Lateness and freezing are judged when a snapshot is taken.

#include "arming/estimation/telemetry_store.hpp"

#include <fmt/core.h>

#include <cmath>
#include <utility>

#include "arming/estimation/cross_checks.hpp"
#include "arming/estimation/open_branches.hpp"
#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/screening_parameters.hpp"
#include "arming/estimation/snapshot_estimation.hpp"
#include "arming/types/alarm_text.hpp"
#include "base/doubtful_position.hpp"
#include "base/time_units.hpp"
#include "grid/element_names.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A substation that sends nothing for this long is silent.
Duration get_silence_time() {
  return timing::scale_to_telemetry(1500ms);
}
/// A filtered meter has come within max_pickup_error of the load by this time after a reclose.
Duration get_max_pickup_time() {
  return timing::scale_to_telemetry(8s);
}
constexpr float max_pickup_error = 0.03F;
/// A change between two samples by this share of the value is a step. A step of the load needs this
/// share of the feeders that have changed since, in one direction.
double get_min_step() {
  constexpr double max_drift_per_s = 0.005;
  return 0.005 + max_drift_per_s * to_seconds(timing::scale_to_telemetry(1s));
}
constexpr double min_step_agreement = 0.75;
/// Fewer points than this share of their kind outvote no others.
constexpr double min_live_share = 0.05;
/// In multiples of PointRecord::scale.
constexpr float max_jump = 0.3F;
constexpr float max_idle_load = 0.1F;
constexpr float max_injection_magnitude = 2.5F;
constexpr float max_magnitude = 5;
constexpr float max_open_flow_mw = 0.5F;
constexpr float min_scale_mw = 0.05F;
constexpr float frequency_scale_hz = 2;

/// By PointKind.
constexpr std::array point_element_kinds = {ElementKind::feeder,     ElementKind::generator,
                                            ElementKind::branch,     ElementKind::branch,
                                            ElementKind::substation, ElementKind::contingency};

std::size_t get_kind_index(PointKind kind) {
  return static_cast<std::size_t>(kind);
}

bool is_plausible(const GridModel& model, const PointSample& sample, float scale) {
  switch (sample.point.kind) {
    case PointKind::feeder:
    case PointKind::generator:
      return std::abs(sample.value) <= max_injection_magnitude * scale;
    case PointKind::frequency:
      return std::abs(sample.value - model.frequency.nominal_hz) <= max_magnitude * scale;
    default:
      return std::abs(sample.value) <= max_magnitude * scale;
  }
}

/// Returns whether a plausible value is believed. earlier_jump is the previous sample's value, if
/// that was a jump too.
bool confirm_value(PointRecord& record, const PointSample& sample,
                   std::optional<float> earlier_jump, bool has_moved) {
  const float tolerance = max_jump * record.scale;
  // The relays have voted on a contingency point's value, and its samples are not dated.
  if (has_moved || record.value_at == TimePoint() || sample.point.kind == PointKind::contingency ||
      std::abs(sample.value - record.value) <= tolerance) {
    return true;
  }
  if (!earlier_jump || std::abs(sample.value - *earlier_jump) > tolerance) {
    record.suspect_since = sample.measured_at;
  }
  if (sample.measured_at - record.suspect_since >= ScreeningParameters::step_confirmation_time) {
    return true;
  }
  record.suspect_value = sample.value;
  return false;
}

/// A meter can lag its breaker, and still read no load in the first samples after a reclose. A
/// filtered one then rises towards the load for some seconds.
bool check_reclose_lag(PointRecord& record, const PointSample& sample) {
  if (sample.point.kind != PointKind::feeder || !sample.is_closed || record.value != 0) {
    return false;
  }
  const Duration elapsed = sample.measured_at - record.suspect_since;
  const float magnitude = std::abs(sample.value);
  if (magnitude < max_idle_load * record.scale) {
    return elapsed < get_max_report_gap();
  }
  if (magnitude > (1 + max_pickup_error) * record.pickup_value) {
    record.pickup_value = magnitude;
    record.pickup_rose_at = sample.measured_at;
  }
  return magnitude < (1 - max_pickup_error) * std::abs(record.value_before_opening.value_or(0)) &&
         sample.measured_at - record.pickup_rose_at < get_max_report_gap() &&
         elapsed < get_max_pickup_time();
}

std::optional<ArmingAlarmKind> find_fault(const PointRecord& record, TimePoint load_stepped_at,
                                          TimePoint now) {
  if (now - record.received_at > get_max_value_age()) {
    return ArmingAlarmKind::telemetry_missing;
  }
  if (record.fault) {
    return record.fault;
  }
  if (now - record.value_at > get_max_value_age()) {
    return ArmingAlarmKind::telemetry_late;
  }
  const bool can_freeze = record.can_freeze && !record.is_from_ems && record.value != 0;
  if (can_freeze && record.value_at - record.changed_at > get_frozen_time()) {
    return ArmingAlarmKind::telemetry_frozen;
  }
  // After a step of the load, a value from before it is wrong however recent it is.
  if (can_freeze && record.changed_at < load_stepped_at &&
      record.stepped_at < load_stepped_at - get_max_report_gap()) {
    return record.value_at < load_stepped_at ? ArmingAlarmKind::telemetry_late
                                             : ArmingAlarmKind::telemetry_frozen;
  }
  return std::nullopt;
}

/// Whether ordinary switching explains the fault: flows and outputs jump, and a meter lags a
/// reclose.
bool is_switching_transient(PointKind kind, const PointRecord& record, TimePoint now) {
  return kind == PointKind::feeder
             ? record.fault == ArmingAlarmKind::telemetry_late &&
                   now - record.reclosed_at < get_max_pickup_time() + get_max_report_gap()
             : record.suspect_value && now - record.received_at < get_max_report_gap();
}

/// A periodic sample can have the same time as the switching that follows it, and arrive later.
bool precedes_last_switching(const PointRecord& record, const PointSample& sample, TimePoint now) {
  return sample.is_closed != record.is_closed && sample.measured_at == record.position_at &&
         sample.measured_at == record.suspect_since &&
         now < std::max(record.opened_at, record.reclosed_at) + timing::arrival_bound;
}

void record_switching(PointRecord& record, bool is_closed, TimePoint now) {
  if (is_closed) {
    record.reclosed_at = now;
    record.pickup_value = 0;
    return;
  }
  record.opened_at = now;
  // A meter that has not settled since the reclose leaves the load from before it.
  if (record.value != 0 || record.fault != ArmingAlarmKind::telemetry_late) {
    record.value_before_opening =
        find_fault(record, {}, now) ? std::nullopt : std::optional(record.value);
  }
}

/// After a real opening a filtered meter decays, which shows no power, whatever it still reads.
void record_open_value(PointRecord& record, const PointSample& sample) {
  constexpr float min_decay_share = 0.005F;
  const float earlier_mw = std::exchange(record.open_value, sample.value);
  if (std::abs(sample.value) < (1 - min_decay_share) * std::abs(earlier_mw)) {
    record.open_value_changed_at = {};
    record.open_value_fell_at = sample.measured_at;
  } else if (sample.value != earlier_mw) {
    record.open_value_changed_at = sample.measured_at;
  }
}

/// A contingency point's sample is dated by the element's last switching, which differs between two
/// detectors and moves with their clocks. So an earlier date does not make its value older. It
/// yields only to a current record that has another position, or a value that the sample lacks.
bool is_superseded_relay_sample(const PointRecord& record, const PointSample& sample,
                                TimePoint now) {
  return sample.point.kind == PointKind::contingency && sample.measured_at < record.measured_at &&
         std::chrono::abs(now - record.received_at) <= get_max_value_age() &&
         (sample.is_closed != record.is_closed || (sample.value == 0 && record.value != 0));
}

/// Whether a branch end was open when it was last measured, and no power at the far end refutes
/// that.
bool is_still_open(const PointState& end, const PointState& far_end,
                   const PointRecord& far_record) {
  return !end.is_trusted && !end.is_closed && far_end.is_closed &&
         !is_carrying_power(far_record, far_end.mw);
}

/// Whether the record shows a loss of supply from which the frequency may not have recovered.
bool is_unrecovered_loss(const GridModel& model, const PointRecord& record, TimePoint now) {
  return !record.is_closed &&
         to_seconds(now - record.opened_at) < model.frequency.agc_time_constant_s;
}

/// Any supply can have taken up the load of a feeder that has closed since its last sample, and a
/// governed unit has taken up a share of each supply that has opened since.
void distrust_outdated_supplies(const GridModel& model, std::span<const PointRecord> feeders,
                                std::span<const PointRecord> supplies,
                                std::span<PointState> states) {
  TimePoint reclosed_at{};
  for (const PointRecord& feeder : feeders) {
    reclosed_at = std::max(reclosed_at, feeder.reclosed_at);
  }
  TimePoint redispatched_at = reclosed_at;
  for (const PointRecord& supply : supplies) {
    redispatched_at = std::max(redispatched_at, supply.opened_at);
  }
  for (std::size_t index = 0; index < states.size(); ++index) {
    const TimePoint changed_at =
        model.generators[index].participation > 0 ? redispatched_at : reclosed_at;
    PointState& state = states[index];
    state.is_outdated =
        state.is_trusted && state.is_closed && supplies[index].value_at < changed_at;
    state.is_trusted &= !state.is_outdated;
  }
}

/// Adds the loss of a unit that `record` shows as recently opened, unless the unit's other point
/// showed it earlier. No shed is credited, and an unmeasured loss counts as capacity_mw.
void add_recent_loss(const GridModel& model, std::size_t unit, const PointRecord& record,
                     GridSnapshot& snapshot) {
  if (snapshot.time >= record.closed_at + ScreeningParameters::max_nadir_delay) {
    return;
  }
  snapshot.has_recent_loss = true;
  const double capacity_mw = model.generators[unit].capacity_mw;
  Imbalance loss{snapshot.time, -capacity_mw};
  if (!record.is_closed) {
    loss = {record.opened_at,
            record.value_before_opening ? -*record.value_before_opening : -capacity_mw};
  }
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    if (contingency.kind != ContingencyKind::line && contingency.element == unit) {
      loss.contingency = id;
    }
  }
  std::vector<Imbalance>& losses = snapshot.recent_imbalances;
  const auto known = std::ranges::find(losses, loss.contingency, &Imbalance::contingency);
  if (!loss.contingency || known == losses.end()) {
    losses.push_back(loss);
  } else if (loss.time < known->time) {
    *known = loss;
  }
}

}  // namespace

Duration get_max_value_age() {
  return timing::scale_to_telemetry(3500ms);
}

Duration get_frozen_time() {
  return timing::scale_to_telemetry(5s);
}

Duration get_max_report_gap() {
  return timing::scale_to_telemetry(1200ms);
}

Duration get_max_telemetry_gap() {
  return 600ms + (timing::telemetry_period > 1s ? timing::telemetry_period : 0s);
}

TelemetryStore::TelemetryStore(const GridModel& model)
    : model_(&model),
      heard_at_(model.substations.size()),
      updated_at_(heard_at_),
      resumed_at_(heard_at_),
      stated_health_(model.substations.size()),
      equipment_states_(model.substations.size()) {
  const auto add_point = [&](PointKind kind, double value, double scale, bool is_closed) {
    auto& records = points_[get_kind_index(kind)];
    const PointId point{kind, static_cast<std::uint32_t>(records.size())};
    records.push_back({.value = static_cast<float>(value),
                       .is_closed = is_closed,
                       .scale = std::max(static_cast<float>(std::abs(scale)), min_scale_mw),
                       .substation = *find_point_substation(model, point)});
  };
  double total_mw = 0;
  for (const Feeder& feeder : model.feeders) {
    add_point(PointKind::feeder, feeder.load_mw, feeder.load_mw, true);
    points_[get_kind_index(PointKind::feeder)].back().can_freeze = true;
    total_mw += std::abs(feeder.load_mw);
  }
  for (const Generator& generator : model.generators) {
    add_point(PointKind::generator, generator.output_mw,
              std::max(generator.capacity_mw, std::abs(generator.output_mw)),
              generator.is_in_service);
    points_[get_kind_index(PointKind::generator)].back().can_freeze = !generator.is_interconnector;
  }
  for (const Branch& branch : model.branches) {
    const double scale = branch.emergency_rating_mw > 0 ? branch.emergency_rating_mw : total_mw;
    add_point(PointKind::branch_from, 0, scale, branch.is_in_service);
    add_point(PointKind::branch_to, 0, scale, branch.is_in_service);
  }
  for (std::size_t index = 0; index < model.substations.size(); ++index) {
    add_point(PointKind::frequency, model.frequency.nominal_hz, frequency_scale_hz, true);
  }
  for (std::size_t index = 0; index < model.contingencies.size(); ++index) {
    add_point(PointKind::contingency, 0, total_mw, true);
  }
  assign_island_meters(find_islands(model, Topology(model).branches));
}

void TelemetryStore::adopt_model(const GridModel& successor) {
  const TelemetryStore initial(successor);
  const TelemetryStore previous(*model_);
  const TimePoint live_since = std::ranges::max(heard_at_) - get_max_report_gap();
  for (std::size_t kind = 0; kind < points_.size(); ++kind) {
    points_[kind].resize(initial.points_[kind].size());
    for (std::size_t index = 0; index < points_[kind].size(); ++index) {
      PointRecord& record = points_[kind][index];
      record.scale = initial.points_[kind][index].scale;
      record.can_freeze = initial.points_[kind][index].can_freeze;
      // A change of is_in_service is newer than a position that is no longer reported.
      const bool is_superseded =
          index < previous.points_[kind].size() &&
          previous.points_[kind][index].is_closed != initial.points_[kind][index].is_closed &&
          record.is_closed != initial.points_[kind][index].is_closed &&
          record.position_at < live_since;
      if (record.received_at == TimePoint{} || is_superseded) {
        record = initial.points_[kind][index];
      }
    }
  }
  model_ = &successor;
  heard_at_.resize(successor.substations.size());
  updated_at_.resize(successor.substations.size());
  resumed_at_.resize(successor.substations.size());
  stated_health_.resize(successor.substations.size());
  equipment_states_.resize(successor.substations.size());
}

const PointRecord* TelemetryStore::find_point(PointId point) const {
  const std::size_t kind = get_kind_index(point.kind);
  return kind < points_.size() && point.index < points_[kind].size() ? &points_[kind][point.index]
                                                                     : nullptr;
}

void TelemetryStore::prefetch_record(std::span<const PointSample> upcoming_samples) const {
  constexpr std::size_t distance = 16;
  const PointRecord* const record =
      upcoming_samples.size() > distance ? find_point(upcoming_samples[distance].point) : nullptr;
  if (record != nullptr) {
    // A record spans up to three cache lines.
    __builtin_prefetch(&record->value);
    __builtin_prefetch(&record->changed_at);
    __builtin_prefetch(&record->substation);
  }
}

void TelemetryStore::add_sample(const PointSample& sample, TimePoint now) {
  if (find_point(sample.point) != nullptr) {
    store_sample(sample, false, now);
  }
}

void TelemetryStore::add_ems_sample(const PointSample& sample, TimePoint now) {
  const PointRecord* const record = find_point(sample.point);
  if (record == nullptr) {
    return;
  }
  const bool is_unreported =
      record->is_from_ems || std::chrono::abs(now - record->received_at) > get_max_value_age();
  if (model_->substations[record->substation].is_ems_only ||
      (sample.point.kind != PointKind::feeder && is_unreported)) {
    store_sample(sample, true, now);
  }
}

void TelemetryStore::store_sample(const PointSample& sample, bool is_from_ems, TimePoint now) {
  PointRecord& record = points_[get_kind_index(sample.point.kind)][sample.point.index];
  record.is_doubtfully_closed = is_doubtfully_closed(sample);
  // After the time has been set back, the record must not mask the samples that follow.
  if (const Duration step = record.received_at - now; step > ScreeningParameters::max_clock_lead) {
    record.received_at = now;
    for (TimePoint* const time :
         {&record.value_at, &record.position_at, &record.closed_at, &record.opened_at,
          &record.reclosed_at, &record.measured_at, &record.changed_at, &record.stepped_at,
          &record.powered_at, &record.suspect_since, &record.open_value_changed_at,
          &record.open_value_fell_at}) {
      *time = std::max(TimePoint(), *time - step);
    }
  }
  if (is_superseded_relay_sample(record, sample, now)) {
    return;
  }
  record.received_at = now;
  record.is_from_ems = is_from_ems;
  // The EMS says nothing about whether a node is heard, and repeats a bad value without its source.
  if (sample.point.kind != PointKind::contingency &&
      (!is_from_ems || (model_->substations[record.substation].is_ems_only && sample.is_valid &&
                        std::isfinite(sample.value)))) {
    heard_at_[record.substation] = now;
    if (sample.measured_at > record.measured_at &&
        std::chrono::abs(now - std::exchange(updated_at_[record.substation], now)) >
            get_max_telemetry_gap()) {
      resumed_at_[record.substation] = now;
    }
  }
  if (sample.measured_at > now + ScreeningParameters::max_clock_lead) {
    record.fault = ArmingAlarmKind::telemetry_late;
    return;
  }
  if (sample.point.kind != PointKind::contingency &&
      (sample.measured_at < record.measured_at || precedes_last_switching(record, sample, now))) {
    return;
  }
  record.measured_at = sample.is_closed == record.is_closed
                           ? std::max(record.measured_at, sample.measured_at)
                           : sample.measured_at;
  const auto earlier_jump = std::exchange(record.suspect_value, std::nullopt);
  // A contact that reads open while the element carries power is a false signal.
  if (!sample.is_valid || (sample.point.kind == PointKind::contingency && !sample.is_closed &&
                           !(std::abs(sample.value) <= max_open_flow_mw))) {
    record.fault = ArmingAlarmKind::telemetry_invalid;
    return;
  }
  // The value is 0 while the breaker is open, so the first one after a reclose is no jump.
  const bool has_moved = sample.is_closed != record.is_closed || record.value == 0;
  if (sample.is_closed != record.is_closed) {
    // An EMS sample has the earliest date that is certain, and the switching can be later.
    switched_at_ = is_from_ems ? now : std::min(now, std::max(switched_at_, sample.measured_at));
    record.suspect_since = sample.measured_at;
    record_switching(record, sample.is_closed, now);
  }
  if (sample.is_closed || record.is_closed) {
    record.closed_at = sample.measured_at;
  }
  record.is_closed = sample.is_closed;
  record.position_at = record.measured_at;
  if (!sample.is_closed) {
    record_open_value(record, sample);
  }
  const float value = sample.is_closed ? sample.value : 0;
  if (!std::isfinite(value)) {
    record.fault = ArmingAlarmKind::telemetry_invalid;
  } else if (check_reclose_lag(record, sample)) {
    record.fault = ArmingAlarmKind::telemetry_late;
  } else if (sample.is_closed && (!is_plausible(*model_, sample, record.scale) ||
                                  !confirm_value(record, sample, earlier_jump, has_moved))) {
    record.fault = ArmingAlarmKind::telemetry_spike;
  } else {
    if (!has_moved && record.value_at != TimePoint() &&
        std::abs(value - record.value) > get_min_step() * std::abs(record.value)) {
      record.stepped_at = sample.measured_at;
      record.has_stepped_up = std::abs(value) > std::abs(record.value);
    }
    if (value != record.value || record.value_at == TimePoint()) {
      record.changed_at = sample.point.kind == PointKind::contingency ? now : sample.measured_at;
      if (sample.point.kind == PointKind::frequency && sample.is_closed) {
        get_local_meter(sample.point.index).add_sample(value, sample.measured_at);
      }
    }
    if (sample.point.kind == PointKind::branch_from || sample.point.kind == PointKind::branch_to) {
      const bool is_idle = sample.is_closed && !is_carrying_power(record, value);
      record.is_inferred_open &= is_idle;
      if (is_idle && (record.value_at < sample.measured_at - get_max_value_age() ||
                      is_carrying_power(record, record.value / 2))) {
        branch_idled_at_ = now;
      }
    }
    record.value = value;
    record.value_at = sample.measured_at;
    if (std::abs(value) > record.scale / 10) {
      record.powered_at = sample.measured_at;
    }
    record.fault.reset();
  }
}

void TelemetryStore::infer_open_branches(TimePoint now) {
  if (now - std::max(branch_idled_at_, switched_at_) > get_frozen_time() ||
      std::chrono::abs(now - branches_checked_at_) < ScreeningParameters::branch_check_interval) {
    return;
  }
  branches_checked_at_ = now;
  const GridSnapshot snapshot = take_snapshot(now);
  assign_island_meters(find_snapshot_islands(*model_, snapshot));
  for (const std::uint32_t branch : find_open_branches(*model_, *this, snapshot)) {
    points_[get_kind_index(PointKind::branch_from)][branch].is_inferred_open = true;
    points_[get_kind_index(PointKind::branch_to)][branch].is_inferred_open = true;
    branch_idled_at_ = now;
  }
}

void TelemetryStore::assign_island_meters(const Islands& islands) {
  const std::vector<std::uint32_t> substation_islands = list_substation_islands(*model_, islands);
  island_buses_.clear();
  for (SubstationId substation = 0; substation < substation_islands.size(); ++substation) {
    if (substation_islands[substation] != 0) {
      island_buses_[substation] = islands.first_buses[substation_islands[substation]];
    }
  }
  std::erase_if(island_meters_, [&](const auto& meter) {
    return std::ranges::count(std::span(islands.first_buses).subspan(1), meter.first) == 0;
  });
}

FrequencyMeter& TelemetryStore::get_local_meter(SubstationId substation) {
  const auto bus = island_buses_.find(substation);
  return bus == island_buses_.end() ? frequency_meter_ : island_meters_[bus->second];
}

void TelemetryStore::advance_switching_times(Duration step) {
  for (std::vector<PointRecord>& records : points_) {
    for (PointRecord& record : records) {
      for (TimePoint* const time : {&record.opened_at, &record.reclosed_at}) {
        *time += *time == TimePoint() ? 0us : step;
      }
    }
  }
}

void TelemetryStore::set_health(SubstationId substation, SubstationHealth health) {
  stated_health_.at(substation) = health;
}

GridSnapshot TelemetryStore::take_snapshot(TimePoint now) const {
  GridSnapshot snapshot{.time = now};
  for (SubstationId id = 0; id < heard_at_.size(); ++id) {
    const bool is_silent = now - heard_at_[id] > get_silence_time();
    snapshot.substations.push_back(is_silent ? SubstationHealth::silent
                                             : SubstationHealth::healthy);
    if (is_silent && !model_->substations[id].is_retired) {
      add_alarm_item(snapshot.alarms, ArmingAlarmKind::substation_silent,
                     [&] { return model_->substations[id].name; }, {{ElementKind::substation, id}});
    }
  }
  const TimePoint load_stepped_at = find_load_step(now);
  snapshot.feeders = screen_points(PointKind::feeder, load_stepped_at, snapshot);
  snapshot.generators = screen_points(PointKind::generator, load_stepped_at, snapshot);
  distrust_outdated_supplies(*model_, points_[get_kind_index(PointKind::feeder)],
                             points_[get_kind_index(PointKind::generator)], snapshot.generators);
  auto from_ends = screen_points(PointKind::branch_from, load_stepped_at, snapshot);
  auto to_ends = screen_points(PointKind::branch_to, load_stepped_at, snapshot);
  auto frequencies = screen_points(PointKind::frequency, load_stepped_at, snapshot);
  prefer_live_frequencies(now, frequencies);
  // With no measurement the frequency counts as nominal, which must not give the headroom back.
  const bool is_frequency_unknown = std::ranges::none_of(frequencies, &PointState::is_trusted);
  overrule_false_contacts(*model_, *this, from_ends, to_ends, snapshot);
  close_returned_elements(*model_, *this, from_ends, to_ends, snapshot);
  for (std::uint32_t branch = 0; branch < from_ends.size(); ++branch) {
    const PointRecord& from_end = *find_point({PointKind::branch_from, branch});
    const PointRecord& to_end = *find_point({PointKind::branch_to, branch});
    if ((from_end.is_inferred_open && to_end.is_inferred_open) ||
        is_still_open(from_ends[branch], to_ends[branch], to_end) ||
        is_still_open(to_ends[branch], from_ends[branch], from_end)) {
      from_ends[branch] = to_ends[branch] = {.is_closed = false, .is_trusted = false};
    }
  }
  std::vector<ContingencyId> open_relays;
  for (ContingencyId id = 0; id < model_->contingencies.size(); ++id) {
    const PointRecord& relay = points_[get_kind_index(PointKind::contingency)][id];
    if (!relay.is_closed && !relay.fault && now - relay.received_at <= get_max_value_age()) {
      open_relays.push_back(id);
      const Contingency& contingency = model_->contingencies[id];
      const auto distrust_if_older = [&](PointKind kind, std::vector<PointState>& states) {
        // A point that maps no position always reads closed, so only power refutes the relays.
        const PointRecord& record = *find_point({kind, contingency.element});
        states[contingency.element].is_trusted &=
            record.position_at >= relay.position_at &&
            (!record.is_closed || is_carrying_power(record, record.value));
      };
      if (contingency.kind == ContingencyKind::line) {
        distrust_if_older(PointKind::branch_from, from_ends);
        distrust_if_older(PointKind::branch_to, to_ends);
      } else {
        distrust_if_older(PointKind::generator, snapshot.generators);
        // The unit's own substation may be silent.
        add_recent_loss(*model_, contingency.element, relay, snapshot);
        snapshot.has_recent_loss |=
            is_frequency_unknown && is_unrecovered_loss(*model_, relay, now);
      }
    }
  }
  complete_snapshot(*model_, from_ends, to_ends, frequencies, open_relays,
                    list_supply_evidence(*model_, *this, from_ends, to_ends, snapshot), snapshot);
  confirm_doubtful_bays(*model_, *this, from_ends, to_ends, snapshot);
  // Until every point has reported since a switching, the flows do not belong to one state.
  for (PointState& branch : snapshot.branches) {
    branch.is_trusted &=
        now - switched_at_ > get_max_report_gap() + ScreeningParameters::step_confirmation_time;
  }
  snapshot.frequency_trend =
      frequency_meter_.compute_trend(model_->frequency, now, get_max_report_gap());
  for (IslandFrequency& island : snapshot.island_frequencies) {
    if (const auto meter = island_meters_.find(island.first_bus); meter != island_meters_.end()) {
      island.trend = meter->second.compute_trend(model_->frequency, now, get_max_report_gap());
    }
  }
  for (std::size_t index = 0; index < snapshot.generators.size(); ++index) {
    if (!snapshot.generators[index].is_closed) {
      const PointRecord& record = points_[get_kind_index(PointKind::generator)][index];
      add_recent_loss(*model_, index, record, snapshot);
      snapshot.has_recent_loss |= is_frequency_unknown && is_unrecovered_loss(*model_, record, now);
    }
  }
  // Last, since the measurements of a substation that receives nothing are still good.
  std::ranges::transform(snapshot.substations, stated_health_, snapshot.substations.begin(),
                         std::ranges::max);
  return snapshot;
}

TimePoint TelemetryStore::find_load_step(TimePoint now) const {
  const std::vector<PointRecord>& feeders = points_[get_kind_index(PointKind::feeder)];
  std::vector<const PointRecord*> stepped;
  for (const PointRecord& record : feeders) {
    if (record.stepped_at > now - get_frozen_time()) {
      stepped.push_back(&record);
    }
  }
  if (static_cast<double>(stepped.size()) <= min_live_share * static_cast<double>(feeders.size())) {
    return {};
  }
  // A feeder reports a step up to a second after it, so the time is that of the first tenth.
  const auto first = stepped.begin() + std::ssize(stepped) / 10;
  std::ranges::nth_element(stepped, first, {}, &PointRecord::stepped_at);
  const TimePoint stepped_at = (*first)->stepped_at;
  const auto up_count = std::ranges::count(stepped, true, &PointRecord::has_stepped_up);
  const auto live_count = std::ranges::count_if(feeders, [&](const PointRecord& record) {
    return record.is_closed && record.changed_at >= stepped_at;
  });
  const auto majority_count = std::max(up_count, std::ssize(stepped) - up_count);
  return static_cast<double>(majority_count) >= min_step_agreement * static_cast<double>(live_count)
             ? stepped_at
             : TimePoint{};
}

void TelemetryStore::prefer_live_frequencies(TimePoint now,
                                             std::vector<PointState>& frequencies) const {
  const std::vector<PointRecord>& records = points_[get_kind_index(PointKind::frequency)];
  const auto is_live = [&](const PointRecord& record) {
    return !record.fault && now - record.changed_at <= get_max_report_gap();
  };
  if (static_cast<double>(std::ranges::count_if(records, is_live)) >
      min_live_share * static_cast<double>(records.size())) {
    for (std::size_t index = 0; index < records.size(); ++index) {
      frequencies[index].is_trusted &= is_live(records[index]);
    }
  }
}

std::vector<PointState> TelemetryStore::screen_points(PointKind kind, TimePoint load_stepped_at,
                                                      GridSnapshot& snapshot) const {
  std::vector<PointState> states;
  states.reserve(points_[get_kind_index(kind)].size());
  for (const PointRecord& record : points_[get_kind_index(kind)]) {
    if (is_retired(*model_, PointId{kind, static_cast<std::uint32_t>(states.size())})) {
      states.push_back(
          {.is_closed = false, .is_trusted = kind != PointKind::frequency, .is_sheddable = false});
      continue;
    }
    const auto fault = find_fault(record, load_stepped_at, snapshot.time);
    const bool is_silent = snapshot.substations[record.substation] == SubstationHealth::silent;
    if (fault && !is_silent && !is_switching_transient(kind, record, snapshot.time)) {
      const ElementId element{point_element_kinds[get_kind_index(kind)],
                              static_cast<std::uint32_t>(states.size())};
      add_alarm_item(
          snapshot.alarms, *fault,
          [&] {
            return get_element_name(*model_, element) +
                   (kind == PointKind::frequency ? " frequency" : "");
          },
          element);
    }
    // A unit follows every change of the grid within seconds, so its last value soon misleads.
    const bool is_replaced_by_ems =
        record.is_from_ems && !model_->substations[record.substation].is_ems_only;
    const bool is_trusted =
        !fault && !(is_silent && kind == PointKind::generator && !is_replaced_by_ems);
    states.push_back(
        {record.is_closed ? record.value : 0, record.is_closed, is_trusted,
         fault == ArmingAlarmKind::telemetry_spike ? record.suspect_value : std::nullopt});
    states.back().is_bay_silent = fault == ArmingAlarmKind::telemetry_invalid &&
                                  snapshot.time - record.position_at > get_silence_time() &&
                                  record.position_at < record.received_at - get_max_report_gap();
    if (kind == PointKind::feeder && !record.is_closed) {
      states.back().max_mw = record.value_before_opening.value_or(0);
    }
    const EquipmentState equipment = equipment_states_[record.substation];
    states.back().is_sheddable =
        !model_->substations[record.substation].is_ems_only &&
        (equipment == EquipmentState::current ||
         (equipment == EquipmentState::outdated && fault != ArmingAlarmKind::telemetry_missing));
  }
  return states;
}

}  // namespace ras
