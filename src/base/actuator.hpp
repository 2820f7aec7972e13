#pragma once

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras {

/// Each kind has its own ID space. The values are stored and sent: append only.
enum class ActuatorKind : std::uint8_t {
  feeder,
  unit,  ///< From format level 1.
};

/// Whatever a substation can command. It converts from the ID of any kind, and never implicitly to
/// one, so code for feeders cannot take a unit's index for a feeder's.
struct ActuatorId {
  ActuatorKind kind = ActuatorKind::feeder;
  std::uint32_t index = 0;

  constexpr ActuatorId() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr ActuatorId(FeederId feeder) : index(feeder) {}
  constexpr ActuatorId(UnitId unit) : kind(ActuatorKind::unit), index(get_generator_index(unit)) {}
  // NOLINTEND(google-explicit-constructor)

  constexpr bool is_feeder() const { return kind == ActuatorKind::feeder; }
  constexpr bool is_unit() const { return kind == ActuatorKind::unit; }
  /// These two abort if the actuator is of another kind.
  FeederId get_feeder() const { return get_checked_index(ActuatorKind::feeder); }
  UnitId get_unit() const { return UnitId{get_checked_index(ActuatorKind::unit)}; }

  /// Orders by kind first.
  auto operator<=>(const ActuatorId&) const = default;
  RAS_FIELDS(index, kind)

 private:
  std::uint32_t get_checked_index(ActuatorKind expected) const {
    if (kind != expected) {
      abort_for_kind(expected);
    }
    return index;
  }
  [[noreturn]] void abort_for_kind(ActuatorKind expected) const;
};

/// "feeder" or "unit".
std::string_view to_string(ActuatorKind kind);
/// "feeder 17" or "unit 3".
std::string to_string(ActuatorId actuator);

}  // namespace ras
