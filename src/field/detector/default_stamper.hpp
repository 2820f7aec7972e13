#pragma once

#include <map>
#include <utility>

#include "field/detector/loss_detector.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/default_layout.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Gives the reports that name no table their DefaultStart; see protocol/default_layout.hpp.
class DefaultStamper {
 public:
  struct Supply {
    /// In the last table that had it in service.
    std::int32_t power_kw = 0;
    /// This detector measured a negative power meanwhile.
    bool is_inverted = false;
    /// Of a radial line: the sign of its power while it supplies the main island, or 0 if the table
    /// has not stated that. Absent for a unit or an interconnector.
    std::optional<std::int32_t> direction;
    /// As in the last table that had it in service.
    std::optional<ContingencyId> radial_line;

    RAS_FIELDS(power_kw, is_inverted, direction, radial_line)
  };

  /// What the detector's journal keeps.
  struct State {
    /// The last local default that has been fetched; absent for the provisioned one.
    std::optional<TableId> default_table;
    /// Present if the last table had gaps.
    std::optional<std::uint32_t> gap_layout;
    /// The last table's snapshot time, or 0 if there has been none, and its summed loss.
    TimePoint base_time{};
    std::int64_t base_kw = 0;
    std::map<ContingencyId, Supply> supplies;
    /// The preferred reports of supplies from base_time on.
    std::vector<EventRecord> losses;
    /// As in the last table's header.
    std::vector<ContingencyId> island_contingencies;

    RAS_FIELDS(default_table, gap_layout, base_time, base_kw, supplies, losses,
               island_contingencies)
  };

  explicit DefaultStamper(const TableId& provisioned_default)
      : provisioned_default_(provisioned_default) {}

  void restore_state(State state);
  const State& get_state() const { return state_; }
  /// Whether the state needs a write that no earlier call has asked for.
  bool take_change() { return std::exchange(has_changed_, false); }

  void set_default_table(const TableId& table);
  /// table is the newest version.
  void rebase(const CachedTable& table);
  /// Call it only while a table is usable. sample is of a contingency.
  void observe_power(const PointSample& sample);
  void add_report(const EventRecord& report);

  /// Whether the detector has ever held a table.
  bool has_base() const { return state_.base_time != TimePoint{}; }
  /// Whether the state is from a journal, and no table has had its snapshot since started_at. It
  /// can then lack the losses from while the detector was down.
  bool may_lack_losses(TimePoint started_at) const {
    return is_restored_ && state_.base_time < started_at;
  }
  /// Whether the last table had the contingency outside the main island.
  bool is_on_other_island(ContingencyId contingency) const {
    return std::ranges::binary_search(state_.island_contingencies, contingency);
  }
  /// The local default deducts the supplies that were lost just before their radial line, so the
  /// line's report must have exactly those in its flow. Returns line.power_kw with that correction.
  /// latest_kw is Detection::power_kw.
  std::optional<std::int32_t> find_line_flow_kw(const EventRecord& line, std::int32_t latest_kw,
                                                const LossDetector& losses, Instant now) const;
  /// Absent without has_base. The substations then use their own sums.
  std::optional<DefaultStart> make_start(const EventRecord& event) const;
  /// The same, with the event's start in roster unless that is null.
  std::optional<DefaultStart> make_start(const EventRecord& event, const RosterSummary* roster,
                                         const EventLog& events) const;

 private:
  void update_gap_layout();
  void update_supply(const CachedTable& table, ContingencyId id);
  bool is_behind(ContingencyId contingency, ContingencyId line) const;
  /// Whether the local default deducts the loss from the line's.
  bool is_shared_with_line(const EventRecord& loss, const EventRecord& line) const;
  /// The supply that the report's element has lost.
  std::int64_t compute_own_loss_kw(const EventRecord& report) const;
  /// What the report adds to the sum: a radial line and the supplies behind it are one loss.
  std::int64_t compute_loss_kw(const EventRecord& report) const;

  TableId provisioned_default_;
  State state_;
  /// The default that the newest table names, and that table's layout.
  std::optional<std::pair<TableId, std::uint32_t>> table_layout_;
  std::int64_t written_base_kw_ = 0;
  bool has_changed_ = false;
  bool is_restored_ = false;
};

}  // namespace ras
