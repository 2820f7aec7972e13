#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <set>

#include "grid/grid_model.hpp"

namespace ras {

enum class ContingencyMode : std::uint8_t { armed, disarmed, test };
inline constexpr std::array<std::string_view, 3> contingency_mode_names = {"armed", "disarmed",
                                                                           "test"};

inline constexpr double min_gain = 0.1;
inline constexpr double max_gain = 3;

/// What operators control. docs/arming.md gives the effect and the range of each field.
struct Settings {
  /// By zone. A zone with a lower number is shed earlier; equal numbers are allowed.
  std::vector<std::uint32_t> zone_priorities;
  /// By contingency: the factor on the power that it interrupts.
  std::vector<double> gains;
  /// Multiplies every gain.
  double gain_scale = 1;
  /// By contingency.
  std::vector<ContingencyMode> modes;
  /// Never shed. In ascending order.
  std::vector<FeederId> protected_feeders;
  /// Not shed for the time being, such as during maintenance. In ascending order.
  std::vector<FeederId> inhibited_feeders;
  /// Branch margins allow for this change of each zone's load, or the measured drift if larger.
  double branch_margin_percent = 1.2;
  /// The part of the tolerable supply deficit that is kept in reserve.
  double balance_margin_percent = 0;
  /// A MW in the zone that is shed last costs this much more than one in the first.
  double priority_weight_percent = 25;
  /// The range of load, relative to nominal, for which the local default is computed.
  double light_load_percent = 70;
  double peak_load_percent = 110;
  /// A feeder is armed for a branch only if it relieves it by this share of its load.
  double min_relief_percent = 5;
  /// The most load that an event of a contingency may shed, for those that have a cap.
  std::map<ContingencyId, double> contingency_caps_mw;
  /// The most load that a zone may lose, for those that have a cap.
  std::map<ZoneId, double> zone_caps_mw;
  /// For how long after its trip an over-frequency can reclose a feeder; 0 for never. A longer
  /// time also bounds the surplus of a supply that returns later, but can energize a feeder on
  /// which a crew has begun work. Raise it where shed feeders are always inhibited first; see
  /// journal/returning-supply.md.
  double overfrequency_reclose_s = 20;
  /// Those whose relief may exceed the ReliefBound. In JSON it is allows_large_relief.
  std::set<ContingencyId> large_relief_contingencies;
  /// The protected_feeders that are so only until an operator classifies them. In ascending order.
  std::vector<FeederId> unclassified_feeders;
  /// Registered units that are not tripped for the time being.
  UnitSet inhibited_units;
  /// Whether the relief loop may shed more than 5% beyond the entry. That cures the overloads which
  /// it otherwise proposes to the operator, but gives up P5, so it is off. Turn it on where no
  /// operator can act within an overload's minutes; see journal/three-loops.md.
  bool allows_relief_beyond_entry = false;
  /// The share of each under-frequency stage's load that only the stage may shed.
  double underfrequency_reserve_percent = 0;

  bool operator==(const Settings&) const = default;
  static constexpr std::size_t min_field_count = 17;
  RAS_FIELDS(zone_priorities, gains, gain_scale, modes, protected_feeders, inhibited_feeders,
             branch_margin_percent, balance_margin_percent, priority_weight_percent,
             light_load_percent, peak_load_percent, min_relief_percent, contingency_caps_mw,
             zone_caps_mw, overfrequency_reclose_s, large_relief_contingencies,
             unclassified_feeders, inhibited_units, allows_relief_beyond_entry,
             underfrequency_reserve_percent)
};

/// Zones in the order of their IDs, every gain 1, everything armed, and the model's protected
/// feeders.
Settings make_default_settings(const GridModel& model);

/// Throws InputError, naming the field, index and value.
void validate_settings(const GridModel& model, const Settings& settings);

/// An object with one member for each field; modes are "armed", "disarmed" or "test". Caps are
/// arrays, with null for no cap, and allows_large_relief is an array of booleans.
/// unclassified_feeders and inhibited_units are omitted while they are empty.
nlohmann::json convert_settings_to_json(const Settings& settings);

/// Returns settings with the members of patch replaced, and validated. zone_priorities, gains,
/// modes, allows_large_relief and the caps take a whole array, or an object of single elements such
/// as {"17": 1.2}. Throws InputError, naming the field, for an unknown member or an invalid value.
Settings apply_settings_patch(const GridModel& model, Settings settings,
                              const nlohmann::json& patch);

/// Infinite if the contingency has no cap.
double get_contingency_cap_mw(const Settings& settings, ContingencyId id);

}  // namespace ras
