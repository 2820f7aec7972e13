#pragma once

#include <cstdint>
#include <vector>

namespace ras {

/// A generating unit as an actuator. Its value is the index into GridModel::generators. It is a
/// distinct type so that it cannot be passed as a FeederId or a ContingencyId.
enum class UnitId : std::uint32_t {};

/// In ascending order, with no repeats.
using UnitSet = std::vector<UnitId>;

constexpr std::uint32_t get_generator_index(UnitId unit) {
  return static_cast<std::uint32_t>(unit);
}

/// Formats a UnitId as its number, for fmt.
constexpr std::uint32_t format_as(UnitId unit) {
  return get_generator_index(unit);
}

}  // namespace ras
