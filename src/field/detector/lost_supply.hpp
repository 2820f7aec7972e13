#pragma once

#include "field/detector/loss_detector.hpp"
#include "field/table_store.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// Finds EventRecord::lost_supply_kw for a detector's reports; see protocol/radial_supply.hpp.
class LostSupplyFinder {
 public:
  /// The arguments must outlive this.
  LostSupplyFinder(const LossDetector& losses, const EventLog& events, const TableStore& tables)
      : losses_(losses), events_(events), tables_(tables) {}

  /// report is not in the event log yet. See Detection for pre_fault_kw.
  std::optional<std::int32_t> find_lost_supply_kw(const EventRecord& report,
                                                  std::optional<std::int32_t> pre_fault_kw,
                                                  Instant now) const;

 private:
  /// Whether the report is of a supply for which a radial line's event has just shed.
  bool is_separated(const EventRecord& report, Instant now) const;
  /// Whether the entry for the line's event, on the table, has shed for all that the line carried.
  bool is_shed_for(const EventRecord& line, const CachedTable& table) const;
  /// The supply in the table of a parallel line whose report has relied on this line, or 0.
  std::int32_t find_bypassed_supply_kw(const RadialSupply& supply, const CachedTable& table) const;
  bool has_returned_since(ContingencyId contingency, TimePoint time, Instant now) const;

  const LossDetector& losses_;
  const EventLog& events_;
  const TableStore& tables_;
};

}  // namespace ras
