#pragma once

// The local default's rule for one substation; docs/reference/local-default.md specifies it.
//
// Why it cannot cause over-frequency. The losses of supply cover consecutive intervals of the
// stack, whose union does not depend on their order, so the shares shed the summed loss less the
// headroom. Only quotas and whole feeders add a surplus, and they share one budget. Every event is
// charged its relief, whether or not its quotas applied, and an allowance leaves room for the event
// itself and for two that are still in flight. A quota that exceeds its allowance waits until the
// earlier events have arrived, and can then use that room too.

#include <optional>

#include "base/time.hpp"
#include "scheme/table/default_state.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

/// A line that opens later than this after a supply behind it reports only what was left.
inline constexpr Duration max_line_delay = 1s;
/// A supply that has been separated can run for so long before it trips.
inline constexpr Duration max_supply_delay = 30s;

struct DefaultLoss {
  ContingencyId contingency = 0;
  /// As the event reports it.
  std::optional<std::int32_t> power_kw;
  /// A functional test acts as if the contingency were armed.
  bool is_test = false;
  /// What the earlier events for which is_shared_loss holds have added to the summed loss.
  std::int64_t shared_kw = 0;
};

/// The load that one event calls for in one substation.
struct DefaultDemand {
  std::int64_t share_kw = 0;
  std::int64_t quota_kw = 0;
  /// The quota, in place of quota_kw, if the earlier relief exceeds the event's allowance.
  std::int64_t held_quota_kw = 0;
};

/// The substation's share once the gaps are removed from the stack.
StackInterval compute_stack_interval(const DefaultCommon& common,
                                     const DefaultSubstation& substation,
                                     std::span<const StackGap> gaps);
/// Limits each member of interval to its valid range.
void set_stack_interval(const StackInterval& interval, DefaultCommon& common,
                        DefaultSubstation& substation);
/// Applies compute_stack_interval to every substation.
LocalDefault remove_stack_gaps(LocalDefault local_default, std::span<const StackGap> gaps);

/// The part of the substation's share that a summed loss covers. Past its end the stack repeats.
std::int64_t compute_covered_share_kw(const DefaultCommon& common,
                                      const DefaultSubstation& substation, std::int64_t loss_kw);

/// The load of the usable feeders relative to their nominal load; 1,000 if there is none.
std::int64_t compute_load_permille(const DefaultSubstation& substation,
                                   std::span<const std::int32_t> load_kw);

/// The event's power, or an estimate if that is implausible; never negative. loss.contingency must
/// be in common. See apply_default_loss for load_kw.
std::int64_t compute_lost_power_kw(const DefaultCommon& common, const DefaultSubstation& substation,
                                   const DefaultLoss& loss, std::span<const std::int32_t> load_kw);

/// Whether an event reports supply that another one has reported too, because one of them is of a
/// radial line and the other is behind it. delay is from the other's detection to this one's.
bool is_shared_loss(const DefaultCommon& common, ContingencyId contingency, ContingencyId other,
                    Duration delay);
/// What an event with this power adds to the summed loss.
std::int64_t compute_counted_loss_kw(const DefaultContingency& contingency, std::int64_t power_kw);

/// The relief that a measured frequency shows once it has settled.
std::int64_t compute_measured_relief_kw(const DefaultCommon& common, double frequency_hz);

/// The budget that all relief shares: the three largest reliefs, plus the allowance of the largest.
std::int64_t compute_relief_budget_kw(const DefaultCommon& common);

/// Adds the loss to state. load_kw is indexed as substation.feeders, and is at most 0 for a feeder
/// that is open or exports.
DefaultDemand apply_default_loss(const DefaultCommon& common, const DefaultSubstation& substation,
                                 const DefaultLoss& loss, std::span<const std::int32_t> load_kw,
                                 DefaultState& state);

/// Appends the feeders to open to out, and sets their load_kw to 0. carry_kw is the rounding error
/// of the earlier events, and is updated. Allocates nothing if out has room.
void select_default_feeders(const DefaultSubstation& substation, const DefaultDemand& demand,
                            std::span<std::int32_t> load_kw, std::int64_t& carry_kw,
                            std::vector<FeederId>& out);

}  // namespace ras
