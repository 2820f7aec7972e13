// The protection relays of one detector site.

#include <algorithm>
#include <list>

#include "base/scheduling.hpp"
#include "net/goose/port.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/equipment.hpp"
#include "sim/equipment/equipment_config.hpp"
#include "sim/equipment/loss_recorder.hpp"
#include "sim/equipment/process_control.hpp"
#include "sim/equipment/record_file.hpp"

namespace ras::sim {
namespace {

class RelaySite {
 public:
  RelaySite(const EquipmentConfig& config, const SharedGrid& shared, std::uint32_t site)
      : shared_(shared), detections_(config.record_directory, record_names::detections) {
    const auto side_a = load_equipment_side(config, {Role::detector, 2 * site});
    const auto side_b = load_equipment_side(config, {Role::detector, 2 * site + 1});
    ports_.emplace_back(side_a.link, drop_counts_);
    ports_.emplace_back(side_b.link, drop_counts_);
    for (const ElementSettings& settings : side_a.elements) {
      SharedElement& element = shared.get_elements()[settings.contingency];
      elements_.push_back({RelayPanel(element.terminals, site, side_a, settings, config.seed),
                           LossRecorder(site, element)});
    }
  }

  /// Returns when it is next due.
  TimePoint run_cycle(TimePoint now) {
    const RelayPanel::Sender send = [this](std::size_t /*subscription_index*/,
                                           const goose::Pdu& pdu) {
      std::ranges::for_each(ports_, [&](goose::Port& port) { port.queue_message(pdu); });
    };
    TimePoint deadline = now + 1s;
    for (auto& [panel, recorder] : elements_) {
      const ContingencyId id = panel.get_contingency();
      // The flow is read first, so that it is from before any trip that the condition lacks.
      const float flow_mw = shared_.get_point({PointKind::contingency, id}).value;
      const ElementCondition condition = shared_.get_elements()[id].load_condition();
      deadline = std::min(deadline, panel.run_cycle(condition, flow_mw, now, send));
      deadline = std::min(deadline, recorder.observe_panel(panel, condition, now));
    }
    std::ranges::for_each(ports_, &goose::Port::flush_messages);
    record_losses(now);
    return deadline;
  }

  void record_losses(TimePoint now) {
    for (auto& [panel, recorder] : elements_) {
      recorder.record_loss(detections_, now);
    }
    detections_.flush_records();
  }

 private:
  struct Element {
    RelayPanel panel;
    LossRecorder recorder;
  };

  const SharedGrid& shared_;
  StationDropCounts drop_counts_{};
  /// To detectors A and B.
  std::list<goose::Port> ports_;
  std::vector<Element> elements_;
  RecordFile detections_;
};

}  // namespace

int run_relay(const std::filesystem::path& config_file, std::uint32_t detector_site) {
  install_stop_handler();
  const EquipmentConfig config = load_equipment_config(config_file);
  const SharedGrid shared(config.shared_memory_path);
  RelaySite site(config, shared, detector_site);
  ChangeSignal& signal = shared.get_site_signals()[detector_site];
  wait_for_first_step(shared);
  request_realtime_priority(relay_priority);
  minimize_timer_slack();
  while (!is_stop_requested()) {
    const std::uint32_t seen_count = signal.get_count();
    signal.wait_for_change(seen_count, site.run_cycle(read_wall_clock()));
  }
  site.record_losses(no_deadline);
  return 0;
}

}  // namespace ras::sim
