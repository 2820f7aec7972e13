#pragma once

// Losses and non-events in virtual time, each with one relay failed. The simulated relays publish
// GOOSE to the subscribers, voters and numbering of every detector of the element.

#include <random>
#include <set>
#include <utility>

#include "field/detector/loss_detector.hpp"
#include "grid/detector_sites.hpp"
#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/relays/virtual_relays.hpp"

namespace ras::sim {

struct CampaignResult {
  std::size_t loss_count = 0;
  std::size_t non_event_count = 0;
  /// A detector that can see the loss did not report it within 10 ms.
  std::size_t missed_count = 0;
  /// A loss had a second event ID, or a report after those 10 ms.
  std::size_t double_count = 0;
  std::size_t false_count = 0;
  /// From the loss to the last detector's report.
  Duration max_delay{};
  /// Of a report's power, in the element's pickups plus 1% of the true power.
  double max_power_error = 0;
};

/// One element with new relays and detectors, for a series of trials that follow each other.
class ElementTrials {
 public:
  ElementTrials(const GridModel& grid, std::uint64_t seed, CampaignResult& result)
      : random_(seed),
        contingency_(draw_index(grid.contingencies.size())),
        terminals_(get_terminals(grid, grid.contingencies[contingency_])),
        pickup_mw_(get_standard_pickup_mw(grid, grid.contingencies[contingency_])),
        relays_(grid, contingency_, seed, now_),
        result_(result) {
    for (const std::uint32_t site : list_contingency_sites(grid.contingencies[contingency_])) {
      auto elements = list_monitored_elements(make_detector_lan_config(grid, site, {}));
      std::erase_if(elements,
                    [&](const auto& item) { return item.settings.contingency != contingency_; });
      for (int side = 0; side < 2; ++side) {
        nodes_.push_back(
            {site, LossDetector(elements, grid.contingencies.size(), now_.time_since_epoch())});
        nodes_.back().losses.get_numbering().mark_complete();
      }
    }
  }

  void run_loss() {
    prepare_trial();
    condition_.mode = static_cast<TripMode>(draw_index(5));
    trip_element();
    ++result_.loss_count;
  }

  void run_non_event() {
    prepare_trial();
    switch (draw_index(6)) {
      case 0:  // A breaker test, after a real loss.
        trip_element();
        condition_.tested_at = now_;
        break;
      case 1:  // The element is unloaded over some seconds and then opened.
        for (flow_mw_ = std::copysign(4 * pickup_mw_, flow_mw_);
             std::abs(flow_mw_) > 0.05 * pickup_mw_; flow_mw_ *= 0.8) {
          run_for(200ms);
        }
        condition_.trips_at = now_;
        break;
      case 2: {  // The power dips to nothing during a fault elsewhere.
        const double flow_mw = std::exchange(flow_mw_, 0);
        run_for(draw_duration(20ms, 150ms));
        flow_mw_ = flow_mw;
        break;
      }
      case 3:
        flow_mw_ = -flow_mw_;
        break;
      case 4:
        condition_.false_signal = static_cast<FalseSignal>(draw_index(2));
        condition_.false_signal_ends_at = now_ + false_signal_duration;
        break;
      default:  // The relay's failure alone.
        break;
    }
    run_for(2500ms);
    result_.false_count += std::exchange(reports_, {}).empty() ? 0 : 1;
    ++result_.non_event_count;
  }

 private:
  struct Node {
    std::uint32_t site = 0;
    LossDetector losses;
  };

  /// Returns the element to service at a new flow, and fails one relay.
  void prepare_trial() {
    condition_ = {};
    flow_mw_ = pickup_mw_ * std::uniform_real_distribution(2.0, 100.0)(random_) *
               (draw_index(2) == 0 ? 1 : -1);
    run_for(draw_duration(300ms, 2s));
    condition_.failures.at(draw_index(nodes_.size() / 2 * max_relay_count)) =
        static_cast<RelayFailure>(1 + draw_index(5));
    // The failure is simultaneous, too recent to be noticed, or alarmed.
    run_for(draw_duration(0ms, std::array<Duration, 3>{5ms, 1s, 6s}.at(draw_index(3))));
    result_.false_count += std::exchange(reports_, {}).empty() ? 0 : 1;
  }

  void trip_element() {
    condition_.trips_at = now_;
    run_for(10ms);
    const std::vector<Detection> reports = std::exchange(reports_, {});
    std::set<EventId> ids;
    for (const Detection& report : reports) {
      ids.insert(report.id);
      result_.max_delay = std::max(result_.max_delay, report.detected_at - condition_.trips_at);
      const double error_mw = std::abs(report.power_kw.value_or(0) / 1000.0 - flow_mw_);
      result_.max_power_error =
          std::max(result_.max_power_error, error_mw / (pickup_mw_ + 0.01 * std::abs(flow_mw_)));
      for (Node& node : nodes_) {
        node.losses.get_numbering().add_event(report.id, report.detected_at, now_);
      }
    }
    run_for(draw_duration(1100ms, 3s));
    result_.missed_count +=
        reports.size() < 2 * list_seeing_sites(terminals_, condition_.mode).size() ? 1 : 0;
    result_.double_count += !std::exchange(reports_, {}).empty() || ids.size() > 1 ? 1 : 0;
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      const Instant instant{now_.time_since_epoch(), now_};
      const auto receive = [&](std::uint32_t site, const RelayMessage& message) {
        for (Node& node : nodes_) {
          if (node.site == site) {
            std::ranges::copy(node.losses.handle_message(message, instant),
                              std::back_inserter(reports_));
          }
        }
      };
      now_ = std::min(end, relays_.run_cycle(condition_, flow_mw_, now_, std::cref(receive)));
      for (Node& node : nodes_) {
        std::ranges::copy(node.losses.handle_timer(instant), std::back_inserter(reports_));
        now_ = std::min(now_, TimePoint(node.losses.get_deadline()));
      }
    }
  }

  std::uint32_t draw_index(std::size_t count) { return random_() % count; }
  Duration draw_duration(Duration min, Duration max) {
    return min + Duration(draw_index((max - min).count()));
  }

  std::mt19937_64 random_;
  TimePoint now_{1'800'000'000s};
  ContingencyId contingency_;
  ElementTerminals terminals_;
  double pickup_mw_;
  double flow_mw_ = 0;
  ElementCondition condition_;
  VirtualRelays relays_;
  std::vector<Node> nodes_;
  std::vector<Detection> reports_;
  CampaignResult& result_;
};

/// Runs at least trial_count losses, and as many non-events.
inline CampaignResult run_relay_campaign(std::size_t trial_count, std::uint64_t seed) {
  constexpr int trials_per_element = 10;
  const GridModel grid = generate_grid({60, 6, 300, 24}, seed);
  std::mt19937_64 seeds(seed);
  CampaignResult result;
  while (result.loss_count < trial_count) {
    ElementTrials trials(grid, seeds(), result);
    for (int trial = 0; trial < trials_per_element; ++trial) {
      trials.run_loss();
      trials.run_non_event();
    }
  }
  return result;
}

}  // namespace ras::sim
