#pragma once

// The dynamic data of a RAW case's machines.

#include "grid/import/grid_case.hpp"
#include "grid/import/psse/governor_models.hpp"

namespace ras {

struct MachineDynamics {
  /// Both on the machine's base. 0 for a machine with no supported model.
  double inertia_constant_s = 0;
  double damping_pu = 0;
  /// It refers to the text of the file.
  std::optional<PsseRecord> governor;
};

/// Returns the dynamics by generator, and adds notes for what it ignores. Throws InputError naming
/// source_name, the line and the machine.
std::vector<MachineDynamics> parse_dyr_file(std::string_view text, std::string_view source_name,
                                            const GridCase& source,
                                            std::vector<std::string>& notes);

}  // namespace ras
