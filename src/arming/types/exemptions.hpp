#pragma once

// An exemption, protected or inhibited, belongs to an asset (grid/asset_keys.hpp). Only a change of
// the settings that names the asset lifts it. Settings list every ID that an exempt asset has had,
// so that a substation which still has the earlier bay spares it too.

#include "arming/types/settings.hpp"
#include "grid/asset_keys.hpp"

namespace ras {

using FeederList = std::vector<FeederId> Settings::*;
inline constexpr std::array<FeederList, 2> exemption_lists = {&Settings::protected_feeders,
                                                              &Settings::inhibited_feeders};

/// Adds or removes a feeder, keeping the ascending order.
void set_membership(std::vector<FeederId>& feeders, FeederId feeder, bool is_member);

/// Changes one of exemption_lists for every ID of the asset. Setting protected_feeders, to either
/// value, classifies the asset.
void set_exemption(const Asset& asset, FeederList list, bool is_exempt, Settings& settings);
/// Protects an asset until it is classified. Has no effect on one that is already protected.
void mark_unclassified(const Asset& asset, Settings& settings);

/// An inhibit outlasts the unit's registration, so that no change of the model lifts it.
void set_unit_inhibit(UnitId unit, bool is_inhibited, Settings& settings);

/// Gives each generator that enters service in successor the inhibit of its asset: that of the
/// generator with its key. If an inhibited one leaves service with no such successor, the
/// registered units that enter with no key of their own can be that machine, and are inhibited.
void carry_unit_inhibits(const GridModel& model, const GridModel& successor, Settings& settings);

/// Replaces the exemptions of settings with those of source.
void copy_exemptions(const Settings& source, Settings& settings);
/// Adds those of source.
void add_exemptions(const Settings& source, Settings& settings);

/// Gives every ID of each asset the exemptions of the ID that it has in service in model, or those
/// of any of its IDs if it has none. assets are of model, or of a successor.
void spread_exemptions(const GridModel& model, const AssetIndex& assets, Settings& settings);

/// apply_settings_patch for an operator's change. An array of feeders replaces the exemptions of
/// the assets in service only. An object, such as {"H-17": false}, changes assets by their keys.
/// Throws InputError, also for a retired ID that an array adds, and for a new inhibit of a unit
/// that is not registered.
Settings apply_settings_change(const GridModel& model, const Settings& settings,
                               const nlohmann::json& patch);

/// The patch with which apply_settings_change turns current into changed.
nlohmann::json make_settings_patch(const GridModel& model, const Settings& current,
                                   const Settings& changed);

}  // namespace ras
