#include "controller/tables/unicast_push.hpp"

#include <algorithm>
#include <ranges>

#include "base/time_units.hpp"
#include "controller/tables/table_parameters.hpp"
#include "scheme/protocol/fragment_relay.hpp"
#include "scheme/protocol/frame.hpp"

namespace ras {
namespace {

/// Up to this many copies on each plane, a second hop costs more than it saves.
constexpr std::size_t max_direct_copy_count = 1000;
/// What a FragmentRelay adds to a fragment's datagram: its MAC and members, and each NodeRange.
constexpr std::size_t relay_overhead_size = sizeof(Digest) + 6;
constexpr std::size_t max_range_size = 7;

/// One fragment's recipients of one role.
struct FragmentAudience {
  const TableFragment& fragment;
  Role role;
  std::span<const std::uint32_t> indices;
};

std::vector<FragmentAudience> list_audiences(std::span<const TableFragment> fragments,
                                             const PushTopology& topology) {
  std::vector<FragmentAudience> audiences;
  // Last first: a node takes the first fragment for the answer to a discovery, and asks for the
  // rest.
  for (const TableFragment& fragment : fragments | std::views::reverse) {
    if (fragment.section == 0) {
      audiences.push_back({fragment, Role::substation, topology.substations});
    } else if (fragment.section <= topology.zone_substations.size()) {
      audiences.push_back(
          {fragment, Role::substation, topology.zone_substations[fragment.section - 1]});
    }
  }
  // A substation needs a table as soon as a detector has it, and can name it.
  for (const TableFragment& fragment : fragments | std::views::reverse) {
    audiences.push_back({fragment, Role::detector, topology.detectors});
  }
  return audiences;
}

std::size_t count_fitting_ranges(const TableFragment& fragment) {
  Bytes datagram;
  encode_frame_content(fragment, 0, {}, datagram);
  const std::size_t size = datagram.size() + relay_overhead_size;
  return size < max_datagram_size ? (max_datagram_size - size) / max_range_size : 0;
}

/// Removes the leading indices, up to either limit, and returns them as ranges.
std::vector<NodeRange> take_ranges(std::span<const std::uint32_t>& indices,
                                   std::size_t max_index_count, std::size_t max_range_count) {
  std::vector<NodeRange> ranges;
  for (std::size_t count = 0; count < max_index_count && !indices.empty(); ++count) {
    if (ranges.empty() || ranges.back().first + ranges.back().count != indices.front()) {
      if (ranges.size() == max_range_count) {
        break;
      }
      ranges.push_back({static_cast<std::uint16_t>(indices.front())});
    }
    ++ranges.back().count;
    indices = indices.subspan(1);
  }
  return ranges;
}

/// In turn, so that a node with one failed link gets half. A plane on which under half as many
/// detectors are heard as on the other is not used.
std::size_t choose_plane(const TableFragment& fragment, const PushTopology& topology) {
  const std::size_t plane = (std::size_t{fragment.section} + fragment.index) % plane_count;
  return 2 * topology.forwarders[plane].size() < topology.forwarders[1 - plane].size() ? 1 - plane
                                                                                       : plane;
}

/// The forwarders of one plane, in turn.
class ForwarderRotation {
 public:
  ForwarderRotation(std::span<const std::uint32_t> forwarders, std::size_t first_turn,
                    std::size_t max_copy_count)
      : forwarders_(forwarders),
        turn_(first_turn),
        remaining_counts_(forwarders.size(), max_copy_count) {}

  /// Returns nullopt if the next forwarder has no time for so many more copies.
  std::optional<std::uint32_t> assign_block(std::size_t copy_count) {
    if (forwarders_.empty()) {
      return std::nullopt;
    }
    const std::size_t index = turn_++ % forwarders_.size();
    if (remaining_counts_[index] < copy_count) {
      return std::nullopt;
    }
    remaining_counts_[index] -= copy_count;
    return forwarders_[index];
  }

 private:
  std::span<const std::uint32_t> forwarders_;
  std::size_t turn_;
  std::vector<std::size_t> remaining_counts_;
};

}  // namespace

PushTopology make_push_topology(const GridModel& model, const FieldHealth& health,
                                const TableHeader& header, TimePoint now) {
  PushTopology topology;
  topology.zone_substations.resize(model.zones.size());
  for (const NodeHealth& substation : health.substations) {
    const std::uint32_t index = substation.node.index;
    if (!substation.is_retired) {
      topology.substations.push_back(index);
      topology.zone_substations.at(header.get_substation_zone(index, model.substations[index].zone))
          .push_back(index);
    }
  }
  for (const NodeHealth& detector : health.detectors) {
    if (detector.is_retired) {
      continue;
    }
    topology.detectors.push_back(detector.node.index);
    for (std::size_t plane = 0; plane < plane_count; ++plane) {
      if (now - detector.heard_at[plane] <= TableParameters::max_heartbeat_age &&
          detector.heartbeat.supported_format_level >= FormatLevel::level_1) {
        topology.forwarders[plane].push_back(detector.node.index);
      }
    }
  }
  return topology;
}

std::deque<OutgoingMessage> plan_unicast_push(std::span<const TableFragment> fragments,
                                              const PushTopology& topology,
                                              double detector_link_mbit_s,
                                              std::size_t max_duplicated_count) {
  const std::vector<FragmentAudience> audiences = list_audiences(fragments, topology);
  std::size_t copy_count = 0;
  for (const FragmentAudience& audience : audiences) {
    copy_count += audience.indices.size();
  }
  const auto count_copies_within = [&](Duration time) {
    return static_cast<std::size_t>(to_seconds(time) * detector_link_mbit_s * 1e6 /
                                    (8 * max_datagram_size));
  };
  const std::size_t block_size = std::clamp<std::size_t>(
      count_copies_within(TableParameters::max_block_time), 8, FragmentRelay::max_recipient_count);
  const std::size_t share_size = copy_count > max_direct_copy_count
                                     ? count_copies_within(TableParameters::max_forwarding_time)
                                     : 0;
  // An odd offset gives a block's two copies to a detector A and a detector B, at distant sites.
  std::array rotations = {ForwarderRotation(topology.forwarders[0], 0, share_size),
                          ForwarderRotation(topology.forwarders[1],
                                            topology.forwarders[1].size() / 2 | 1U, share_size)};
  std::deque<OutgoingMessage> messages;
  for (auto [fragment, role, indices] : audiences) {
    const std::size_t max_range_count = count_fitting_ranges(fragment);
    const bool is_duplicated =
        copy_count <= max_duplicated_count || fragment.manifest.push_extension_ms == 0;
    while (!indices.empty()) {
      const std::size_t earlier_count = indices.size();
      const auto ranges =
          take_ranges(indices, block_size, std::max<std::size_t>(max_range_count, 1));
      for (std::uint8_t plane = 0; plane < plane_count; ++plane) {
        if (!is_duplicated && plane != choose_plane(fragment, topology)) {
          continue;
        }
        FragmentRelay relay{fragment, plane, role, ranges};
        const auto forwarder = max_range_count > 0
                                   ? rotations[plane].assign_block(earlier_count - indices.size())
                                   : std::nullopt;
        if (forwarder) {
          messages.push_back(
              {Destination::to_node({Role::detector, *forwarder}), std::move(relay)});
        } else {
          messages.push_back(expand_relay(std::move(relay)));
        }
      }
    }
  }
  return messages;
}

}  // namespace ras
