#pragma once

#include <functional>

#include "net/goose/publisher.hpp"
#include "sim/relays/simulated_relay.hpp"

namespace ras::sim {

/// The relays of one element at one site, with their GOOSE control blocks: the publishing side of
/// a detector's mapping, in which each block has one relay's inputs. It performs no I/O.
class RelayPanel {
 public:
  /// Receives a message and the index of its subscription.
  using Sender = std::function<void(std::size_t, const goose::Pdu&)>;

  /// How much of a trip the working relays have published.
  enum class Progress : std::uint8_t {
    none,
    indicated,  ///< One has published a contact, a signal or the dropout of its power element.
    voted,      ///< Two have published both, or the only one has.
  };

  RelayPanel(const ElementTerminals& terminals, std::uint32_t site, const StationLanConfig& config,
             const ElementSettings& settings, std::uint64_t seed);

  /// Scans the relays, sends what is due, and returns when it is next due.
  TimePoint run_cycle(const ElementCondition& condition, double flow_mw, TimePoint now,
                      const Sender& send);

  ContingencyId get_contingency() const { return settings_.contingency; }
  /// The true flow that a trip at the time has interrupted; absent if the element was idle.
  std::optional<double> find_lost_power_mw(TimePoint tripped_at) const;
  Progress get_progress() const;

 private:
  struct Block {
    std::size_t subscription_index = 0;
    RelayMapping mapping;
    std::vector<goose::Member> members;
    goose::Publisher publisher;
    RelayFailure failure = RelayFailure::none;
    /// A binary change is retransmitted until this time; any other state is sent once a heartbeat.
    TimePoint retransmits_until{};
    TimePoint heartbeat_at{};
    /// On the relay's own clock.
    TimePoint changed_at{};
  };

  /// Returns when its next retransmission is due.
  static TimePoint publish_block(Block& block, const SimulatedRelay& relay, TimePoint now,
                                 const Sender& send);

  ElementSettings settings_;
  std::map<std::uint8_t, SimulatedRelay> relays_;
  std::vector<Block> blocks_;
  double carried_mw_ = 0;
  /// From when carried_mw_ reaches the pickup until it falls below the dropout.
  bool has_power_ = false;
  /// The flow when has_power_ last held, and that time.
  double last_power_mw_ = 0;
  TimePoint last_power_at_{};
};

}  // namespace ras::sim
