#pragma once

// A surplus is load that is shed beyond the supply that was lost. It raises the frequency.

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// The load of a shed can exceed its measured value by this factor.
inline constexpr double max_load_growth = 1.03;

/// The largest surplus that keeps the frequency within nominal plus get_max_rise_hz, if it starts
/// within its ordinary wander. It allows for drift of the shed load.
double compute_quiet_surplus_mw(const GridModel& model, const GridSnapshot& snapshot);

/// The same from the measured frequency and its trend, which reflects the sheds that are over about
/// 0.5 s old, and from the younger recent_imbalances. It includes any deficit, and is 0 if the
/// limit will be reached anyway.
double compute_measured_surplus_mw(const GridModel& model, const GridSnapshot& snapshot);

/// The slowest frequency meter shows a shed only gradually. Returns the part of the imbalance that
/// the snapshot's trend can still lack, dated so that the functions here add it to the trend.
Imbalance apply_meter_lag(const GridSnapshot& snapshot, Imbalance imbalance);

/// What a table may promise for its life: the smaller of the two, less reserved_surplus_mw.
double compute_safe_surplus_mw(const GridModel& model, const GridSnapshot& snapshot);

/// How far the recent losses will take the frequency below nominal, from frequency_trend and
/// the younger recent_imbalances; nullopt if they do not determine the deficit.
std::optional<double> predict_max_drop_hz(const GridModel& model, const GridSnapshot& snapshot);

/// frequency_trend, or a steady frequency_hz if that is absent.
FrequencyTrend estimate_frequency_trend(const GridModel& model, const GridSnapshot& snapshot);

/// The largest step of load that keeps the drop within max_drop_hz, on top of the present deficit.
double compute_max_pickup_mw(const GridModel& model, const GridSnapshot& snapshot,
                             double max_drop_hz);

}  // namespace ras
