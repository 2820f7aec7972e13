#pragma once

// scheme.toml: the layout and the WAN routes. It omits what differs between the substations of a
// zone, so that they share one file.

#include "base/toml_file/toml_file.hpp"
#include "config/node_config.hpp"

namespace ras {

inline constexpr std::uint32_t max_controller_count = 7;

struct SchemeFile {
  SchemeLayout layout;
  /// Without listen, which is in node.toml.
  WanConfig wan;
};

SchemeFile load_scheme_file(const std::filesystem::path& path);
std::string format_scheme_file(const SchemeLayout& layout, const WanConfig& wan);

/// "substation:17".
NodeId parse_node(const TomlValue& value);
/// ["ADDRESS:PORT", "ADDRESS:PORT"], for planes A and B.
PlaneEndpoints parse_plane_endpoints(const TomlValue& value);
/// The table's optional key unicast_rate_mbit_s.
double parse_unicast_rate(const TomlValue& table);
std::string format_plane_endpoints(const PlaneEndpoints& endpoints);

}  // namespace ras
