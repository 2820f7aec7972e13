#pragma once

// The files that describe a grid, for `init` and `model`.

#include "admin/rasctl/register_files.hpp"

namespace ras::rasctl {

struct SchemeFiles {
  std::string grid_file;
  CaseOverrides overrides;
  std::string feeders_file;
  std::string contingencies_file;
  std::string groups_file;
  std::string ratings_file;
  std::string units_file;
  std::optional<double> max_generation_trip_mw;
  std::string priorities_file;
  std::string encoding;
};

/// An option for each file but the priorities, which are no part of the model.
void add_model_options(CLI::App& command, SchemeFiles& files);

/// The case, or base if there is none, with the equipment and the settings of the registers.
/// What a case does not state comes from base, unless that is empty.
std::pair<GridModel, Settings> load_scheme(const SchemeFiles& files, const GridModel& base = {});

}  // namespace ras::rasctl
