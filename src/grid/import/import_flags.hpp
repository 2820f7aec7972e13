#pragma once

// The command-line options that every program with a MATPOWER import shares.

#include <CLI/CLI.hpp>

#include "grid/import/matpower_import.hpp"

namespace ras {

/// Returns the group that holds them.
inline CLI::App* add_import_flags(CLI::App& command, CaseOverrides& overrides) {
  CLI::App* group = command.add_option_group("MATPOWER import");
  group
      ->add_option("--nominal-frequency,--nominal-hz", overrides.nominal_hz,
                   "In Hz; the under-frequency stages and the limits scale with it")
      ->check(CLI::Range(CaseOverrides::min_nominal_hz, CaseOverrides::max_nominal_hz))
      ->capture_default_str();
  group
      ->add_option("--interconnector", overrides.interconnector_rows,
                   "Rows of mpc.gen, from 1, that are imports with no inertia or governor")
      ->default_str("")
      ->delimiter(',');
  group->add_flag("--raise-ratings", overrides.raises_ratings,
                  "Rate each branch that the case loads above 95% at 115% of its flow");
  return group;
}

}  // namespace ras
