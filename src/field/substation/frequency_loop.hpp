#pragma once

#include "field/substation/default_engine.hpp"
#include "field/substation/deficit_estimator.hpp"
#include "field/substation/substation_context.hpp"

namespace ras {

/// Sheds for a deficit that is heading for the under-frequency stages, whatever its cause. It needs
/// no leader, table or event.
///
/// All substations see one frequency, so they estimate about the same deficit, and each sheds its
/// own part of it. No part depends on what another substation holds or has done, and the parts are
/// spread over the whole grid, so that neither a dead zone nor one zone's swing decides the total.
class FrequencyLoop {
 public:
  /// The arguments must outlive this.
  FrequencyLoop(const SubstationContext& context, DefaultEngine& local_default);

  /// Call for the event of each notice.
  void observe_event(const EventRecord& event, TimePoint now);
  /// Returns whether the loop has called for a shed, even one that rounds to no feeder here.
  bool shed_deficit(const PointSample& frequency, TimePoint received_at, TimePoint now);
  /// Call at a release of the outputs: the earlier sheds of this excursion were blocked.
  void discard_sheds() {
    estimator_.discard_last_shed();
    carry_kw_ = deficit_sum_kw_ = 0;
  }

 private:
  bool is_counted(const EventRecord& event) const;
  void add_reported_losses(TimePoint now);
  /// The load of the feeders that the loop has commanded, and that are not measured closed.
  std::int64_t sum_open_kw() const;

  const SubstationContext& context_;
  DefaultEngine& local_default_;
  DeficitEstimator estimator_{local_default_.get_common()};
  /// The recent events that estimator_ has been given.
  std::vector<EventRecord> counted_events_;
  /// The sum of this excursion's deficits, and the rounding error of their sheds.
  std::int64_t deficit_sum_kw_ = 0;
  std::int64_t carry_kw_ = 0;
  /// Both are monotonic. The second is when the breakers of the last late event are open.
  Duration shed_at_{};
  Duration late_shed_at_{};
};

}  // namespace ras
