#pragma once

// The local default: what a degraded substation needs to size its own shed from the power that an
// event reports. docs/reference/local-default.md specifies the members and the rule.

#include "scheme/table/arming_table.hpp"

namespace ras {

/// No power in a local default is larger, so that the product of two fits in 64 bits.
inline constexpr std::int32_t max_default_kw = 1 << 30;

struct DefaultContingency {
  ContingencyState state = ContingencyState::armed;
  /// The part of the lost power that the shares make up; 0 for a line that is no supply.
  std::int32_t loss_permille = 0;
  /// The most that one event adds to the summed loss.
  std::int32_t max_loss_kw = max_default_kw;
  /// A reported power outside this range is not believed.
  std::int32_t min_power_kw = 0;
  std::int32_t max_power_kw = 0;
  /// What the element carries at light and at peak load, as magnitudes.
  std::int32_t light_power_kw = 0;
  std::int32_t peak_power_kw = 0;
  /// The most that its quotas open, in all substations together.
  std::int32_t relief_kw = 0;
  /// Its quotas apply only if the relief of the earlier events is at most this.
  std::int32_t allowance_kw = 0;
  /// It is a radial line whose reported power is negative while it supplies the main island.
  bool is_reversed = false;
  /// As in ContingencyRule.
  std::optional<ContingencyId> radial_line;

  /// See RAS_FIELDS: a default with no radial line keeps its digest.
  static constexpr std::size_t min_field_count = 9;

  bool operator==(const DefaultContingency&) const = default;
  RAS_FIELDS(state, loss_permille, max_loss_kw, min_power_kw, max_power_kw, light_power_kw,
             peak_power_kw, relief_kw, allowance_kw, is_reversed, radial_line)
};

/// What every substation needs.
struct DefaultCommon {
  std::uint32_t feeder_count = 0;
  std::uint32_t zone_count = 0;
  /// The summed loss that needs no shed.
  std::int32_t headroom_kw = 0;
  /// The sum of all shares; at least 1.
  std::int32_t stack_kw = 1;
  std::int32_t light_load_permille = 1000;
  std::int32_t peak_load_permille = 1000;
  std::int32_t nominal_millihertz = 0;
  /// The lasting surplus that raises the frequency by 1 Hz.
  std::int32_t stiffness_kw_per_hz = 0;
  /// The time constant with which generation control takes up a surplus; at least 1.
  std::int32_t relief_decay_ms = 1;
  std::vector<DefaultContingency> contingencies;
  /// For how long after its trip an over-frequency can reclose a feeder.
  std::int32_t reclose_window_ms = 0;
  /// How far ahead the frequency is extrapolated for that.
  std::int32_t reclose_lead_ms = 0;
  /// The deficit that lowers the frequency by 1 Hz each second. 0 in an earlier release's default.
  std::int32_t inertia_kw_s_per_hz = 0;
  /// A complete shed keeps the frequency above this.
  std::int32_t min_nadir_millihertz = 0;
  std::int32_t first_stage_millihertz = 0;
  /// The largest deficit that keeps min_nadir_millihertz with no shed. 0 below format level 1.
  std::int32_t secure_deficit_kw = 0;

  /// See RAS_FIELDS.
  static constexpr std::size_t min_field_count = 15;

  bool operator==(const DefaultCommon&) const = default;
  RAS_FIELDS(feeder_count, zone_count, headroom_kw, stack_kw, light_load_permille,
             peak_load_permille, nominal_millihertz, stiffness_kw_per_hz, relief_decay_ms,
             contingencies, reclose_window_ms, reclose_lead_ms, inertia_kw_s_per_hz,
             min_nadir_millihertz, first_stage_millihertz, secure_deficit_kw)
};

struct DefaultFeeder {
  FeederId feeder = 0;
  /// Positive.
  std::int32_t nominal_kw = 1;

  bool operator==(const DefaultFeeder&) const = default;
  RAS_FIELDS(feeder, nominal_kw)
};

/// The load that one substation sheds to relieve the branches after one contingency.
struct DefaultQuota {
  ContingencyId contingency = 0;
  /// At equal steps from the contingency's light_power_kw to its peak_power_kw. Not empty.
  std::vector<std::int32_t> amounts_kw;

  bool operator==(const DefaultQuota&) const = default;
  RAS_FIELDS(contingency, amounts_kw)
};

struct DefaultSubstation {
  SubstationId substation = 0;
  /// Its share is this interval of the stack.
  std::int32_t start_kw = 0;
  std::int32_t share_kw = 0;
  /// A share opens a feeder if more than this part of its load is still due. The values are spread
  /// evenly over the substations, so that their rounding errors cancel.
  std::int32_t rounding_permille = 0;
  /// In the order in which they open.
  std::vector<DefaultFeeder> feeders;
  /// In ascending order of contingency.
  std::vector<DefaultQuota> quotas;

  bool operator==(const DefaultSubstation&) const = default;
  RAS_FIELDS(substation, start_kw, share_kw, rounding_permille, feeders, quotas)
};

struct DefaultZone {
  ZoneId zone = 0;
  /// Those with a feeder to shed.
  std::vector<DefaultSubstation> substations;
  /// In ascending order. The under-frequency stages spare them.
  std::vector<FeederId> protected_feeders;
  /// In ascending order. Only for HeldExemptions: substations lists none of them.
  std::vector<FeederId> inhibited_feeders;

  bool operator==(const DefaultZone&) const = default;
  RAS_FIELDS(zone, substations, protected_feeders, inhibited_feeders)
};

struct LocalDefault {
  DefaultCommon common;
  /// Indexed by ZoneId.
  std::vector<DefaultZone> zones;

  bool operator==(const LocalDefault&) const = default;
};

/// Rounds, and limits the magnitude to max_default_kw.
std::int32_t convert_to_default_kw(double power_mw);

}  // namespace ras
