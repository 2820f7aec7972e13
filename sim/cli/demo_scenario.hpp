#pragma once

#include <filesystem>

namespace ras::sim {

/// The installed rated scenario or, saying so, the small one if the host cannot carry that.
std::filesystem::path choose_demo_scenario();

}  // namespace ras::sim
