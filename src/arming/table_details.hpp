#pragma once

#include "arming/arming_alarm.hpp"
#include "arming/case_list.hpp"
#include "common/bytes.hpp"
#include "table/arming_table.hpp"

namespace ras {

/// The single entry of one contingency, as if it were armed.
struct ContingencyDetails {
  /// The power through its element.
  float flow_mw = 0;
  /// The least shed that secures the grid; with a shortfall, an estimate.
  float required_mw = 0;
  float armed_mw = 0;
  /// Positive if the entry leaves the grid insecure.
  float shortfall_mw = 0;
  std::uint32_t feeder_count = 0;

  bool operator==(const ContingencyDetails&) const = default;
  RAS_FIELDS(flow_mw, required_mw, armed_mw, shortfall_mw, feeder_count)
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
  /// The total import, and the largest for which the loss of any one interconnector is covered.
  float import_mw = 0;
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

  bool operator==(const TableDetails&) const = default;
  RAS_FIELDS(feeder_kw, unavailable_feeders, zone_sheddable_mw, zone_costs, generator_mw,
             open_generators, open_branches, contingencies, constraints, alarmed_cases,
             verified_case_count, balance_headroom_mw, import_mw, safe_import_limit_mw, alarms,
             max_verified_size, reclosing_feeders, zone_drifts, cascade_limits)
};

struct ComputedTable {
  ArmingTable table;
  TableDetails details;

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

/// Whether the contingencies contain one of the alarmed cases, or exceed the cascade limits.
bool is_alarmed(const TableDetails& details, std::span<const ContingencyId> contingencies);

}  // namespace ras
