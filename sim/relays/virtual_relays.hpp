#pragma once

#include "net/goose/subscriber.hpp"
#include "sim/relays/relay_panel.hpp"

namespace ras::sim {

/// The ground truth of one trip.
struct TripTimes {
  TimePoint tripped_at = no_deadline;
  /// When the relays reached each RelayPanel::Progress; absent if they did not.
  std::optional<TimePoint> detected_at;
  std::optional<TimePoint> voted_at;
};

/// The standard mapping. Every second site also has the voltage, so that runs cover both kinds.
StationLanConfig make_virtual_lan_config(const GridModel& model, std::uint32_t site);

/// The relays of one element at all its sites, with that mapping, for a simulation in
/// virtual time. Their messages pass through the daemons' own GOOSE subscribers.
class VirtualRelays {
 public:
  /// Receives a site and a message for its detectors, which is valid during the call.
  using Receiver = std::function<void(std::uint32_t, const RelayMessage&)>;

  VirtualRelays(const GridModel& model, ContingencyId contingency, std::uint64_t seed,
                TimePoint now);

  /// Returns when it is next due. Call it also whenever the condition changes.
  TimePoint run_cycle(const ElementCondition& condition, double flow_mw, TimePoint now,
                      const Receiver& receive);

  /// See RelayPanel::find_lost_power_mw.
  std::optional<double> find_lost_power_mw(TimePoint tripped_at) const {
    // Near the pickup, the two ends can differ.
    const auto power_mw = sites_.front().panel.find_lost_power_mw(tripped_at);
    return power_mw ? power_mw : sites_.back().panel.find_lost_power_mw(tripped_at);
  }
  const TripTimes& get_last_trip() const { return last_trip_; }

 private:
  struct Site {
    std::uint32_t index = 0;
    RelayPanel panel;
    /// By index of the subscription.
    std::map<std::size_t, goose::Subscriber> subscribers;
  };

  void record_progress(RelayPanel::Progress progress, TimePoint tripped_at, TimePoint now);

  std::vector<Site> sites_;
  TripTimes last_trip_;
  std::vector<goose::Member> members_;
};

}  // namespace ras::sim
