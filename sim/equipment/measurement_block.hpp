#pragma once

#include <random>

#include "net/goose/publisher.hpp"
#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// A simulated device's control block: the publishing side of a daemon's Subscription. It adds
/// transducer noise and any injected corruption to the true readings.
class MeasurementBlock {
 public:
  MeasurementBlock(const Subscription& subscription, std::uint64_t seed);

  const std::vector<PointMapping>& get_points() const { return points_; }

  /// Stores the true reading of get_points()[index], for the next start_state.
  void set_reading(std::size_t index, const PointSample& reading, Corruption corruption);
  /// Starts a state, whose first message is due at once.
  void start_state(TimePoint now) { publisher_.set_state(members_, now); }

  /// When the state's next retransmission is due.
  TimePoint get_deadline() const { return publisher_.get_deadline(); }
  goose::Pdu emit_message(TimePoint now) { return publisher_.emit_message(now); }

 private:
  double measure_value(const PointSample& reading, Corruption corruption);

  std::vector<PointMapping> points_;
  std::vector<goose::Member> members_;
  goose::Publisher publisher_;
  std::minstd_rand random_;
};

}  // namespace ras::sim
