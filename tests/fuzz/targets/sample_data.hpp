#pragma once

// Small valid objects from which the seeds are encoded.

#include "grid/grid_model.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras::fuzz {

/// When version 5 is active.
inline constexpr TimePoint sample_time{10'500ms};
/// The number of substations of the sample grid. As many detectors have keys.
inline constexpr std::uint32_t sample_node_count = 6;

const GridModel& get_sample_grid();
/// One zone, ten feeders and three contingencies.
ArmingTable make_sample_table();
TableId make_sample_table_id(Version version);
/// One or more of each type but TableFragment and FragmentRelay.
std::vector<Message> make_sample_messages();
KeyRing make_sample_keys(NodeId node);

}  // namespace ras::fuzz
