#pragma once

// Invariant: the reports of a radial line and of the supplies behind it add up to what the main
// island has lost. A line states its flow if its table lacks that. A supply that has gone with its
// line states what the line's event has left uncounted, which the entry rule itself gives.

#include "field/detector/loss_detector.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Finds EventRecord::lost_supply_kw for one report; see protocol/radial_supply.hpp.
class LostSupplyFinder {
 public:
  /// The arguments must outlive this. report is not in the event log yet.
  LostSupplyFinder(const LossDetector& losses, const EventLog& events, const TableStore& tables,
                   const EventRecord& report, Instant now);

  /// See Detection for pre_fault_kw.
  std::optional<std::int32_t> find_lost_supply_kw(std::optional<std::int32_t> pre_fault_kw) const;

 private:
  /// A flow up to this multiple of the one that an entry assumes is within the entry's margins.
  static constexpr double max_flow_ratio = 1.1;
  /// The telemetry of a snapshot can lag a change of the grid by this much.
  static constexpr Duration max_telemetry_lag = 2s;

  /// The openings of the radial lines in front of the report's element.
  struct Separation {
    /// The latest one.
    const EventRecord* line = nullptr;
    /// The largest flow that they have reported.
    double flow_kw = 0;
    /// The supply that their events have counted, and that the report's table counts for them.
    double shed_kw = 0;
    double open_kw = 0;
    /// A change of the supply since then can be missing from those.
    TimePoint measured_at{};
    /// The report is of a further line.
    bool is_of_line = false;
    /// Each has reported a flow into the area, so their opening has left a surplus.
    bool is_feeding_area = true;
  };

  bool has_returned_since(ContingencyId contingency, TimePoint time) const;

  // lost_supply.cpp: the report is of a line.
  std::optional<std::int32_t> find_line_loss_kw(std::optional<std::int32_t> pre_fault_kw) const;
  /// The supply in the table of a parallel line whose report has relied on this line, or 0.
  std::int32_t find_bypassed_supply_kw(const RadialSupply& supply) const;
  /// The part of the line's flow that has had its shed, or has returned as a surplus.
  double sum_excluded_flow_kw(const RadialSupply& supply) const;

  // separated_supply.cpp: the report is of an element behind a line.
  /// Absent if no line's event accounts for the report, or if the table's rule counts it rightly.
  std::optional<std::int32_t> find_uncounted_kw() const;
  Separation find_separation() const;
  void add_line(const EventRecord& line, Separation& separation) const;
  /// Whether the element has supplied the main island again since the line opened.
  bool is_reconnected(const EventRecord& line) const;
  /// Whether the element's output was falling when the line opened.
  bool was_running_down(const Separation& separation) const;
  /// The share of the report's loss that is left if the lines' events count counted_kw.
  double compute_missing_share(const Separation& separation, double counted_kw) const;
  /// Whether the element's latest event is a recovery that is open against table_.
  bool has_open_recovery() const;

  const LossDetector& losses_;
  const EventLog& events_;
  const TableStore& tables_;
  const EventRecord& report_;
  Instant now_;
  /// The table that the report uses; null on the local default.
  const CachedTable* table_;
};

}  // namespace ras
