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

/// Throws InputError if proposed, which files.grid_file describes, would discard a register, or
/// would give an ID that a node can have to other equipment.
void check_grid_replacement(const GridModel& current, const GridModel& proposed,
                            const SchemeFiles& files);

}  // namespace ras::rasctl
