#pragma once

#include <fmt/core.h>

#include "history/committed_table.hpp"
#include "provisioning/node_setup.hpp"
#include "sim/deterministic/network.hpp"
#include "sim/deterministic/plant.hpp"
#include "sim/deterministic/process.hpp"

namespace ras::sim::deterministic {

/// Everything in one run. Its course depends only on the seed.
class World {
 public:
  /// With is_verbose, every step of interest is printed to stdout.
  World(std::uint64_t seed, bool is_verbose);
  World(const World&) = delete;
  World& operator=(const World&) = delete;

  TimePoint get_time() const { return scheduler.get_time(); }
  Process& get_process(NodeId node) { return *processes[trace.numbering.get_index(node)]; }
  /// Adds a table to the trace, unless it is there.
  TableTrace& record_table(const StoredTable& table);

  template <typename... Arguments>
  void log(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_verbose) {
      fmt::print("{:11.6f} {}\n", to_run_seconds(get_time()),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  const bool is_verbose;
  Random random;
  Scheduler scheduler;
  Trace trace;

  // What provisioning gives the nodes.
  const GridModel& model;
  const SchemeLayout layout;
  const Settings initial_settings;
  const TablePointer provisioned_default;

  Network network;
  Plant plant;
  /// By NodeIndex.
  std::vector<std::unique_ptr<Process>> processes;
};

}  // namespace ras::sim::deterministic
