#pragma once

#include "sim/equipment/record_file.hpp"
#include "sim/equipment/shared_grid.hpp"
#include "sim/relays/relay_panel.hpp"

namespace ras::sim {

/// Times the physical losses of one element at one site. Of a host's sites that can see a loss, the
/// first to be due writes its line of detections.jsonl, with the earliest times of any. A merge of
/// several hosts keeps the earliest line.
class LossRecorder {
 public:
  LossRecorder(std::uint32_t site, SharedElement& element) : site_(site), element_(&element) {}

  /// Call it after each cycle of the panel. Returns when it is next due.
  TimePoint observe_panel(const RelayPanel& panel, const ElementCondition& condition,
                          TimePoint now);
  /// Adds the line of a loss whose relays have had their time.
  void record_loss(RecordFile& detections, TimePoint now);

 private:
  struct Loss {
    EventId id;
    double power_mw = 0;
    std::vector<std::uint32_t> sites;
    TimePoint due_at{};
    Duration run_down_time{};
  };

  std::uint32_t site_;
  SharedElement* element_;
  TimePoint tripped_at_ = no_deadline;
  std::optional<Loss> loss_;
};

}  // namespace ras::sim
