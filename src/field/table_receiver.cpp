#include "field/table_receiver.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "field/field_node_parameters.hpp"
#include "field/table_decoding.hpp"
#include "scheme/protocol/fragment_relay.hpp"
#include "scheme/protocol/push_pacing.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Enough to try three controllers and three detectors.
constexpr std::uint32_t fast_search_count = 5;
constexpr std::uint32_t fast_repair_count = 3;
constexpr std::uint32_t max_request_count = 10;
/// A push has normally arrived in full by this long after the table's snapshot.
Duration get_push_duration() {
  return timing::table_period * 2 / 5;
}
constexpr std::size_t max_assembly_count = 6;
// These two keep a request within one datagram, and an answer within a slow link's queue.
constexpr std::size_t max_requested_sections = 24;
constexpr std::size_t max_requested_indices = 12;

}  // namespace

TableReceiver::TableReceiver(NodeId self, std::uint32_t controller_count,
                             std::uint32_t detector_count, std::optional<ZoneId> zone,
                             TimePoint now)
    : self_(self),
      controller_count_(controller_count),
      detector_count_(detector_count),
      zone_(zone),
      discover_at_(now),
      source_index_(2 * self.index),
      jitter_state_(self.index) {}

bool TableReceiver::is_needed(const TableId& table) const {
  if (table.version == default_version) {
    if (!required_default_table_) {
      return table > default_table_;
    }
    // The leader offers a local default that no version has named, while versions are overdue.
    const bool is_successor = table > *required_default_table_ &&
                              table.snapshot_time > default_required_at_ - timing::table_life;
    return table != default_table_ && (table == required_default_table_ || is_successor);
  }
  return complete_tables_.empty() ||
         (!complete_tables_.contains(table) && is_retained(table, *complete_tables_.rbegin()));
}

TableReceiver::Assembly* TableReceiver::find_or_add_assembly(const TableId& table,
                                                             TimePoint request_at) {
  if (!is_needed(table)) {
    return nullptr;
  }
  if (assemblies_.size() == max_assembly_count && !assemblies_.contains(table)) {
    assemblies_.erase(assemblies_.begin());
  }
  return &assemblies_.try_emplace(table, Assembly{.request_at = request_at, .zone = zone_})
              .first->second;
}

bool TableReceiver::Assembly::add_fragment(const TableFragment& fragment) {
  if (!certified_manifest && (fragment.is_certificate() || !fragment.signer)) {
    certified_manifest = fragment.manifest;
    std::erase_if(sections, [&](const auto& section) {
      return std::ranges::any_of(section.second, [&](const auto& held) {
        return held.second.manifest != fragment.manifest;
      });
    });
  }
  if (certified_manifest && fragment.manifest != *certified_manifest) {
    return false;
  }
  if (fragment.is_certificate()) {
    return !std::exchange(certificate, fragment);
  }
  return sections[fragment.section].try_emplace(fragment.index, fragment).second;
}

std::optional<std::vector<TableFragment>> TableReceiver::add_fragment(const TableFragment& fragment,
                                                                      TimePoint now) {
  const TableId& table = fragment.manifest.table;
  const auto started = assemblies_.find(table);
  const std::optional<ZoneId> zone = started != assemblies_.end() ? started->second.zone : zone_;
  if (zone && fragment.section != 0 && fragment.section != 1 + *zone) {
    return std::nullopt;
  }
  // An answer to a discovery is the common section's first fragment, with which no push starts. If
  // every node asked for the rest of a late push, the sources would send it again to each.
  const bool may_start_push = fragment.section != 0 || (!has_multicast_ && fragment.index != 0);
  const Duration push_spread =
      timing::push_pacing + (has_multicast_ ? bound_push_extension(fragment) : get_relay_delay());
  const Duration min_wait =
      (may_start_push ? push_spread : 0ms) + FieldNodeParameters::max_fragment_gap;
  Assembly* const assembly = find_or_add_assembly(
      table, std::clamp(table.snapshot_time + get_push_duration(), now + min_wait,
                        now + std::max(min_wait, get_push_duration())));
  if (assembly == nullptr || !assembly->add_fragment(fragment)) {
    return std::nullopt;
  }
  has_source_answered_ = true;
  if (assembly->request_count > 1) {
    assembly->request_count = 1;
    end_backoff(*assembly);
  }
  // An extended push spreads the common section too.
  const bool is_pushed = assembly->request_count == 0 &&
                         (may_start_push || bound_push_extension(fragment) > Duration{});
  assembly->request_at =
      std::max(assembly->request_at, now + (is_pushed ? FieldNodeParameters::max_push_gap
                                                      : FieldNodeParameters::max_fragment_gap));
  if (table.version != default_version &&
      (complete_tables_.empty() || table > *complete_tables_.rbegin())) {
    discover_at_ = std::max(discover_at_, assembly->request_at);
  }
  assembly->section_count = fragment.manifest.section_count;
  if (const auto common = assembly->sections.find(0);
      zone && assembly->certified_manifest && common != assembly->sections.end() &&
      common->second.size() == common->second.begin()->second.count &&
      !std::exchange(assembly->is_header_read, true)) {
    adopt_header_zone(*assembly, now);
  }
  if (!find_missing(*assembly, 1).empty()) {
    return std::nullopt;
  }
  std::vector<TableFragment> fragments;
  for (auto& [section, section_fragments] : assembly->sections) {
    for (auto& [index, section_fragment] : section_fragments) {
      fragments.push_back(std::move(section_fragment));
    }
    if (section == 0 && assembly->certificate) {
      fragments.push_back(std::move(*assembly->certificate));
    }
  }
  record_completion(table, now);
  return fragments;
}

void TableReceiver::adopt_header_zone(Assembly& assembly, TimePoint now) const {
  const auto fragments = std::views::values(assembly.sections.at(0));
  const auto image = join_fragments({fragments.begin(), fragments.end()});
  const ZoneId zone = image ? image->header.get_substation_zone(self_.index, *zone_) : *zone_;
  if (zone != zone_) {
    assembly.sections.erase(1 + *zone_);
    assembly.zone = zone;
    assembly.request_at = now;
  }
}

void TableReceiver::observe_controller(std::uint32_t index) {
  if (self_.role == Role::detector && !answering_controller_) {
    answering_controller_ = index;
  }
}

void TableReceiver::end_backoff(Assembly& assembly) {
  assembly.request_at = std::min(
      assembly.request_at,
      assembly.requested_at + timing::scale_to_network(FieldNodeParameters::request_timeout));
}

void TableReceiver::record_completion(const TableId& table, TimePoint now) {
  if (table.version == default_version) {
    default_table_ = table;
    if (required_default_table_) {
      required_default_table_ = table;
    }
  } else {
    complete_tables_.insert(table);
    const TableId newest = *complete_tables_.rbegin();
    std::erase_if(complete_tables_, [&](const TableId& id) { return !is_retained(id, newest); });
    const Duration until_next_push = timing::table_period + get_push_duration();
    discover_at_ = std::clamp(newest.snapshot_time + until_next_push, now, now + until_next_push);
    if (self_.role == Role::substation) {
      discover_at_ += draw_jitter(FieldNodeParameters::request_timeout);
    }
    answering_controller_.reset();
    discovery_count_ = 0;
  }
  std::erase_if(assemblies_, [&](const auto& assembly) { return !is_needed(assembly.first); });
}

void TableReceiver::request_table(const TableId& table, TimePoint now) {
  Assembly* const assembly = find_or_add_assembly(table, now);
  if (assembly != nullptr && assembly->request_count == 0) {
    assembly->request_at = now;
  } else if (assembly != nullptr) {
    end_backoff(*assembly);
  }
}

void TableReceiver::require_default_table(const TableId& table, TimePoint now) {
  required_default_table_ = table;
  default_required_at_ = now;
  std::erase_if(assemblies_, [&](const auto& assembly) { return !is_needed(assembly.first); });
  request_table(table, now);
}

std::vector<SectionRequest> TableReceiver::find_missing(const Assembly& assembly,
                                                        std::size_t max_section_count) const {
  std::vector<SectionRequest> requests;
  const std::uint32_t needed_count = zone_ ? 2 : std::max(1U, assembly.section_count);
  for (std::uint32_t rank = 0; rank < needed_count && requests.size() < max_section_count; ++rank) {
    const std::uint32_t section = assembly.zone ? rank * (1 + *assembly.zone) : rank;
    const auto held = assembly.sections.find(section);
    if (held == assembly.sections.end()) {
      requests.push_back({section});
      continue;
    }
    const std::uint32_t count = held->second.begin()->second.count;
    const bool lacks_certificate = section == 0 && !assembly.certified_manifest;
    if (held->second.size() < count || lacks_certificate) {
      auto& indices = requests.emplace_back(SectionRequest{section}).indices;
      if (lacks_certificate) {
        indices.push_back(TableFragment::certificate_index);
      }
      for (std::uint32_t index = 0; index < count && indices.size() < max_requested_indices;
           ++index) {
        if (!held->second.contains(index)) {
          indices.push_back(index);
        }
      }
    }
  }
  return requests;
}

NodeId TableReceiver::select_source() {
  if (!std::exchange(has_source_answered_, false)) {
    ++source_index_;
  }
  if (const auto controller = std::exchange(answering_controller_, std::nullopt)) {
    source_index_ = 2 * *controller;
  }
  const std::uint32_t rank = source_index_ / 2;
  if (source_index_ % 2 == 0) {
    return {Role::controller, rank % controller_count_};
  }
  // A prime stride moves to another site, since a site's detectors tend to be cut off together.
  const NodeId detector{Role::detector, rank % detector_count_ * 7919 % detector_count_};
  return detector == self_ ? NodeId{Role::detector, self_.index ^ 1} : detector;
}

Duration TableReceiver::draw_jitter(Duration max_jitter) {
  // Fibonacci hashing spreads the nodes evenly, and differently in each round.
  jitter_state_ = (jitter_state_ + 1) * 2654435769U;
  return max_jitter * (jitter_state_ >> 22U) / 1024;
}

Duration TableReceiver::compute_retry_interval(std::uint32_t request_count,
                                               std::uint32_t fast_count) {
  return timing::scale_to_network(
      request_count <= fast_count
          ? FieldNodeParameters::request_timeout
          : FieldNodeParameters::slow_request_interval * 3 / 4 +
                draw_jitter(FieldNodeParameters::slow_request_interval / 2));
}

void TableReceiver::send_discovery(NodeId source, TimePoint now,
                                   std::vector<OutgoingMessage>& messages) {
  const TableRequest request{now,
                             complete_tables_.empty() ? TableId{} : *complete_tables_.rbegin()};
  const bool is_detector = self_.role == Role::detector;
  if (is_detector) {
    messages.push_back({Destination::to_controllers(), request});
  }
  // This one is last, because the node adds its time request to the last message.
  if (!is_detector || source.role != Role::controller) {
    messages.push_back({Destination::to_node(source), request});
  }
  // A substation that holds a table fetches another at once if an event names it.
  const std::uint32_t fast_count =
      complete_tables_.empty() ? fast_search_count : (is_detector ? fast_repair_count : 1);
  discover_at_ = now + compute_retry_interval(++discovery_count_, fast_count);
}

void TableReceiver::handle_timer(TimePoint now, std::vector<OutgoingMessage>& messages) {
  if (now < get_deadline()) {
    return;
  }
  const NodeId source = select_source();
  for (auto& [table, assembly] : assemblies_) {
    if (now >= assembly.request_at) {
      messages.push_back(
          {Destination::to_node(source),
           TableRequest{now, table, find_missing(assembly, max_requested_sections)}});
      assembly.requested_at = now;
      assembly.request_at =
          now + compute_retry_interval(++assembly.request_count, fast_repair_count);
    }
  }
  std::erase_if(assemblies_, [](const auto& assembly) {
    return assembly.second.request_count >= max_request_count;
  });
  if (now >= discover_at_) {
    send_discovery(source, now, messages);
  }
}

TimePoint TableReceiver::get_deadline() const {
  TimePoint deadline = discover_at_;
  for (const auto& [table, assembly] : assemblies_) {
    deadline = std::min(deadline, assembly.request_at);
  }
  return deadline;
}

void TableReceiver::restart_timers(TimePoint now) {
  discover_at_ = now;
  for (auto& [table, assembly] : assemblies_) {
    assembly.request_at = assembly.requested_at = now;
  }
}

}  // namespace ras
