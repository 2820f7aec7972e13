#pragma once

// What a table publishes of the search for the safe import limit; docs/arming.md describes it.

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

enum class ImportConstraintKind : std::uint8_t {
  /// No search has finished for this state. The limit is the present import if the table has
  /// verified that, and otherwise 0.
  pending,
  /// The interconnectors are at their capacity.
  capacity,
  /// The units that make way for the import are at no output.
  generation,
  base_case,
  contingency,
  /// An import's loss would not be detected, or not reach its targets. No table stores this kind.
  protection,
};
inline constexpr std::array<std::string_view, 6> import_constraint_names = {
    "pending", "capacity", "generation", "base_case", "contingency", "protection"};

/// What forbids a higher import.
struct ImportConstraint {
  ImportConstraintKind kind = ImportConstraintKind::pending;
  std::optional<ContingencyId> contingency;
  std::optional<std::uint32_t> branch;
  /// For operators.
  std::string description = "the search has not finished";

  bool operator==(const ImportConstraint&) const = default;
  RAS_FIELDS(kind, contingency, branch, description)
};

/// The state for which a limit holds.
struct ImportBasis {
  std::uint64_t settings_revision = 0;
  std::uint64_t model_revision = 0;
  std::vector<std::uint32_t> open_branches;
  std::vector<std::uint32_t> open_generators;
  float load_mw = 0;
  float sheddable_mw = 0;
  /// Whether the import of that state is secure.
  bool is_secure = false;

  bool operator==(const ImportBasis&) const = default;
  RAS_FIELDS(settings_revision, model_revision, open_branches, open_generators, load_mw,
             sheddable_mw, is_secure)
};

struct ImportLimit {
  float limit_mw = 0;
  /// False if no secure import is known. limit_mw is then 0.
  bool is_secure = false;
  ImportConstraint constraint;
  /// Of the state on which the limit was verified.
  TimePoint snapshot_time{};
  ImportBasis basis;

  bool is_pending() const { return constraint.kind == ImportConstraintKind::pending; }
  /// Whether limit_mw stands for no result.
  bool is_unknown() const { return is_pending() && !is_secure; }

  bool operator==(const ImportLimit&) const = default;
  RAS_FIELDS(limit_mw, is_secure, constraint, snapshot_time, basis)
};

/// Absent for a table that has no limit, as those of the previous release.
inline std::optional<Duration> get_limit_age(const ImportLimit& limit, TimePoint now) {
  return limit.snapshot_time == TimePoint{} ? std::nullopt
                                            : std::optional(now - limit.snapshot_time);
}

}  // namespace ras
