#pragma once

// Why one relay of three neither causes nor prevents a loss.
//
// A loss needs two votes as long as two relays are available, and a relay can make only itself
// unavailable: by falling silent, by bad quality, or by being outvoted by two that agree. A vote
// ends within about a second and changes no state but its own relay's, so a false one leaves
// the other two relays able to report the next loss.

#include <vector>

#include "field/detector/relay_channel.hpp"

namespace ras {

struct VotedLoss {
  /// The median of the relays' values from before the loss.
  std::optional<double> power_mw;
  /// No relay shows an open breaker or a loss signal: the power has merely vanished.
  bool is_inferred = false;
  /// The time since the power of the last voting relay vanished.
  Duration drop_age{};
  /// The least RelayChannel::get_unseen_opening_age of the votes.
  Duration age{};
  /// The time since any relay last reported power.
  Duration max_age = Duration::max();
  /// The larger signed value, if power_mw is absent because two values disagree.
  std::optional<double> max_power_mw;
  /// The median of RelayChannel::find_pre_fault_mw, unless two values disagree.
  std::optional<double> pre_fault_mw;
  /// False if power_mw is from RelayChannel::find_unqualified_power_mw.
  bool is_power_qualified = true;
  /// The greatest RelayChannel::get_outage_age. A relay that the others have outvoted can have seen
  /// the loss long ago.
  Duration outage_age{};
};

/// Votes the relays of one element at one site, and supervises them. Times are those of
/// InputHistory.
class RelayVoter {
 public:
  RelayVoter(const MonitoredElement& element, Duration started_at);

  void add_reading(const RelayReading& reading, Duration received_at, Duration time_to_live);
  void set_supply(bool is_supply);
  /// Present while enough relays vote. See RelayChannel::find_pre_fault_mw for other_loss_at.
  std::optional<VotedLoss> find_loss(Duration now,
                                     std::optional<Duration> other_loss_at = std::nullopt) const;
  /// The powers that find_loss would give if enough relays voted now.
  VotedLoss measure_power(Duration now, std::optional<Duration> other_loss_at) const;
  /// The median of RelayChannel::find_past_power_mw, unless two values disagree.
  std::optional<double> find_past_power_mw(Duration time, Duration now) const;
  /// The median of the relays' outputs. Its signalled_mw needs as many relays as a loss does.
  std::optional<SupplyOutput> find_output(Duration now) const;
  void rebase_run_down(Duration stepped_at);
  /// Call when a loss has been found: see RelayChannel::suspend_voting.
  void suspend_voting(Duration now);
  /// The next time after now at which a vote can begin without a reading.
  Duration get_deadline(Duration now) const;

  /// Updates the faults, each of which must persist for a second. Call it at least that often.
  void supervise_relays(Duration now);
  ElementStatus get_status(Duration now) const;
  /// What most of the relays that are not outvoted say. A tie gives no state.
  RelayView get_view(Duration now) const;

 private:
  struct Relay {
    std::uint8_t number = 0;
    RelayChannel channel;
    /// For each RelayFault whose condition holds, since when.
    std::array<std::optional<Duration>, relay_fault_names.size()> faulty_since{};
    RelayFaultMask faults = 0;
    /// From a lasting disagreement with two relays that agree, until it agrees with one of them.
    bool is_outvoted = false;
  };

  bool are_agreeing(const RelayView& first, const RelayView& second) const;
  void supervise_relay(Relay& relay, Duration now);

  ElementSettings settings_;
  std::vector<Relay> relays_;
};

}  // namespace ras
