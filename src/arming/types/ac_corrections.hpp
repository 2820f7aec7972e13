#pragma once

// What the AC check asks of the DC calculation of a table.

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "base/unit_id.hpp"

namespace ras {

/// One more row of a single entry's linear program: the sum over the entry's feeders of
/// bus_relief[bus] times their load is at least required_mw.
struct ShedRequirement {
  /// By bus: the relief for each MW that is shed there, on the scale of a branch's sensitivities.
  std::vector<float> bus_relief;
  double required_mw = 0;
};

/// What the check has found for a line with one set of its units, which may be empty.
struct UnitSetCorrection {
  /// Unused for the empty set.
  std::vector<ShedRequirement> requirements;
  /// No feeders make the entry pass, so a table prefers any other set.
  bool has_failed = false;
};

struct AcCorrections {
  /// By branch: the DC flow at which it reaches its rating in MVA. It is positive and at most the
  /// rating, or 0 for an unrated branch. If empty, the ratings apply.
  std::vector<double> branch_limits_mw;
  /// By contingency, or empty: for its entry with no unit.
  std::vector<std::vector<ShedRequirement>> requirements;
  /// By contingency, or empty: the entries that were checked. A table keeps one in place of its own
  /// plan if it is as secure and hardly larger, so that the result of the check still applies.
  std::vector<std::vector<FeederId>> checked_entries;
  /// By contingency, or empty: the units that were checked. A table keeps them while they secure
  /// the line, also if checked_entries is empty.
  std::vector<UnitSet> checked_units;
  std::map<std::pair<ContingencyId, UnitSet>, UnitSetCorrection> unit_sets;

  std::span<const ShedRequirement> get_requirements(ContingencyId id, const UnitSet& units) const {
    if (units.empty()) {
      return id < requirements.size() ? requirements[id] : std::span<const ShedRequirement>{};
    }
    const auto found = unit_sets.find({id, units});
    return found != unit_sets.end() ? found->second.requirements
                                    : std::span<const ShedRequirement>{};
  }
  /// requirements must have its size.
  void set_requirements(ContingencyId id, const UnitSet& units, std::vector<ShedRequirement> rows) {
    (units.empty() ? requirements[id] : unit_sets[{id, units}].requirements) = std::move(rows);
  }
  bool has_failed(ContingencyId id, const UnitSet& units) const {
    const auto found = unit_sets.find({id, units});
    return found != unit_sets.end() && found->second.has_failed;
  }
  std::optional<UnitSet> find_checked_units(ContingencyId id) const {
    return id < checked_units.size() ? std::optional(checked_units[id]) : std::nullopt;
  }
  /// Whether checked_entries has an entry of the contingency with these units.
  bool is_checked(ContingencyId id, const UnitSet& units) const {
    return id < checked_entries.size() && id < checked_units.size() && checked_units[id] == units;
  }
};

}  // namespace ras
