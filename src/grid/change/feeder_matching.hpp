#pragma once

// The part of grid/change/model_merge.hpp that recognizes feeders and their assets.

#include "grid/change/model_merge.hpp"

namespace ras {

/// The ID of each feeder of proposed. A feeder keeps its ID if it has
///
/// 1. the same asset key, substation and name, or else
/// 2. the same substation and name, and no key or one that replaces a generated key, or else
/// 3. the same key and substation, and neither its old nor its new name is another feeder's there.
///    If one is, the names are those of bays, and the asset has moved to another breaker.
///
/// Throws InputError if that is ambiguous, or if a feeder in service would lose its supplied key.
IdMap match_feeders(const GridModel& current, const GridModel& proposed,
                    const IdMap& substation_ids);

/// successor has the feeders of a proposed model at their IDs. Gives those that state no key the
/// one that they have in current, and gives a replaced key's successor to every ID of its asset.
void merge_asset_keys(const GridModel& current, const IdMap& ids, GridModel& successor);

/// For a file without keys. stated_ids has the ID that the file gives each feeder, if any. A feeder
/// with the ID and the name of one that proposed lacks is that asset at another substation, and
/// gets its key.
void identify_moved_feeders(const GridModel& current,
                            const std::vector<std::optional<FeederId>>& stated_ids,
                            GridModel& proposed);
/// For a grid file, in which a feeder's index is its ID.
void identify_moved_feeders(const GridModel& current, GridModel& proposed);

}  // namespace ras
