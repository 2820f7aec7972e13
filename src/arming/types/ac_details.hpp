#pragma once

// What a table publishes of the AC check.

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/fields.hpp"

namespace ras {

enum class AcVerdict : std::uint8_t {
  unchecked,
  secure,
  overload,
  low_voltage,
  no_solution,
  /// With the change of the losses, the frequency reaches the first under-frequency stage.
  deficit,
};
inline constexpr std::array<std::string_view, 6> ac_verdict_names = {
    "unchecked", "secure", "overload", "low_voltage", "no_solution", "deficit"};

/// The AC power flow after some outages and their entry.
struct AcResult {
  AcVerdict verdict = AcVerdict::unchecked;
  /// The branch that is nearest to its limit or furthest above it, in percent of its rating.
  std::uint32_t branch = 0;
  float loading_percent = 0;
  /// The same for the buses and their voltage limits.
  std::uint32_t bus = 0;
  float voltage_pu = 0;
  /// The MVA by which that branch exceeds its limit, or else the shed that the frequency lacks.
  float shortfall_mw = 0;

  bool has_failed() const { return verdict > AcVerdict::secure; }

  bool operator==(const AcResult&) const = default;
  RAS_FIELDS(verdict, branch, loading_percent, bus, voltage_pu, shortfall_mw)
};

struct AcFinding {
  AcResult result;
  /// The entry was planned with requirements from the AC check.
  bool is_corrected = false;
  /// The result is of another entry or state. It can alarm the single, but vouches for nothing.
  bool is_stale = false;

  bool operator==(const AcFinding&) const = default;
  RAS_FIELDS(result, is_corrected, is_stale)
};

/// Empty if no check has finished, or the grid has no AC data.
struct AcDetails {
  /// AcCorrections::branch_limits_mw.
  std::vector<float> branch_limits_mw;
  /// By contingency.
  std::vector<AcFinding> singles;

  AcFinding get_finding(std::size_t contingency) const {
    return contingency < singles.size() ? singles[contingency] : AcFinding{};
  }

  bool operator==(const AcDetails&) const = default;
  RAS_FIELDS(branch_limits_mw, singles)
};

}  // namespace ras
