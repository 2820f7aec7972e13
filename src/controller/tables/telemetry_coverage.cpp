#include "controller/tables/telemetry_coverage.hpp"

#include "grid/retirement.hpp"

namespace ras {
namespace {

/// With points missing, the start is over once no new one has been heard for this long. The
/// first table of all waits longer: the substations may be starting too, and none is at risk of
/// losing a table.
constexpr Duration warmup_quiet_time = 1500ms;
constexpr Duration first_table_quiet_time = 5s;
/// Below this share the local defaults protect the grid better than a table could.
constexpr double min_heard_fraction = 0.25;
/// A leader yields to a follower that hears this much more of the grid.
constexpr double outdone_fraction = 0.1;
constexpr Duration report_life = 1500ms;
/// Longer than a report is old, so that a partition that every controller sees deposes none.
constexpr Duration resignation_delay = 1500ms;

}  // namespace

void TelemetryCoverage::advance(TimePoint now) {
  const std::size_t substation_count = context_.model.substations.size();
  heard_substation_count_ = 0;
  for (SubstationId substation = 0; substation < substation_count; ++substation) {
    heard_substation_count_ +=
        context_.is_silent(substation, now) || context_.model.substations[substation].is_retired
            ? 0
            : 1;
  }
  if (!is_warm_) {
    update_warmup(now);
  }
  if (std::exchange(advanced_at_, now) < now - timing::table_period || is_mostly_silent()) {
    gap_ended_at_ = now;
  } else if (gap_ended_at_ && std::chrono::abs(now - *gap_ended_at_) >= timing::telemetry_period) {
    gap_ended_at_.reset();
  }
  const auto leader = context_.consensus.leader;
  if (leader && leader != context_.index && reports_.try_acquire(now)) {
    context_.outbox.peer_messages.emplace_back(*leader, CoverageReport{heard_substation_count_});
  }
  const double threshold =
      heard_substation_count_ + outdone_fraction * static_cast<double>(substation_count);
  const bool is_outdone = std::ranges::any_of(peers_, [&](const auto& peer) {
    return std::chrono::abs(now - peer.second.reported_at) < report_life &&
           peer.second.heard_substation_count > threshold;
  });
  outdone_since_ = is_outdone ? std::optional(outdone_since_.value_or(now)) : std::nullopt;
}

void TelemetryCoverage::update_warmup(TimePoint now) {
  std::size_t point_count = 0;
  std::size_t heard_count = 0;
  for (const PointKind kind : {PointKind::feeder, PointKind::generator}) {
    for (PointId id{kind, 0}; const PointRecord* const point = context_.telemetry.find_point(id);
         ++id.index) {
      if (!is_retired(context_.model, id)) {
        ++point_count;
        heard_count += point->received_at != TimePoint{} ? 1 : 0;
      }
    }
  }
  if (heard_count > std::exchange(heard_point_count_, heard_count) || now < grown_at_) {
    grown_at_ = now;
  }
  const Duration quiet_time =
      context_.get_history().find_newest_table() ? warmup_quiet_time : first_table_quiet_time;
  is_warm_ = (heard_count == point_count &&
              heard_substation_count_ == count_active_substations(context_.model)) ||
             (heard_count > 0 && now >= grown_at_ + timing::scale_to_telemetry(quiet_time));
}

void TelemetryCoverage::handle_report(raft::PeerId peer, const CoverageReport& report,
                                      TimePoint now) {
  peers_[peer] = {report.heard_substation_count, now};
}

bool TelemetryCoverage::is_mostly_silent() const {
  return is_warm_ &&
         heard_substation_count_ <
             min_heard_fraction * static_cast<double>(count_active_substations(context_.model));
}

bool TelemetryCoverage::should_resign_leadership(TimePoint now) const {
  return context_.consensus.is_ready_leader && outdone_since_ &&
         now >= *outdone_since_ + timing::scale_to_telemetry(resignation_delay);
}

}  // namespace ras
