#include "controller/tables/telemetry_coverage.hpp"

#include <cmath>

#include "controller/estimation/state_estimator.hpp"
#include "controller/tables/table_parameters.hpp"
#include "grid/retirement.hpp"

namespace ras {
namespace {

/// Below this share the local defaults protect the grid better than a table could.
constexpr double min_heard_fraction = 0.1;
/// A leader yields to a follower that hears this much more of the grid.
constexpr double outdone_fraction = 0.1;
/// A leader that cannot reach the nodes is of less use than one that must estimate their
/// neighbours.
constexpr double node_coverage_weight = 2.0 / 3;

std::uint32_t count_heard_substations(const EstimateContext& context, TimePoint now) {
  std::uint32_t count = 0;
  for (SubstationId id = 0; id < context.get_model().substations.size(); ++id) {
    count +=
        context.estimator.nodes.is_silent(id, now) || context.get_model().substations[id].is_retired
            ? 0
            : 1;
  }
  return count;
}

}  // namespace

std::uint32_t compute_coverage(const GridModel& model,
                               const std::function<bool(SubstationId)>& is_heard) {
  // For the substations with a node, and for those without.
  std::array<double, 2> counts{};
  std::array<double, 2> heard_counts{};
  for (SubstationId id = 0; id < model.substations.size(); ++id) {
    if (const Substation& substation = model.substations[id]; !substation.is_retired) {
      ++counts[substation.is_ems_only ? 1 : 0];
      heard_counts[substation.is_ems_only ? 1 : 0] += is_heard(id) ? 1 : 0;
    }
  }
  if (counts[0] == 0 || counts[1] == 0) {
    return std::lround(heard_counts[0] + heard_counts[1]);
  }
  return std::lround((counts[0] + counts[1]) *
                     (node_coverage_weight * heard_counts[0] / counts[0] +
                      (1 - node_coverage_weight) * heard_counts[1] / counts[1]));
}

void TelemetryCoverage::advance(Duration queue_delay, TimePoint now) {
  active_substation_count_ = count_active_substations(context_.get_model());
  // The samples of a backlog are stored now, but describe an earlier state of the grid.
  backlog_since_ = queue_delay > get_max_telemetry_gap()
                       ? std::optional(backlog_since_.value_or(now))
                       : std::nullopt;
  // A brief backlog does not show which substations are silent, so their count stays. A long one
  // counts as a pause does, since the queue may have overflowed.
  if (!backlog_since_) {
    heard_substation_count_ = count_heard_substations(context_, now);
    coverage_ = compute_coverage(context_.get_model(), [&](SubstationId id) {
      return !context_.estimator.nodes.is_silent(id, now);
    });
  } else if (queue_delay >= timing::table_period ||
             std::chrono::abs(now - *backlog_since_) >= timing::telemetry_period) {
    heard_substation_count_ = 0;
  }
  if (!is_warm_) {
    update_warmup(now);
  }
  if (std::exchange(advanced_at_, now) < now - timing::table_period || is_mostly_silent()) {
    gap_ended_at_ = now;
  } else if (gap_ended_at_ && std::chrono::abs(now - *gap_ended_at_) >= timing::telemetry_period) {
    gap_ended_at_.reset();
  }
  compare_with_peers(now);
}

void TelemetryCoverage::compare_with_peers(TimePoint now) {
  CoverageReport best;
  for (const auto& [peer, coverage] : peers_) {
    if (std::chrono::abs(now - coverage.reported_at) < TableParameters::coverage_report_life) {
      best = {std::max(best.heard_substation_count, coverage.report.heard_substation_count),
              std::max(best.relayed_count, coverage.report.relayed_count)};
    }
  }
  const std::uint32_t own_coverage = heard_substation_count_ == 0 ? 0 : coverage_;
  const double threshold =
      own_coverage +
      outdone_fraction * static_cast<double>(context_.get_model().substations.size());
  const bool is_outdone_by_peer = best.heard_substation_count > threshold;
  // A controller that reaches the better one can at least bring its log up to date.
  campaign_penalty_ =
      is_outdone_by_peer ? 1 : 2 * static_cast<std::uint8_t>(best.relayed_count > threshold);
  outdone_since_ =
      campaign_penalty_ > 0 ? std::optional(outdone_since_.value_or(now)) : std::nullopt;
  if (!reports_.try_acquire(now)) {
    return;
  }
  const raft::Status& consensus = context_.consensus;
  const CoverageReport report{
      consensus.can_lead ? own_coverage : 0,
      is_outdone_by_peer && is_persistently_outdone(now) ? best.heard_substation_count : 0};
  for (raft::PeerId peer = 0; peer < raft::max_peer_count; ++peer) {
    if (peer != context_.index && (consensus.reachable_mask >> peer & 1U) != 0) {
      context_.outbox.peer_messages.emplace_back(peer, report);
    }
  }
}

void TelemetryCoverage::update_warmup(TimePoint now) {
  std::size_t point_count = 0;
  std::size_t heard_count = 0;
  for (const PointKind kind : {PointKind::feeder, PointKind::generator}) {
    for (PointId id{kind, 0}; const PointRecord* const point = context_.telemetry.find_point(id);
         ++id.index) {
      if (!is_retired(context_.get_model(), id)) {
        ++point_count;
        heard_count += point->received_at != TimePoint{} ? 1 : 0;
      }
    }
  }
  if (heard_count > std::exchange(heard_point_count_, heard_count) || now < grown_at_) {
    grown_at_ = now;
  }
  const Duration quiet_time = context_.get_history().find_newest_table()
                                  ? TableParameters::warmup_quiet_time
                                  : TableParameters::first_table_quiet_time;
  is_warm_ = (heard_count == point_count && heard_substation_count_ == active_substation_count_) ||
             (heard_count > 0 && now >= grown_at_ + timing::scale_to_telemetry(quiet_time));
}

void TelemetryCoverage::handle_report(raft::PeerId peer, const CoverageReport& report,
                                      TimePoint now) {
  peers_[peer] = {report, now};
}

bool TelemetryCoverage::is_mostly_silent() const {
  return is_warm_ && heard_substation_count_ <
                         min_heard_fraction * static_cast<double>(active_substation_count_);
}

bool TelemetryCoverage::should_resign_leadership(TimePoint now) const {
  return context_.consensus.is_ready_leader && is_persistently_outdone(now);
}

bool TelemetryCoverage::is_persistently_outdone(TimePoint now) const {
  return outdone_since_ &&
         now >= *outdone_since_ + timing::scale_to_telemetry(TableParameters::resignation_delay);
}

}  // namespace ras
