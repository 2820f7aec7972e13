#pragma once

#include "controller/tables/table_parameters.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// The number of substations that are heard, for a comparison of controllers. Those with a node
/// weigh more in all than those that only the EMS measures, however few they are.
std::uint32_t compute_coverage(const GridModel& model,
                               const std::function<bool(SubstationId)>& is_heard);

/// Judges whether this controller hears enough of the grid to arm it.
///
/// A table arms no silent substation. So a table from partial telemetry would replace a good one,
/// or the local default, with one that sheds too little.
class TelemetryCoverage {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus, uses::Output>;

  explicit TelemetryCoverage(const Context& context) : context_(context) {}

  /// queue_delay is for how long the oldest telemetry that is not yet stored can have been queued.
  void advance(Duration queue_delay, TimePoint now);
  void handle_report(raft::PeerId peer, const CoverageReport& report, TimePoint now);

  bool is_sufficient() const {
    return is_warm_ && !backlog_since_ && !gap_ended_at_ && !outdone_since_ && !is_mostly_silent();
  }
  /// Whether, after the start, too few substations are heard to compute a table.
  bool is_mostly_silent() const;
  std::uint32_t get_heard_substation_count() const { return heard_substation_count_; }
  /// Whether this leader has for a while heard much less than a follower, which should lead.
  bool should_resign_leadership(TimePoint now) const;
  /// 0 unless a controller that can lead hears much more. See raft::Node::set_campaign_penalty.
  std::uint8_t get_campaign_penalty() const { return campaign_penalty_; }

 private:
  struct PeerCoverage {
    CoverageReport report;
    TimePoint reported_at{};
  };

  void update_warmup(TimePoint now);
  void compare_with_peers(TimePoint now);
  bool is_persistently_outdone(TimePoint now) const;

  Context context_;
  std::map<raft::PeerId, PeerCoverage> peers_;
  RateLimit reports_{TableParameters::coverage_report_interval};
  std::uint32_t heard_substation_count_ = 0;
  /// From compute_coverage.
  std::uint32_t coverage_ = 0;
  /// As of the last advance. Each heartbeat calls is_sufficient, which must not scan the model.
  std::size_t active_substation_count_ = 0;
  /// During the start: how many points have been heard, and when that number last grew.
  std::size_t heard_point_count_ = 0;
  TimePoint grown_at_{};
  bool is_warm_ = false;
  /// Present while telemetry is queued for longer than a substation may be silent.
  std::optional<TimePoint> backlog_since_;
  /// Present after a pause or a general silence, until every point has had time to report.
  std::optional<TimePoint> gap_ended_at_;
  TimePoint advanced_at_ = no_deadline;
  std::optional<TimePoint> outdone_since_;
  std::uint8_t campaign_penalty_ = 0;
};

}  // namespace ras
