#pragma once

// What the three daemons have in common.

#include <filesystem>
#include <functional>
#include <string>

#include "scheme/protocol/node_clock.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// Reads both clocks, again if the thread was interrupted between the two.
ClockReading read_clocks();

/// Throws InputError, naming the path.
TableImage load_table_image(const std::filesystem::path& path);

/// Parses the command line and calls run_node with the path of node.toml. Returns the exit status:
/// 0 after a signal, 2 for invalid arguments or configuration, and 1 for any other failure.
int run_daemon_program(int argument_count, char** arguments, const std::string& description,
                       const std::function<void(const std::filesystem::path&)>& run_node);

}  // namespace ras
