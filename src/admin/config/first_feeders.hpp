#pragma once

// A substation's journal and stored local default refer to feeders by ID. `rasctl init` writes
// which feeder has which ID to a file that no change of the model rewrites.

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace ras {

inline constexpr const char* first_feeders_file_name = "first_feeders.bin";

/// Each element's ID and folded name, in the order of the IDs.
using ElementNumbering = std::vector<std::pair<std::uint32_t, std::string>>;

/// Whether the two have different IDs, or one name at different IDs. A rename does neither.
bool is_renumbered(const ElementNumbering& stored, const ElementNumbering& provisioned);

Bytes encode_numbering(const ElementNumbering& numbering);

/// Keeps a copy of the file in data_directory. Throws InputError, and changes nothing, if the
/// feeders have been renumbered since. No effect unless node_directory has a valid file.
void bind_data_to_first_feeders(const std::filesystem::path& node_directory,
                                const std::filesystem::path& data_directory);

}  // namespace ras
