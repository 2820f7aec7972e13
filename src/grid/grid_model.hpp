#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras {

using BusIndex = std::uint32_t;

struct Zone {
  std::string name;

  RAS_FIELDS(name)
};

struct Substation {
  std::string name;
  ZoneId zone = 0;
  bool is_retired = false;
  /// It has no node: only the EMS measures it, and its feeders cannot be operated.
  bool is_ems_only = false;

  static constexpr std::size_t min_field_count = 3;
  RAS_FIELDS(name, zone, is_retired, is_ems_only)
};

struct Bus {
  SubstationId substation = 0;
  /// The utility's own ID, or empty. The same holds for branches and generators.
  std::string asset_key;

  static constexpr std::size_t min_field_count = 1;
  RAS_FIELDS(substation, asset_key)
};

struct Branch {
  BusIndex from_bus = 0;
  BusIndex to_bus = 0;
  /// Per unit on GridModel::base_mva, tap ratio included; never 0.
  double reactance_pu = 0;
  double phase_shift_rad = 0;
  /// 0 for an unrated branch.
  double emergency_rating_mw = 0;
  bool is_in_service = true;
  bool is_retired = false;
  std::string asset_key;

  static constexpr std::size_t min_field_count = 7;
  RAS_FIELDS(from_bus, to_bus, reactance_pu, phase_shift_rad, emergency_rating_mw, is_in_service,
             is_retired, asset_key)
};

/// A generating unit, or an interconnector, which imports a fixed amount and has no governor.
struct Generator {
  BusIndex bus = 0;
  double output_mw = 0;
  double capacity_mw = 0;
  /// Weight of the unit's share of any imbalance, among the units in service.
  double participation = 0;
  double inertia_mw_s = 0;
  bool is_interconnector = false;
  bool is_in_service = true;
  bool is_retired = false;
  std::string asset_key;
  /// Replaces the gain that follows from FrequencyModel::droop_pu; 0 for a unit with no governor.
  std::optional<double> governor_gain_mw_per_hz;
  /// The governor's range, where it is narrower than from 0 to capacity_mw.
  std::optional<double> governor_max_mw;
  std::optional<double> governor_min_mw;

  static constexpr std::size_t min_field_count = 8;
  RAS_FIELDS(bus, output_mw, capacity_mw, participation, inertia_mw_s, is_interconnector,
             is_in_service, is_retired, asset_key, governor_gain_mw_per_hz, governor_max_mw,
             governor_min_mw)
};

/// A unit that is contracted to be tripped for the relief of a branch.
struct TrippableUnit {
  UnitId generator{};
  /// Of 1 MW, relative to 1 MW of customer load in the zone that is shed first.
  double cost = 0.05;
  /// From the command until its breaker has interrupted the current.
  double response_ms = 50;

  bool operator==(const TrippableUnit&) const = default;
  RAS_FIELDS(generator, cost, response_ms)
};

/// All load is on feeders.
struct Feeder {
  std::string name;
  BusIndex bus = 0;
  /// Nominal net consumption; negative when exporting.
  double load_mw = 0;
  bool is_protected = false;
  /// Index into FrequencyModel::underfrequency_stages_hz.
  std::optional<std::uint32_t> underfrequency_stage;
  bool is_retired = false;
  /// Empty for the generated key, so read it with get_asset_key (grid/asset_keys.hpp).
  std::string asset_key;

  RAS_FIELDS(name, bus, load_mw, is_protected, underfrequency_stage, is_retired, asset_key)
};

enum class ContingencyKind : std::uint8_t { line, interconnector, generator };
inline constexpr std::array<std::string_view, 3> contingency_kind_names = {"line", "interconnector",
                                                                           "generator"};

struct Contingency {
  std::string name;
  ContingencyKind kind = ContingencyKind::line;
  /// Index into branches for a line, and into generators otherwise.
  std::uint32_t element = 0;
  /// Index into GridModel::detector_sites.
  std::uint32_t detector_site = 0;
  /// A line only: the site that watches its other end. Index into GridModel::detector_sites.
  std::optional<std::uint32_t> remote_detector_site;
  bool is_retired = false;

  RAS_FIELDS(name, kind, element, detector_site, remote_detector_site, is_retired)
};

/// Contingencies that one fault can cause together, such as the circuits of a tower line.
struct ContingencyGroup {
  static constexpr std::size_t max_size = 8;

  std::string name;
  /// Two to max_size, all different.
  std::vector<ContingencyId> contingencies;

  RAS_FIELDS(name, contingencies)
};

/// Parameters of the equations in grid/frequency_response.hpp.
struct FrequencyModel {
  double nominal_hz = 50;
  /// The nadir that a shed is sized for; above the first under-frequency stage.
  double security_limit_hz = 49.2;
  /// In descending order.
  std::vector<double> underfrequency_stages_hz = {48.8, 48.6, 48.4, 48.2};
  /// Effective droop on the capacity of the participating units, not all of which is governed.
  double droop_pu = 0.2;
  /// The share of the governors' response that has no lag.
  double governor_fast_fraction = 0.3;
  double governor_time_constant_s = 8;
  /// Relative change of load for each relative change of frequency.
  double load_damping_pu = 1;
  double agc_time_constant_s = 60;
  /// From a dynamic study: the largest loss or load step that keeps security_limit_hz with no shed.
  std::optional<double> max_headroom_mw;

  /// The security limit if there is no stage.
  double get_first_stage_hz() const {
    return underfrequency_stages_hz.empty() ? security_limit_hz : underfrequency_stages_hz.front();
  }
  double cap_headroom_mw(double modelled_mw) const {
    return max_headroom_mw && *max_headroom_mw < modelled_mw ? *max_headroom_mw : modelled_mw;
  }
  static constexpr std::size_t min_field_count = 8;
  RAS_FIELDS(nominal_hz, security_limit_hz, underfrequency_stages_hz, droop_pu,
             governor_fast_fraction, governor_time_constant_s, load_damping_pu, agc_time_constant_s,
             max_headroom_mw)
};

/// Defined in grid/ac_data.hpp.
struct AcData;

/// The description of a grid. Every ID is an index into its vector, and is never reused: an
/// element that leaves the grid stays as retired (grid/retirement.hpp).
struct GridModel {
  double base_mva = 100;
  FrequencyModel frequency;
  std::vector<Zone> zones;
  std::vector<Substation> substations;
  std::vector<Bus> buses;
  std::vector<Branch> branches;
  std::vector<Generator> generators;
  std::vector<Feeder> feeders;
  std::vector<Contingency> contingencies;
  /// The substation of each detector site.
  std::vector<SubstationId> detector_sites;
  std::vector<ContingencyGroup> groups;
  /// Null if the grid has a DC model only.
  std::shared_ptr<const AcData> ac;
  /// Indices into detector_sites, in ascending order.
  std::vector<std::uint32_t> retired_detector_sites;
  /// The generators that are the ends of a DC line within one AC island. Its trip loses no supply
  /// and moves its power to the AC branches, which no kind of contingency describes.
  std::vector<std::uint32_t> embedded_dc_terminals;
  std::vector<TrippableUnit> trippable_units;
  /// The most output that one episode may trip. Present if trippable_units is not empty.
  std::optional<double> max_generation_trip_mw;

  SubstationId get_feeder_substation(FeederId feeder) const {
    return buses[feeders[feeder].bus].substation;
  }
  ZoneId get_feeder_zone(FeederId feeder) const {
    return substations[get_feeder_substation(feeder)].zone;
  }
  bool has_node_at_feeder(FeederId feeder) const {
    return !substations[get_feeder_substation(feeder)].is_ems_only;
  }
  static constexpr std::size_t min_field_count = 13;
  /// Without ac.
  RAS_FIELDS(base_mva, frequency, zones, substations, buses, branches, generators, feeders,
             contingencies, detector_sites, groups, retired_detector_sites, embedded_dc_terminals,
             trippable_units, max_generation_trip_mw)
};

}  // namespace ras
