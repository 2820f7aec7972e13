#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "grid/power_flow.hpp"

namespace ras {

class NetworkAnalysis;

/// Holds the analyses of the latest topologies. Any thread may use it.
class NetworkCache {
 public:
  std::shared_ptr<const NetworkAnalysis> get_analysis(const GridModel& model,
                                                      const Topology& topology,
                                                      bool finds_radial_lines);

 private:
  std::mutex mutex_;
  /// The most recently used comes first.
  std::deque<std::shared_ptr<const NetworkAnalysis>> analyses_;
};

}  // namespace ras
