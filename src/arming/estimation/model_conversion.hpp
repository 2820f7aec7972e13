#pragma once

// Carries what was made for one grid model over to a successor (grid/change/model_merge.hpp).

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/settings.hpp"
#include "arming/types/table_details.hpp"

namespace ras {

// The entries stay as they are. To the table, an added feeder, generator or contingency is out of
// service.
void extend_details(const GridModel& successor, TableDetails& details);
void extend_table(const GridModel& successor, ComputedTable& computed);

/// Retired elements are open, and added ones have their nominal state.
GridSnapshot convert_snapshot(const GridModel& model, const GridModel& successor,
                              GridSnapshot snapshot, bool are_added_feeders_sheddable);

/// settings are for a model of feeder_count feeders. The elements that have been added since get
/// their values in later.
Settings extend_settings(std::size_t feeder_count, Settings settings, const Settings& later);

/// Added elements get the default settings, and added zones are shed last. No asset loses an
/// exemption. One that successor marks as protected becomes so. One that enters service is
/// unclassified if the keys cannot tell it from a retired asset that has an exemption.
Settings convert_settings(const GridModel& model, const GridModel& successor,
                          const Settings& settings);

/// Like convert_settings, but added elements get their values in later, the settings for successor.
/// An asset has the exemptions of both.
Settings recover_settings(const GridModel& model, const GridModel& successor,
                          const Settings& settings, const Settings& later);

}  // namespace ras
