#pragma once

// What the substations open together when each applies the local default's rule. feeder_kw is by
// FeederId, and is 0 for an open feeder.

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/settings.hpp"
#include "scheme/table/default_rule.hpp"

namespace ras {

std::vector<std::int32_t> convert_loads_to_kw(std::span<const double> feeder_mw);

/// The loss of an element that carries power_mw, as if it were armed.
DefaultLoss make_studied_loss(ContingencyId contingency, double power_mw);

/// The feeders that the losses open, in ascending order. They occur in close succession.
std::vector<FeederId> get_default_entry(const LocalDefault& local_default,
                                        std::span<const DefaultLoss> losses,
                                        std::span<const std::int32_t> feeder_kw,
                                        const DefaultState& state = {});

/// A share opens the feeder once the further loss of supply exceeds loss_kw.
struct DueFeeder {
  std::int64_t loss_kw = 0;
  FeederId feeder = 0;

  auto operator<=>(const DueFeeder&) const = default;
};

/// The feeders of one zone that the shares open within two passes of the stack, in ascending order.
std::vector<DueFeeder> list_due_feeders(const DefaultCommon& common, const DefaultZone& zone,
                                        std::span<const std::int32_t> feeder_kw,
                                        const DefaultState& state = {});

/// The shares that exceed the load of their substation's closed feeders on the main island, whose
/// substation is silent, or whose feeders do not fit in the cap of their zone together with its
/// open ones and those that table or the previous one can open. A shed on either may be seen by no
/// later table.
std::vector<StackGap> list_stack_gaps(const LocalDefault& local_default, const GridModel& model,
                                      const GridSnapshot& snapshot, const Settings& settings,
                                      const ArmingTable& table = {});

/// Of a live table's headroom. The rest absorbs the rounding of the shares.
inline constexpr double default_headroom_fraction = 0.9;

/// The state that the measurements imply: the summed loss is the part of the default's headroom
/// that the grid lacks now, and the relief is what the frequency shows.
DefaultState estimate_default_state(const DefaultCommon& common, const GridSnapshot& snapshot,
                                    double live_headroom_mw);

/// The default at nominal load as an arming table, for display. Its entries are exact for singles,
/// and for larger sets without quotas.
ArmingTable make_nominal_table(const LocalDefault& local_default);

/// Adds to each DefaultLoss::shared_kw, for losses that occur together.
std::vector<DefaultLoss> mark_shared_losses(const DefaultCommon& common,
                                            std::span<const DefaultLoss> losses);

}  // namespace ras
