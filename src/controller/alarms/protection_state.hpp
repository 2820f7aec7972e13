#pragma once

// What would happen if an element were lost now, given the table and the health of the field.

#include "arming/reporting/arming_matrix.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

class ReplicatedState;

enum class ProtectionState : std::uint8_t { on_table, on_default, unprotected, out_of_service };
inline constexpr std::array<std::string_view, 4> protection_state_names = {
    "protected", "on_default", "unprotected", "out_of_service"};

struct Protection {
  ProtectionState state = ProtectionState::on_table;
  /// Empty if the state is on_table, or the element is merely open.
  std::string reason;

  bool operator==(const Protection&) const = default;
};

/// Such an element can have an entry, in case it returns and trips before the next table.
bool is_out_of_service(const GridModel& model, const ComputedTable& computed,
                       ContingencyId contingency);

/// Whether an opening at some end of the element may cause no event.
bool is_undetectable(const GridModel& model, const FieldHealth& field, ContingencyId contingency);
/// Unlike is_undetectable, false for a line that is still watched at one end.
bool is_detection_lost(const GridModel& model, const FieldHealth& field, ContingencyId contingency);

/// The targets whose breaker has failed, or whose substation is silent or does not get the events
/// of one of the contingencies.
std::vector<FeederId> list_unreachable_targets(const GridModel& model, const FieldHealth& field,
                                               std::span<const ContingencyId> contingencies,
                                               std::span<const FeederId> targets);

/// The same for units, and those at a degraded substation.
UnitSet list_unreachable_units(const GridModel& model, const FieldHealth& field,
                               std::span<const ContingencyId> contingencies, UnitSet units);

/// By contingency. matrix is that of computed.
std::vector<Protection> assess_protection(const GridModel& model, const ControllerView& view,
                                          const ComputedTable& computed,
                                          const ArmingMatrix& matrix);

/// The state of the worst member, or unprotected if the group's own entry is alarmed.
Protection assess_group(const GridModel& model, std::span<const Protection> protections,
                        std::span<const ContingencyId> members, Assurance assurance);

/// By ProtectionState.
std::array<std::uint32_t, protection_state_names.size()> count_protection_states(
    std::span<const Protection> protections);

/// The table's safe import limit, lowered so that an undetectable import's loss needs no
/// shed, and that no loss needs the unreachable targets in rows, which are the table's or empty.
/// It counts on the shed, so it is unknown if is_monitor_only.
ImportLimit assess_import_limit(const GridModel& model, const FieldHealth& field,
                                const TableDetails& details,
                                std::span<const ArmingMatrix::Row> rows, bool is_monitor_only);

/// breaker_defective, with the failed breakers and the contingencies whose entries need one.
void add_defective_breaker_alarm(const GridModel& model, const ReplicatedState& state,
                                 std::vector<Alarm>& alarms);

/// import_limit_exceeded, if lost detection or unreachable targets have lowered the limit to below
/// the import. details are those of the state's newest table.
void add_import_alarm(const GridModel& model, const FieldHealth& field,
                      const ReplicatedState& state, const TableDetails& details,
                      std::vector<Alarm>& alarms);

}  // namespace ras
