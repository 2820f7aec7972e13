#include "field/daemon/unicast_scheduler.hpp"

#include <algorithm>
#include <cmath>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr int site_link_count = 2 * plane_count;
/// A link's quarters, as masks on its number. Its second is the first of the link that shares
/// neither its detector nor its plane.
constexpr std::array<std::size_t, site_link_count> quarter_masks = {0, 3, 1, 2};
/// The link is kept between one and two times this far ahead, so that it never idles.
constexpr Duration link_lead = 500us;
/// On a fast link, the detector reads its inputs after this many copies.
constexpr std::size_t max_batch_size = 32;
constexpr std::size_t udp_and_ip_header_size = 28;

/// A copy's rank is the number of copies that the site sends to the node before it, plus this.
enum Urgency : std::int8_t {
  controller = -site_link_count,
  target = 0,
  likely_target = 1,
  other = 4
};

/// Every node but the controllers, by urgency. Both detectors of a site compute the same lists.
std::map<Urgency, std::vector<NodeId>> classify_field_nodes(const NodeConfig& config,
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
  }
  std::map<Urgency, std::vector<NodeId>> nodes;
  for (std::uint32_t index = 0; index < config.layout.detector_count; ++index) {
    nodes[other].push_back({Role::detector, index});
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
  }
  return nodes;
}

std::vector<NodeId> select_quarter(std::span<const NodeId> nodes, std::size_t quarter,
                                   NodeId self) {
  std::vector<NodeId> selected;
  for (std::size_t index = quarter; index < nodes.size(); index += site_link_count) {
    if (nodes[index] != self) {
      selected.push_back(nodes[index]);
    }
  }
  return selected;
}

}  // namespace

void UnicastScheduler::add_round(const UnicastRound& round, Planes planes, ByteView datagram,
                                 Duration now) {
  const auto shared_datagram = std::make_shared<const Bytes>(datagram.begin(), datagram.end());
  const auto field_nodes = classify_field_nodes(config_, round);
  std::vector<NodeId> controllers;
  controllers.reserve(config_.layout.controller_count);
  for (std::uint32_t index = 0; index < config_.layout.controller_count; ++index) {
    controllers.push_back({Role::controller, index});
  }
  for (std::size_t plane = 0; plane < plane_count; ++plane) {
    const auto enqueue_nodes = [&](int rank, std::vector<NodeId> nodes) {
      if (has_plane(planes, plane) && !nodes.empty()) {
        links_[plane].queue.emplace(
            round.index * site_link_count + rank,
            QueuedBatch{{shared_datagram, std::move(nodes)}, now + timing::event_life});
      }
    };
    enqueue_nodes(controller, controllers);
    const std::size_t link_number = config_.node.index % 2 * plane_count + plane;
    for (const auto& [urgency, nodes] : field_nodes) {
      for (int step = 0; step < site_link_count; ++step) {
        enqueue_nodes(urgency + step,
                      select_quarter(nodes, link_number ^ quarter_masks[step], config_.node));
      }
    }
  }
}

UnicastScheduler::Batch UnicastScheduler::take_batch(std::size_t plane, Duration now) {
  Link& link = links_[plane];
  std::erase_if(link.queue, [&](const auto& entry) { return entry.second.expires_at <= now; });
  if (link.queue.empty() || now < link.busy_until - link_lead) {
    return {};
  }
  QueuedBatch& next = link.queue.begin()->second;
  const double copy_time_us =
      static_cast<double>(8 * (next.datagram->size() + udp_and_ip_header_size)) /
      config_.wan.unicast_rate_mbit_s;
  link.busy_until = std::max(link.busy_until, now);
  const auto room_us = static_cast<double>((now + 2 * link_lead - link.busy_until).count());
  const auto count = static_cast<std::ptrdiff_t>(
      std::min({static_cast<std::size_t>(std::ceil(room_us / copy_time_us)), next.nodes.size(),
                max_batch_size}));
  link.busy_until += Duration(std::lround(std::ceil(copy_time_us * static_cast<double>(count))));

  Batch batch{next.datagram, {next.nodes.begin(), next.nodes.begin() + count}};
  next.nodes.erase(next.nodes.begin(), next.nodes.begin() + count);
  if (next.nodes.empty()) {
    link.queue.erase(link.queue.begin());
  }
  return batch;
}

Duration UnicastScheduler::get_deadline() const {
  Duration deadline = Duration::max();
  for (const Link& link : links_) {
    if (!link.queue.empty()) {
      deadline = std::min(deadline, link.busy_until - link_lead);
    }
  }
  return deadline;
}

}  // namespace ras
