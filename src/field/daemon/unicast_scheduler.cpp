#include "field/daemon/unicast_scheduler.hpp"

#include <algorithm>
#include <map>

#include "field/daemon/field_daemon_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr int site_link_count = 2 * plane_count;
/// A link's quarters, as masks on its number. Its second is the first of the link that shares
/// neither its detector nor its plane.
constexpr std::array<std::size_t, site_link_count> quarter_masks = {0, 3, 1, 2};
/// On a fast link, the detector reads its inputs after this many copies.
constexpr std::size_t max_batch_size = 32;
constexpr std::size_t udp_and_ip_header_size = 28;

/// A late trip is better than none, and a late copy can still be in time for a later event.
constexpr int late_rank_penalty = 5;

/// A copy's rank is the number of copies that the site sends to the node before it, plus this.
enum Urgency : std::int8_t {
  controller = -3 * site_link_count,
  target = 0,
  likely_target = 1,
  other = 4,
  detector = 8
};

/// Every node, by urgency. Both detectors of a site compute the same lists.
std::map<Urgency, std::vector<NodeId>> classify_nodes(const NodeConfig& config,
                                                      const UnicastRound& round) {
  const std::vector<SubstationId>& feeder_substations = config.wan.feeder_substations;
  const bool are_targets_known = round.targets && !feeder_substations.empty();
  std::vector<Urgency> urgencies(count_peers(config.wan, Role::substation),
                                 are_targets_known ? other : target);
  const auto mark_substations = [&](std::span<const FeederId> feeders, Urgency urgency) {
    for (const FeederId feeder : feeders) {
      if (feeder < feeder_substations.size()) {
        urgencies.at(feeder_substations[feeder]) = urgency;
      }
    }
  };
  if (are_targets_known) {
    mark_substations(round.targets->likely_feeders, likely_target);
    mark_substations(round.targets->added_feeders, target);
    for (const SubstationId substation : round.targets->unit_substations) {
      if (substation < urgencies.size()) {
        urgencies[substation] = target;
      }
    }
  }
  std::map<Urgency, std::vector<NodeId>> nodes;
  for (std::uint32_t index = 0; index < config.layout.detector_count; ++index) {
    nodes[detector].push_back({Role::detector, index});
  }
  for (std::uint32_t index = 0; index < config.layout.controller_count; ++index) {
    nodes[controller].push_back({Role::controller, index});
  }
  // A substation that has no node has no address.
  for (const PeerRange& peers : config.wan.peers) {
    for (NodeId node = peers.first;
         node.role == Role::substation && node.index < peers.first.index + peers.count;
         ++node.index) {
      nodes[urgencies[node.index]].push_back(node);
    }
  }
  if (!round.is_for_all_nodes) {
    nodes.erase(other);
    nodes.erase(detector);
  }
  return nodes;
}

}  // namespace

void UnicastScheduler::add_round(const UnicastRound& round, Planes planes, UnicastNotice notice,
                                 std::span<const PathState> paths, Duration detected_at,
                                 Duration now) {
  const auto shared_notice = std::make_shared<const UnicastNotice>(std::move(notice));
  const Duration latest_arrival =
      detected_at + timing::trip_deadline - FieldDaemonParameters::arrival_margin;
  const Duration typical_delay = timing::get_settings().max_delay / 2;
  for (const auto& [urgency, nodes] : classify_nodes(config_, round)) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const NodeId node = nodes[index];
      const PathState path = node.role == Role::substation && node.index < paths.size()
                                 ? paths[node.index]
                                 : PathState{};
      for (std::size_t plane = 0; plane < plane_count; ++plane) {
        if (!has_plane(planes, plane) || node == config_.node) {
          continue;
        }
        const std::size_t link_number = config_.node.index % 2 * plane_count + plane;
        const auto step =
            std::ranges::find(quarter_masks, link_number ^ (index % site_link_count)) -
            quarter_masks.begin();
        const Duration priority =
            (round.index * site_link_count + urgency + step) * FieldDaemonParameters::rank_step;
        const std::optional<Duration> delay = path.delays[plane];
        links_[plane].queue.push(
            {priority - delay.value_or(typical_delay),
             copy_count_++,
             latest_arrival - delay.value_or(0us),
             priority + late_rank_penalty * FieldDaemonParameters::rank_step - typical_delay,
             now + timing::event_life,
             {shared_notice, node, path.has_path_key}});
      }
    }
  }
}

std::vector<UnicastScheduler::Copy> UnicastScheduler::take_batch(std::size_t plane, Duration now) {
  Link& link = links_[plane];
  std::vector<Copy> batch;
  if (now < link.busy_until - FieldDaemonParameters::link_lead) {
    return batch;
  }
  using LinkTime = std::chrono::duration<double, std::micro>;
  LinkTime start = std::max(link.busy_until, now);
  while (!link.queue.empty() && start < now + 2 * FieldDaemonParameters::link_lead &&
         batch.size() < max_batch_size) {
    QueuedCopy next = link.queue.top();
    link.queue.pop();
    if (next.expires_at <= now) {
      continue;
    }
    if (start > next.latest_start) {
      next.priority = next.late_priority;
      next.latest_start = Duration::max();
      link.queue.push(std::move(next));
      continue;
    }
    const UnicastNotice& notice = *next.copy.notice;
    const std::size_t size = next.copy.uses_path_key ? notice.path_content.size() + sizeof(Digest)
                                                     : notice.signed_datagram.size();
    start += LinkTime(static_cast<double>(8 * (size + udp_and_ip_header_size)) /
                      config_.wan.unicast_rate_mbit_s);
    batch.push_back(std::move(next.copy));
  }
  link.busy_until = std::chrono::ceil<Duration>(start);
  return batch;
}

Duration UnicastScheduler::get_deadline() const {
  Duration deadline = Duration::max();
  for (const Link& link : links_) {
    if (!link.queue.empty()) {
      deadline = std::min(deadline, link.busy_until - FieldDaemonParameters::link_lead);
    }
  }
  return deadline;
}

}  // namespace ras
