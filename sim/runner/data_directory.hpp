#pragma once

#include <filesystem>

namespace ras::sim {

/// Replaces destination with the files that source held at one instant, although a running
/// process writes to them. An absent source gives an empty destination. Throws std::exception.
void copy_data_directory(const std::filesystem::path& source,
                         const std::filesystem::path& destination);

}  // namespace ras::sim
