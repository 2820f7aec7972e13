#pragma once

#include "base/points.hpp"
#include "field/detector/detection.hpp"
#include "field/detector/event_numbering.hpp"
#include "field/detector/power_comparison.hpp"
#include "field/detector/relay_voter.hpp"

namespace ras {

/// One instant on the monotonic clock, which times the inputs, and in the scheme's time.
struct Instant {
  Duration monotonic{};
  TimePoint time{};

  TimePoint to_time(Duration other_monotonic) const { return time + (other_monotonic - monotonic); }
};

/// Turns the relay messages of one site into one numbered Detection for each loss, and for each
/// step of a supply's run-down or return.
class LossDetector {
 public:
  LossDetector(std::span<const MonitoredElement> elements, std::size_t contingency_count,
               Duration started_at);

  /// Each returns the new losses, which are valid until the next call of either. Neither allocates.
  std::span<const Detection> handle_message(const RelayMessage& message, Instant received_at);
  std::span<const Detection> handle_timer(Instant now);
  /// On the monotonic clock.
  Duration get_deadline() const {
    return std::min({vote_deadline_, supervision_deadline_, power_deadline_});
  }

  /// An element is a line until this is called. A supply's power can fall before its loss is seen,
  /// and no other event's entry sheds for that fall.
  void set_supply(ContingencyId contingency, bool is_supply);
  /// Until this is called, a run-down is one whole loss and a return is not reported, as nodes of
  /// format level 0 expect.
  void set_steps_enabled(bool is_enabled) { has_steps_ = is_enabled; }
  /// The report that the scheme prefers for the latest event of its contingency.
  void add_preferred_report(const EventRecord& report, Instant now);
  /// See SupplySteps for these two.
  bool needs_frequency() const;
  void add_frequency(double deviation_pu, Duration measured_at);
  /// See PowerComparison for these four. source is the role of the reading's sender.
  void add_power_reading(Role source, const PowerReading& reading, Duration now);
  void set_table_power(ContingencyId contingency, std::optional<double> power_mw);
  Duration get_send_interval(Duration now) const;
  std::vector<PowerReading> take_power_readings();

  EventNumbering& get_numbering() { return numbering_; }
  const EventNumbering& get_numbering() const { return numbering_; }
  /// As of the last supervision; null for an element that the site does not watch.
  const ElementStatus* find_status(ContingencyId contingency) const;
  /// Whether the element is in service and carries power; nullopt if the site does not watch it, or
  /// its relays do not show that.
  std::optional<bool> find_has_power(ContingencyId contingency, Duration now) const;
  /// Whether its relays show power now, even if it does not count as in service again yet.
  bool shows_power(ContingencyId contingency, Duration now) const;
  /// See RelayVoter::find_past_power_mw.
  std::optional<double> find_past_power_mw(ContingencyId contingency, Duration time,
                                           Duration now) const;
  /// When the element last returned to service, on the monotonic clock.
  std::optional<Duration> find_return_time(ContingencyId contingency) const;
  /// Whether some relay contradicts itself or the others, or did in the last seconds.
  bool has_disagreement(Duration now) const { return now < disagreement_until_; }
  /// The statuses for the next heartbeat.
  std::vector<ElementStatus> take_statuses();
  /// The voted state of each element that has changed or is due again, as telemetry.
  std::vector<PointSample> take_samples(Instant now);

 private:
  /// A loss that happened during a gap in the relays' messages.
  struct OldLoss {
    /// All on the monotonic clock.
    Duration report_at{};
    Duration earliest_at{};
    Duration estimated_at{};
    std::optional<std::int32_t> power_kw;
  };

  struct Element {
    RelayVoter voter;
    PowerComparison comparison;
    ElementStatus status;
    double pickup_mw = 0;
    std::optional<Duration> lost_at;
    /// The voted position when it was last known.
    std::optional<bool> is_closed;
    /// False from a loss or an opening, until the breaker closes or power flows again.
    std::optional<bool> is_in_service;
    /// When is_in_service took its value. Absent if that says nothing of the element's other end.
    std::optional<Duration> changed_at;
    std::optional<Duration> returned_at;
    Duration sample_due_at{};
    bool is_supply = false;
    std::optional<OldLoss> old_loss;
    std::optional<SupplySteps> steps;
    /// From this detector's values to those of steps, which another source can have supplied.
    double step_scale = 1;
  };

  void evaluate_vote(Element& element, Instant now, const RelayMessage& message);
  void report_loss(Element& element, VotedLoss loss, Instant now, const RelayMessage& message);
  void follow_supply(Element& element, Instant now);
  void report_step(Element& element, SupplyStep step, Instant now);
  std::optional<std::int32_t> find_witness_kw(const Element& element, const PowerChoice& choice,
                                              std::optional<double> power_mw, Duration now) const;
  std::optional<Duration> find_other_loss_time(const Element& element, Instant now) const;
  void update_own_power(Element& element, Instant now);
  void report_old_loss(Element& element, Instant now);
  void add_detection(const Detection& detection, TimePoint now, StepKind kind = StepKind::opening);
  void supervise_element(Element& element, Duration now);
  static void update_service_state(Element& element, Duration now);
  static void set_in_service(Element& element, bool is_in_service, Duration now);

  std::map<ContingencyId, Element> elements_;
  EventNumbering numbering_;
  std::vector<Detection> detections_;
  Duration vote_deadline_ = Duration::max();
  Duration supervision_deadline_;
  /// While a would-be report still holds the power from before a change.
  Duration power_deadline_ = Duration::max();
  Duration disagreement_until_ = Duration::min();
  ContingencyId next_status_ = 0;
  bool has_steps_ = false;
};

}  // namespace ras
