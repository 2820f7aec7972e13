#pragma once

#include <optional>

#include "arming/types/ac_details.hpp"
#include "arming/types/arming_alarm.hpp"
#include "arming/types/case_list.hpp"
#include "arming/types/import_limit.hpp"
#include "base/bytes.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

/// A branch that is above its limit.
struct BranchOverload {
  std::uint32_t branch = 0;
  /// The magnitude of its flow, and by how much that exceeds the rating. The excess is negative if
  /// only the margin is violated.
  float flow_mw = 0;
  float overload_mw = 0;

  bool operator==(const BranchOverload&) const = default;
  RAS_FIELDS(branch, flow_mw, overload_mw)
};

/// A branch that is above its limit with no contingency.
struct BaseOverload {
  std::uint32_t branch = 0;
  float flow_mw = 0;
  /// Replaces its rating in every claim of the table.
  float limit_mw = 0;

  bool operator==(const BaseOverload&) const = default;
  RAS_FIELDS(branch, flow_mw, limit_mw)
};

struct GeneratorChange {
  std::uint32_t generator = 0;
  /// Negative to lower the output.
  float change_mw = 0;

  bool operator==(const GeneratorChange&) const = default;
  RAS_FIELDS(generator, change_mw)
};

/// Why an entry is not secure.
enum class Insecurity : std::uint8_t {
  none,
  /// A deficit or an overload remains.
  shortfall,
  /// A branch is within its rating, but drift can take it above.
  margin,
  split,
  /// The entry covers the deficit, but the frequency leaves its band or the storm budget applies.
  frequency,
  /// The AC power flow has a low voltage, or no solution.
  voltage,
  /// A named group contains an alarmed set.
  subset,
};
inline constexpr std::array<std::string_view, 7> insecurity_names = {
    "none", "shortfall", "margin", "split", "frequency", "voltage", "subset"};

/// The single entry of one contingency, as if it were armed.
struct ContingencyDetails {
  /// The power through its element.
  float flow_mw = 0;
  /// The least shed that secures the grid; with a shortfall, an estimate.
  float required_mw = 0;
  float armed_mw = 0;
  /// The deficit plus the largest overload that remain. With Insecurity::split, what the
  /// separated part lacks.
  float shortfall_mw = 0;
  std::uint32_t feeder_count = 0;
  /// What the entry leaves, the largest first.
  std::vector<BranchOverload> overloads;
  /// What would cure the overloads, after the entry; empty if nothing was found.
  std::vector<GeneratorChange> generator_changes;
  /// It may be none with a shortfall, as in the tables of release 0.1; read get_insecurity.
  Insecurity insecurity = Insecurity::none;
  /// The relief that allows_large_relief would arm for an insecure entry; otherwise 0.
  float blocked_relief_mw = 0;
  /// What a radial line brings to the main island; negative if it feeds a load or an export.
  float radial_supply_mw = 0;
  /// The output of the units that the entry trips. armed_mw is customer load only.
  float unit_mw = 0;

  Insecurity get_insecurity() const {
    return shortfall_mw > 0 && insecurity != Insecurity::split ? Insecurity::shortfall : insecurity;
  }
  std::string_view get_insecurity_name() const {
    return insecurity_names.at(static_cast<std::size_t>(get_insecurity()));
  }
  bool is_secure() const { return get_insecurity() == Insecurity::none; }

  bool operator==(const ContingencyDetails&) const = default;
  static constexpr std::size_t min_field_count = 10;
  RAS_FIELDS(flow_mw, required_mw, armed_mw, shortfall_mw, feeder_count, overloads,
             generator_changes, insecurity, blocked_relief_mw, radial_supply_mw, unit_mw)
};

/// A named group is verified if its entry is secure, and alarmed otherwise.
struct GroupDetails {
  /// The members that are in service, in ascending order.
  std::vector<ContingencyId> contingencies;
  ContingencyDetails entry;

  bool operator==(const GroupDetails&) const = default;
  RAS_FIELDS(contingencies, entry)
};

/// What a Constraint of the table protects.
struct ConstraintDetails {
  /// The branches that it relieves; none for an explicit entry that only restores the balance.
  std::vector<std::uint32_t> branches;

  bool operator==(const ConstraintDetails&) const = default;
  RAS_FIELDS(branches)
};

/// Within these, a set of four or more keeps the frequency above the first under-frequency stage.
struct CascadeLimits {
  static constexpr std::uint32_t step_permille = 50;

  /// By contingency: the supply that it removes, with no gain.
  std::vector<std::uint32_t> loss_kw;
  /// By contingency: the larger of its shares of the grid's inertia and governor response.
  std::vector<std::uint32_t> response_permille;
  /// The largest safe total loss, by the total response_permille in whole steps.
  std::vector<std::uint64_t> max_total_kw;

  bool is_exceeded(std::span<const ContingencyId> contingencies) const;

  bool operator==(const CascadeLimits&) const = default;
  RAS_FIELDS(loss_kw, response_permille, max_total_kw)
};

/// The part of a table that only controllers hold. Encode it with encode_table_details, which
/// compresses it.
struct TableDetails {
  /// By feeder: net load in the snapshot, and 0 if open.
  std::vector<std::int32_t> feeder_kw;
  /// Feeders that no entry, make-up or manual shed may use, in ascending order.
  std::vector<FeederId> unavailable_feeders;
  /// By zone: the load of the available feeders.
  std::vector<float> zone_sheddable_mw;
  /// By zone: the cost of a MW, from the priorities.
  std::vector<float> zone_costs;
  /// By generator, and the open elements: with feeder_kw, the state that the table is for.
  std::vector<float> generator_mw;
  std::vector<std::uint32_t> open_generators;
  std::vector<std::uint32_t> open_branches;
  std::vector<ContingencyDetails> contingencies;
  /// Indexed by Constraint::id.
  std::vector<ConstraintDetails> constraints;
  /// The sets whose entry leaves the grid insecure. Supersets are implied.
  CaseList alarmed_cases;
  std::uint64_t verified_case_count = 0;
  /// The supply deficit that needs no shed.
  float balance_headroom_mw = 0;
  float import_mw = 0;
  /// import_limit.limit_mw, for the previous release. In its own tables it has checked no branch.
  float safe_import_limit_mw = 0;
  /// The snapshot's alarms, followed by those of the calculation.
  std::vector<ArmingAlarm> alarms;
  /// Every set of up to this many contingencies is secure or alarmed.
  std::uint32_t max_verified_size = 0;
  /// The shed feeders that close at this table's activation, in ascending order. feeder_kw has
  /// their expected load.
  std::vector<FeederId> reclosing_feeders;
  /// By zone: the measured drift, as a fraction of the load. Empty if it was not measured.
  std::vector<float> zone_drifts;
  CascadeLimits cascade_limits;
  std::vector<BaseOverload> base_overloads;
  /// The most that may be shed beyond the lost supply, at the snapshot's frequency.
  float safe_surplus_mw = 0;
  AcDetails ac;
  /// What would cure the base overloads.
  std::vector<GeneratorChange> base_generator_changes;
  /// Indexed as GridModel::groups; empty if the table verifies no combinations.
  std::vector<GroupDetails> groups;
  /// Unknown until publish_import_limit has set it.
  ImportLimit import_limit;
  /// Of a local default: the feeders with failed breakers, which it opens last; in ascending order.
  std::vector<FeederId> failed_feeders;

  bool operator==(const TableDetails&) const = default;
  RAS_FIELDS(feeder_kw, unavailable_feeders, zone_sheddable_mw, zone_costs, generator_mw,
             open_generators, open_branches, contingencies, constraints, alarmed_cases,
             verified_case_count, balance_headroom_mw, import_mw, safe_import_limit_mw, alarms,
             max_verified_size, reclosing_feeders, zone_drifts, cascade_limits, base_overloads,
             safe_surplus_mw, ac, base_generator_changes, groups, import_limit, failed_feeders)
};

struct ComputedTable {
  ArmingTable table;
  TableDetails details;
  /// On version 0, where table only shows it at nominal load. Absent if the default was stored as
  /// an arming table.
  std::optional<LocalDefault> local_default;

  bool operator==(const ComputedTable&) const = default;
};

Bytes encode_table_details(const TableDetails& details);
std::optional<TableDetails> decode_table_details(ByteView bytes);

double get_total_mw(const TableDetails& details, std::span<const FeederId> feeders);

/// What a table states about a set of contingencies before they occur.
enum class Assurance : std::uint8_t {
  /// Its entry leaves the grid secure.
  verified,
  alarmed,
  /// The set is larger than those that the table verifies, so its entry may be insecure.
  unverified,
};
inline constexpr std::array<std::string_view, 3> assurance_names = {"verified", "alarmed",
                                                                    "unverified"};

Assurance get_assurance(const TableDetails& details, std::span<const ContingencyId> contingencies);

/// The model that vouches for a verified set: "ac" for a single whose very entry has also passed
/// the AC check, and otherwise "dc". It is "none" for a set that is not verified.
std::string_view get_vouching_model(const TableDetails& details,
                                    std::span<const ContingencyId> contingencies,
                                    Assurance assurance);
/// The same for every single.
std::vector<std::string_view> list_vouching_models(const TableDetails& details);

/// Whether the contingencies contain an alarmed case or group, or exceed the cascade limits.
bool is_alarmed(const TableDetails& details, std::span<const ContingencyId> contingencies);

}  // namespace ras
