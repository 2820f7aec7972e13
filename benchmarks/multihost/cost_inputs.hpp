#pragma once

#include "grid/grid_model.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// A multiple of the rated substations, zones and feeders, with 8% of the feeders protected at
/// random. The generator's regular pattern would compress too well.
GridModel generate_irregular_grid(std::uint32_t multiple);

Authenticator make_authenticator(NodeId node);

struct SealedTable {
  std::vector<Bytes> datagrams;
  /// The bytes of each section's datagrams: the common section, then the zones.
  std::vector<std::size_t> section_sizes;
};

/// The datagrams of a push on one plane.
SealedTable seal_table(TableImage image);

}  // namespace ras
