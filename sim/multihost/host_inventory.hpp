#pragma once

// The file that assigns a run's nodes to hosts; docs/reference/scenarios.md describes it.

#include <filesystem>

#include "base/toml_file/toml_file.hpp"
#include "grid/grid_model.hpp"
#include "scheme/protocol/keys.hpp"
#include "sim/emulator/address_plan.hpp"
#include "sim/emulator/host_map.hpp"

namespace ras::sim {

struct HostInventory {
  std::vector<std::string> names;
  /// own_host is not set.
  HostMap hosts;
  /// Every host provisions the same keys from it.
  SecretKey master_secret{};

  /// Returns nullopt for an unknown name.
  std::optional<std::uint32_t> find_host(std::string_view name) const;
};

/// Requires exactly one host for each controller and substation. Throws InputError.
HostInventory load_host_inventory(const std::filesystem::path& path, const GridModel& grid,
                                  const AddressPlan& plan);

}  // namespace ras::sim
