#pragma once

// The command-line options that every program that imports a case shares.

#include <CLI/CLI.hpp>
#include <charconv>

#include "grid/import/case_import.hpp"

namespace ras {

/// Returns the group that holds them.
inline CLI::App* add_import_flags(CLI::App& command, CaseOverrides& overrides) {
  CLI::App* group = command.add_option_group("Import of a MATPOWER or PSS/E case");
  group
      ->add_option("--nominal-frequency,--nominal-hz", overrides.nominal_hz,
                   "In Hz; the under-frequency stages and the limits scale with it. "
                   "By default that of a RAW case, or else 50")
      ->check(CLI::Range(CaseOverrides::min_nominal_hz, CaseOverrides::max_nominal_hz));
  const auto add_interconnectors = [&overrides](const std::vector<std::string>& names) {
    for (const std::string& name : names) {
      std::uint32_t row = 0;
      const char* const end = name.data() + name.size();
      if (const auto result = std::from_chars(name.data(), end, row);
          result.ec == std::errc{} && result.ptr == end) {
        overrides.interconnector_rows.push_back(row);
      } else {
        overrides.interconnector_keys.push_back(name);
      }
    }
  };
  group
      ->add_option_function<std::vector<std::string>>(
          "--interconnector", add_interconnectors,
          "Imports with no inertia or governor: rows of mpc.gen from 1, or BUS_ID in a RAW case")
      ->default_str("")
      ->delimiter(',');
  group->add_option("--dynamics", overrides.dynamics_file, "The DYR file of a RAW case");
  group->add_option("--substation-register", overrides.substations_file,
                    "Each bus's substation and zone, as CSV");
  group
      ->add_option("--case-encoding", overrides.encoding,
                   "Of a RAW case and its DYR file, such as WINDOWS-1252")
      ->capture_default_str();
  group->add_flag("--raise-ratings", overrides.raises_ratings,
                  "Rate each branch that the case loads above 95% at 115% of its flow");
  return group;
}

}  // namespace ras
