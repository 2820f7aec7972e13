#pragma once

#include <cmath>

#include "field/substation/substation_context.hpp"

namespace ras {

/// Carries out the controllers' orders: make-up, manual shed and restoration.
class OrderExecutor {
 public:
  explicit OrderExecutor(const SubstationContext& context) : context_(context) {}

  /// The order must name only this substation's actuators. Returns false if it is out of date.
  bool execute_order(const BreakerOrder& order, TimePoint now);
  void observe_frequency(const PointSample& frequency, TimePoint now);
  /// Call when the frequency loop sheds. A make-up that cannot have counted that shed is void.
  void refuse_planned_makeups(TimePoint now);
  /// Call at get_deadline, and after a table has arrived or the journal has been written.
  void retry_close_order(TimePoint now);
  TimePoint get_deadline() const { return close_at_; }
  bool has_pending_close() const { return pending_close_.has_value(); }
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now) {
    reclosed_at_ = std::min(reclosed_at_, now);
    withdrawn_until_ = std::min(withdrawn_until_, now);
    void_order_at_ = std::min(void_order_at_, now);
  }

 private:
  bool execute_trip_order(const BreakerOrder& order, TimePoint now);
  void execute_close_order(const BreakerOrder& order, TimePoint now);
  /// Commands those of the order's feeders that have proof or a confirmation.
  void close_feeders(const BreakerOrder& order, TimePoint now);

  const SubstationContext& context_;
  /// A close order that waits for its table, the table's activation or the journal.
  std::optional<BreakerOrder> pending_close_;
  TimePoint close_at_ = no_deadline;
  /// The close orders that expire by this time have been withdrawn.
  TimePoint withdrawn_until_{};
  /// A restoration ends the make-up for every event before it.
  TimePoint reclosed_at_{};
  /// The latest valid measurement, and the lowest recent one with its monotonic time.
  float frequency_hz_ = HUGE_VALF;
  float nadir_hz_ = HUGE_VALF;
  Duration nadir_at_{};
  /// The frequency has made void the make-ups that were issued by this time.
  TimePoint void_order_at_{};
};

}  // namespace ras
