#pragma once

// What a whole grid file means for the model in service that it replaces.

#include "admin/rasctl/scheme_files.hpp"

namespace ras::rasctl {

struct Rename {
  std::string kind;
  std::size_t id = 0;
  std::string name;
};

/// A deployment's authority/grid.json has the IDs of the nodes' files, so its elements are
/// recognized by ID. Returns the renames that give current its names; none for any other file.
/// Throws InputError if the two use an ID for different equipment.
std::vector<Rename> list_deployed_renames(const GridModel& current, const std::string& grid_file);

/// The revision that a deployment's authority/grid.json was written for; nullopt for any other
/// file.
std::optional<std::uint64_t> find_deployed_revision(const std::string& grid_file);

/// Gives each feeder the protection and the stage that it has in current, unless table has that
/// column. table is the feeder register of proposed, or null.
void keep_feeder_values(const GridModel& current, const CsvTable* table, GridModel& proposed);

/// A case names a substation after its first bus, which can change. One whose name current lacks
/// takes the name of the substation, of those that the case lacks, with which it shares the most
/// keys of buses. Returns a note for each.
std::vector<std::string> keep_substation_names(const GridModel& current, GridModel& imported);

/// Gives imported the zones of current. A new substation joins the zone of a neighbour.
void keep_zones(const GridModel& current, GridModel& imported);

/// Replaces the values that the import of the case has assumed with those of current, for the
/// elements that both have. Throws InputError if the case contradicts one.
void keep_commissioned_values(const GridModel& current, const SchemeFiles& files,
                              GridModel& imported);

/// Throws InputError if proposed, which files.grid_file describes, would discard a register, or
/// would give an ID that a node can have to other equipment.
void check_grid_replacement(const GridModel& current, const GridModel& proposed,
                            const SchemeFiles& files);

}  // namespace ras::rasctl
