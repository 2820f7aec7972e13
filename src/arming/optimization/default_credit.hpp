#pragma once

// A live table cannot command a degraded substation, but it can foresee its shed. The table arms
// exactly those feeders, and counts them, so the substations together shed the entry.

#include "arming/optimization/default_entry.hpp"
#include "arming/optimization/shed_order.hpp"
#include "arming/types/table_details.hpp"

namespace ras {

class DefaultCredit {
 public:
  /// Nothing is credited if default_table is null or has no LocalDefault.
  DefaultCredit(const ComputedTable* default_table, const GridModel& model,
                const GridSnapshot& snapshot, const Settings& settings,
                std::span<const double> feeder_mw, double headroom_mw);
  DefaultCredit() = default;

  /// What the degraded substations open for one contingency, as if it were armed.
  std::vector<FeederId> list_single_feeders(ContingencyId contingency, double power_mw) const;
  /// In the order in which they open. The deficit is the loss less the table's headroom_mw.
  std::vector<CreditedFeeder> list_balance_feeders() const;

 private:
  /// Has the degraded substations only, in one zone.
  LocalDefault degraded_{.zones = {DefaultZone{}}};
  double headroom_mw_ = 0;
  DefaultState state_;
  std::vector<std::int32_t> feeder_kw_;
};

}  // namespace ras
