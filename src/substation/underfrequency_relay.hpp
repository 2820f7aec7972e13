#pragma once

#include "config/node_config.hpp"

namespace ras {

/// Staged under-frequency shedding from the local measurement. It needs no table and no WAN.
class UnderfrequencyRelay {
 public:
  explicit UnderfrequencyRelay(std::span<const FeederConfig> feeders);

  /// Returns the feeders whose stage has just timed out, once for each excursion. Only a sample
  /// can trip a stage, so a single wrong sample followed by silence trips nothing.
  std::vector<FeederId> observe(const PointSample& frequency, TimePoint now);

 private:
  struct Element {
    FeederId feeder = 0;
    UnderfrequencyStage stage;
    std::optional<TimePoint> below_since;
    bool has_operated = false;
  };

  std::vector<Element> elements_;
};

}  // namespace ras
