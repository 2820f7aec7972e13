#pragma once

#include "controller/estimation/breaker_positions.hpp"
#include "controller/estimation/node_liveness.hpp"
#include "controller/state/replicated_state.hpp"
#include "controller/types/opening.hpp"

namespace ras {

/// Decides what is open, why, and how many MW that has removed. Every list is in ascending order of
/// feeder. A `details` or `table_mw` parameter gives the load of a feeder that was not measured,
/// which is 0 if the table takes it as open.
class OpeningEstimator {
 public:
  OpeningEstimator(const EstimatorParameters& parameters, const TelemetryStore& telemetry,
                   const ReplicatedState& state, const NodeLiveness& nodes,
                   const BreakerPositions& breakers)
      : parameters_(parameters),
        telemetry_(telemetry),
        state_(state),
        nodes_(nodes),
        breakers_(breakers) {}

  /// A substation's record counts from its arrival, so the answers need no quorum.
  void record_trip(const TripRecord& trip, bool is_committed, TimePoint now);
  /// Call after a snapshot has replaced the history.
  void load_stored_trips(TimePoint now);

  /// One for each feeder that the scheme has commanded, and that the ledger has not recorded as
  /// closed since. reported_trips are those that only telemetry or a peer has shown.
  std::vector<Opening> list_openings(TimePoint now,
                                     std::span<const TripRecord> reported_trips = {}) const;
  /// One for each of the shed's commands. An opening that one of `others` has confirmed is not the
  /// shed's. `others` may include the shed itself.
  std::vector<Opening> estimate_shed(const CommandedShed& shed,
                                     std::span<const CommandedShed* const> others,
                                     const TableDetails& details, TimePoint now) const;
  /// The openings since the time that none of `sheds` has commanded. A closed feeder that an
  /// under-frequency stage may have opened, or is about to, is `unknown`.
  std::vector<Opening> list_uncommanded_openings(std::span<const CommandedShed* const> sheds,
                                                 const TableDetails& details, TimePoint since,
                                                 TimePoint now) const;
  /// The feeder's latest opening, whatever its cause, if that was at or after the time.
  std::optional<Opening> find_opening_since(FeederId feeder, TimePoint since, TimePoint now,
                                            std::optional<double> table_mw = {}) const;

  /// The failures and repairs of breakers that the replicated BreakerHealth lacks. A breaker has
  /// failed if its substation reports that or its contact is false, until it interrupts its load.
  RecordBreakerHealth find_health_changes(TimePoint now) const;

  /// One for each unit of the episode's entry or of its replacements, or that has a trip in it.
  std::map<UnitId, UnitOpening> estimate_units(std::span<const EventPointer> episode,
                                               TimePoint now) const;
  /// The latest trip of each unit that the scheme has opened, and that has not closed since.
  std::map<UnitId, TripRecord> list_tripped_units() const;

  /// The substation's latest record, if that is of a command at or after the time.
  std::optional<TripRecord> find_trip_record(ActuatorId actuator, TimePoint since) const;
  /// Whether any actuator's latest record has the cause, and is of a command at or after the time.
  bool has_trip_since(TripCause cause, TimePoint since) const;
  /// Whether a feeder of unknown load is proven to be open by a trip that the history lacks, as
  /// after a restore from backup.
  bool has_unstored_trip() const;

 private:
  struct KnownTrip {
    TripRecord trip;
    bool is_committed = false;
  };

  // opening_estimator.cpp: the answers.
  const PointRecord& get_point(ActuatorId actuator) const {
    return *telemetry_.find_point(ras::get_point(actuator));
  }
  /// The actuator's latest record, if it was commanded at or after the time; otherwise null.
  const KnownTrip* find_trip(ActuatorId actuator, TimePoint since) const;
  /// The shed's command to the feeder, if it was live after the time and after the breaker's latest
  /// reclose; otherwise null.
  const FeederCommand* find_live_command(const CommandedShed& shed, FeederId feeder,
                                         TimePoint since) const;
  /// The commands of list_openings.
  CommandedShed collect_standing_commands(std::span<const TripRecord> reported_trips) const;

  // opening_transitions.cpp: the state of one command.
  OpeningState estimate_state(ActuatorId actuator, const FeederCommand& command, bool is_preempted,
                              TimePoint now) const;
  /// is_preempted: another command has opened the breaker.
  Opening estimate_command(FeederId feeder, const FeederCommand& command, bool is_preempted,
                           std::optional<double> table_mw, TimePoint now) const;
  void refute_false_contacts(std::span<Opening> openings) const;
  bool has_reclosed(ActuatorId actuator, const FeederCommand& command) const;
  bool is_result_pending(ActuatorId actuator, const FeederCommand& command, TimePoint now) const;
  bool is_shown_failed(ActuatorId actuator, const FeederCommand& command) const;
  /// The feeder's load just before it opened. trip may be null.
  PowerBounds estimate_load(FeederId feeder, bool is_opening_seen, const TripRecord* trip,
                            std::optional<double> table_mw, TimePoint now) const;

  // unit_openings.cpp.
  bool has_unit_returned(const TripRecord& trip) const;

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
  const ReplicatedState& state_;
  const NodeLiveness& nodes_;
  const BreakerPositions& breakers_;
  /// The latest record of each actuator. Of one command's two, the opening outranks the failure.
  std::map<ActuatorId, KnownTrip> trips_;
};

}  // namespace ras
