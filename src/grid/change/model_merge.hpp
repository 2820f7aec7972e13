#pragma once

// Derives the successor of a model. A successor has every ID of its predecessor, for the same piece
// of equipment at the same substation. So nodes that are on different revisions never disagree on
// what an ID means. They differ only in which IDs they know.

#include "grid/grid_model.hpp"

namespace ras {

/// Returns proposed with the IDs of current. What it adds is appended, and what it lacks is
/// retired. Both must be valid, and may list their elements in any order.
///
/// | element | is identified by |
/// | zone, substation | its name |
/// | feeder | its substation, and its name or its asset key (feeder_matching.hpp) |
/// | branch | its two substations, and its position among those between them (branch_direction.hpp)
/// | | generator, bus, detector site | its substation, and its position among those there | |
/// contingency | its branch or generator |
///
/// Throws InputError if that is ambiguous.
GridModel merge_model(const GridModel& current, const GridModel& proposed);

/// For each element of a proposed model, its ID in the successor.
using IdMap = std::vector<std::uint32_t>;

struct IdMaps {
  IdMap zones;
  IdMap substations;
  IdMap buses;
  IdMap branches;
  IdMap generators;
  IdMap feeders;
  IdMap detector_sites;
  IdMap contingencies;
};

/// The IDs that merge_model assigns.
IdMaps match_models(const GridModel& current, const GridModel& proposed);

/// Returns earlier, a predecessor of current, with the elements that were added since as retired.
GridModel restore_model(const GridModel& current, GridModel earlier);

/// Whether each ID of earlier has the same substation in later, and each contingency the same
/// element.
bool keeps_ids(const GridModel& earlier, const GridModel& later);

/// Renames a zone, substation or feeder, so that a merge recognizes it. The kind "asset" replaces
/// the asset key of the feeder id. Throws InputError.
void rename_element(GridModel& model, std::string_view kind, std::size_t id,
                    const std::string& name);

}  // namespace ras
