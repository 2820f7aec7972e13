#pragma once

// The closed loop behind every shed.
//
// Each check compares a demand's committed MW with the most that can have been shed for it: what
// has opened, what is still commanded, and what is not known. It orders the difference. An order
// joins the commanded feeders, and takes effect only if no other was committed since its plan. So
// no load is replaced twice or without evidence, and nothing has to be revoked.

#include "controller/backup_shed/makeup_plan.hpp"
#include "controller/estimation/infeed_meter.hpp"
#include "controller/tables/details_cache.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

class MakeupPlanner {
 public:
  MakeupPlanner(const ControllerContext& context, const EventRegistry& registry,
                DetailsCache& details_cache)
      : context_(context),
        registry_(registry),
        details_cache_(details_cache),
        infeed_meter_(context) {}

  void adopt_model() { infeed_meter_.adopt_model(); }
  void advance(TimePoint now);
  void handle_result(ComputationResult result, TimePoint now);
  /// Whether an order that the state does not show yet can still take effect.
  bool has_pending_order(TimePoint now) const;

 private:
  /// Adds the demand to the shortfalls and connected_mw of inputs, unless it is being restored.
  void measure_shortfall(const ShedDemand& demand, std::span<const ShedDemand> demands,
                         MakeupInputs& inputs, TimePoint now);
  /// inputs has its shortfalls and connected_mw.
  void start_plan(MakeupInputs inputs, TimePoint now);
  /// For a demand that has ended: clears its alarm, and returns its surplus to the tables.
  void release_deferred_load(const ShedDemand& demand) const;
  TimePoint get_latest_order_time() const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  DetailsCache& details_cache_;
  InfeedMeter infeed_meter_;
  /// Under two slow ticks, so that a tick's jitter does not skip a check.
  RateLimit checks_{timing::arrival_bound + 5ms};
  /// A shortfall that has not changed is planned for again at this rate, as the grid changes.
  RateLimit reviews_{500ms};
  double planned_missing_mw_ = 0;
  TimePoint planned_at_{};
  /// The time of the latest committed event or order, and how long it took to commit. The next
  /// order lives that much longer.
  TimePoint last_proposed_at_{};
  Duration commit_time_{};
  bool is_computing_ = false;
  /// Of the latest order with feeders that this controller has proposed.
  TimePoint order_issued_at_{};
  TimePoint order_expires_at_{};
  /// Of the settings that the latest plan obeys.
  std::uint64_t planned_revision_ = 0;
};

}  // namespace ras
