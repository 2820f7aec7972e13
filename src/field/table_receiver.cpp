#include "field/table_receiver.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "field/field_node_parameters.hpp"
#include "field/table_decoding.hpp"
#include "scheme/protocol/fragment_relay.hpp"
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
// These keep a request within one datagram: two for a small table, and one with a RepairWindow.
constexpr std::size_t max_requested_sections = 24;
constexpr std::size_t max_requested_indices = 12;
constexpr std::size_t max_windowed_sections = 48;
/// With so few missing, an early request costs less than waiting for the end of the push.
constexpr std::size_t max_trailing_count = 8;
/// One table waits for another until more requests than this are unanswered.
constexpr std::uint32_t max_awaited_request_count = 3;

/// Whether every pushed section has been seen, and only a few of their fragments are missing.
bool is_nearly_pushed(const auto& assembly) {
  std::size_t missing_count = 0;
  for (std::uint32_t rank = 0; rank < assembly.get_needed_count(); ++rank) {
    const auto held = assembly.sections.find(assembly.get_needed_section(rank));
    if (held == assembly.sections.end()) {
      return false;
    }
    missing_count += held->second.begin()->second.count - held->second.size();
  }
  return missing_count <= max_trailing_count;
}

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
  // With multicast, a whole push serves a large number of nodes, so repairs can afford both planes.
  const RepairWindow window(
      has_multicast_ ? std::nullopt : std::optional<std::uint8_t>(self_.index % plane_count));
  return &assemblies_
              .try_emplace(table,
                           Assembly{.window = window, .request_at = request_at, .zone = zone_})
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

bool TableReceiver::Assembly::has_section(std::uint32_t section, SectionForm form) const {
  const auto held = sections.find(manifest.get_section_number(section, form));
  return held != sections.end() && held->second.size() >= held->second.begin()->second.count;
}

std::uint32_t TableReceiver::Assembly::get_needed_count() const {
  return zone ? 2 : std::max(1U, manifest.section_count);
}

std::uint32_t TableReceiver::Assembly::get_needed_section(std::uint32_t rank) const {
  return zone ? rank * (1 + *zone) : rank;
}

bool TableReceiver::Assembly::is_stalled() const {
  return request_count > max_awaited_request_count;
}

std::vector<std::uint32_t> TableReceiver::Assembly::list_missing_indices(
    std::uint32_t section_number, std::size_t max_count) const {
  const auto& held = sections.at(section_number);
  std::vector<std::uint32_t> indices;
  if (section_number == 0 && !certified_manifest) {
    indices.push_back(TableFragment::certificate_index);
  }
  auto next = held.begin();
  const std::uint32_t count = next->second.count;
  for (std::uint32_t index = 0; index < count && indices.size() < max_count; ++index) {
    if (next != held.end() && next->first == index) {
      ++next;
    } else {
      indices.push_back(index);
    }
  }
  return indices;
}

std::optional<std::vector<TableFragment>> TableReceiver::add_fragment(const TableFragment& fragment,
                                                                      TimePoint now) {
  const TableId& table = fragment.manifest.table;
  const auto started = assemblies_.find(table);
  const std::optional<ZoneId> zone = started != assemblies_.end() ? started->second.zone : zone_;
  const std::uint32_t section = fragment.section % std::max(1U, fragment.manifest.section_count);
  if (zone && section != 0 && section != 1 + *zone) {
    return std::nullopt;
  }
  // An answer to a discovery is the common section's first fragment, with which no push starts. If
  // every node asked for the rest of a late push, the sources would send it again to each.
  const bool may_start_push = fragment.section != 0 || (!has_multicast_ && fragment.index != 0);
  const Duration push_extension = fragment.manifest.push_extension_ms * 1ms;
  const Duration push_spread =
      timing::push_pacing + push_extension + (has_multicast_ ? 0ms : get_relay_delay());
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
  const bool is_pushed =
      assembly->request_count == 0 && (may_start_push || push_extension > Duration{});
  assembly->request_at =
      std::max(assembly->request_at, now + (is_pushed ? FieldNodeParameters::max_push_gap
                                                      : FieldNodeParameters::max_fragment_gap));
  if (table.version != default_version &&
      (complete_tables_.empty() || table > *complete_tables_.rbegin())) {
    discover_at_ = std::max(discover_at_, assembly->request_at);
  }
  assembly->manifest = fragment.manifest;
  if (assembly->window.record_fragment() && assembly->is_large()) {
    assembly->request_at = now;
  } else if (assembly->request_count == 0 && assembly->is_large() && is_nearly_pushed(*assembly)) {
    assembly->request_at = now + FieldNodeParameters::max_push_gap;
  }
  if (zone && assembly->certified_manifest && assembly->has_section(0, SectionForm::pushed) &&
      !std::exchange(assembly->is_header_read, true)) {
    adopt_header_zone(*assembly, now);
  }
  return is_complete(*assembly) ? std::optional(take_fragments(table, now)) : std::nullopt;
}

bool TableReceiver::is_complete(const Assembly& assembly) const {
  return assembly.certified_manifest &&
         std::ranges::all_of(std::views::iota(0U, assembly.get_needed_count()), [&](auto rank) {
           const std::uint32_t section = assembly.get_needed_section(rank);
           return assembly.has_section(section, SectionForm::pushed) &&
                  !lacks_whole_section(assembly, section);
         });
}

std::vector<TableFragment> TableReceiver::take_fragments(TableId table, TimePoint now) {
  Assembly& assembly = assemblies_.at(table);
  std::vector<TableFragment> fragments;
  for (const SectionForm form : {SectionForm::pushed, SectionForm::frame, SectionForm::content}) {
    for (std::uint32_t rank = 0; rank < assembly.get_needed_count(); ++rank) {
      const std::uint32_t section = assembly.get_needed_section(rank);
      const std::uint32_t number = assembly.manifest.get_section_number(section, form);
      if (assembly.has_section(section, form)) {
        std::ranges::move(std::views::values(assembly.sections.at(number)),
                          std::back_inserter(fragments));
      }
      if (number == 0 && assembly.certificate) {
        fragments.push_back(std::move(*assembly.certificate));
      }
    }
  }
  record_completion(table, now);
  return fragments;
}

SharedContents TableReceiver::find_base(const TableManifest& manifest) const {
  for (const auto& [table, contents] : contents_) {
    if (table.digest_prefix == manifest.base_digest_prefix) {
      return contents;
    }
  }
  return nullptr;
}

bool TableReceiver::lacks_whole_section(const Assembly& assembly, std::uint32_t section) const {
  if (!assembly.manifest.base_digest_prefix) {
    return false;
  }
  const SharedContents base = find_base(assembly.manifest);
  return !(base && section < base->sections.size() && base->sections[section]) &&
         !assembly.has_section(section, SectionForm::frame) &&
         !assembly.has_section(section, SectionForm::content);
}

bool TableReceiver::is_base_expected(const TableManifest& manifest) const {
  const auto is_base = [&](const TableId& table) {
    return table < manifest.table && table.digest_prefix == manifest.base_digest_prefix;
  };
  return std::ranges::any_of(
             contents_, [&](const auto& entry) { return is_base(entry.first) && !entry.second; }) ||
         std::ranges::any_of(assemblies_, [&](const auto& entry) {
           const auto& [table, base] = entry;
           return is_base(table) && !base.is_stalled() &&
                  (table == fetched_table_ || base.is_named || !lacks_whole_section(base, 0) ||
                   is_base_expected(base.manifest));
         });
}

std::vector<std::vector<TableFragment>> TableReceiver::add_contents(const TableId& table,
                                                                    SharedContents contents,
                                                                    TimePoint now) {
  std::erase_if(contents_, [&](const auto& entry) {
    return entry.first == table || !complete_tables_.contains(entry.first);
  });
  if (contents) {
    contents_.emplace(table, std::move(contents));
  }
  std::vector<std::vector<TableFragment>> successors;
  const auto is_ready = [&](const auto& entry) { return is_complete(entry.second); };
  for (auto next = std::ranges::find_if(assemblies_, is_ready); next != assemblies_.end();
       next = std::ranges::find_if(assemblies_, is_ready)) {
    successors.push_back(take_fragments(next->first, now));
  }
  return successors;
}

void TableReceiver::adopt_header_zone(Assembly& assembly, TimePoint now) const {
  const auto fragments = std::views::values(assembly.sections.at(0));
  const auto image = join_fragments({fragments.begin(), fragments.end()});
  const ZoneId zone = image ? image->header.get_substation_zone(self_.index, *zone_) : *zone_;
  if (zone != zone_) {
    assembly.zone = zone;
    assembly.request_at = now;
  }
}

const PartialSections* TableReceiver::find_partial_sections(const TableId& table) const {
  return is_certified(table) && assemblies_.at(table).is_large() ? &assemblies_.at(table).sections
                                                                 : nullptr;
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
    contents_.try_emplace(table);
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
  std::erase_if(assemblies_, [&](const auto& entry) {
    const bool is_superseded =
        std::distance(complete_tables_.upper_bound(entry.first), complete_tables_.end()) > 1;
    return !is_needed(entry.first) || (is_superseded && entry.second.is_fetched_in_turn());
  });
}

void TableReceiver::request_table(const TableId& table, TimePoint now) {
  Assembly* const assembly = find_or_add_assembly(table, now);
  if (assembly == nullptr) {
    return;
  }
  assembly->is_named = true;
  if (assembly->request_count == 0) {
    assembly->request_at = now;
  } else {
    end_backoff(*assembly);
  }
}

void TableReceiver::require_default_table(const TableId& table, TimePoint now) {
  required_default_table_ = table;
  default_required_at_ = now;
  std::erase_if(assemblies_, [&](const auto& assembly) { return !is_needed(assembly.first); });
  request_table(table, now);
}

std::vector<std::uint32_t> TableReceiver::list_needed_sections(const Assembly& assembly,
                                                               Role source) const {
  const SectionForm form = source == Role::controller ? SectionForm::frame : SectionForm::content;
  const bool awaits_base = is_base_expected(assembly.manifest);
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t rank = 0; rank < assembly.get_needed_count(); ++rank) {
    const std::uint32_t section = assembly.get_needed_section(rank);
    if (!assembly.has_section(section, SectionForm::pushed) ||
        (section == 0 && !assembly.certified_manifest)) {
      numbers.push_back(section);
    }
    if (!awaits_base && lacks_whole_section(assembly, section)) {
      numbers.push_back(assembly.manifest.get_section_number(section, form));
    }
  }
  return numbers;
}

TableRequest TableReceiver::make_request(const TableId& table, Assembly& assembly, Role source,
                                         TimePoint now) const {
  TableRequest request{now, table};
  const std::vector<std::uint32_t> numbers = list_needed_sections(assembly, source);
  const bool is_large = assembly.is_large();
  // It lists more than the window, since the source can lack some too.
  std::uint32_t listed_count = 0;
  bool has_unseen_section = false;
  for (const std::uint32_t number :
       numbers | std::views::take(is_large ? max_windowed_sections : max_requested_sections)) {
    const std::size_t max_count = is_large ? max_window_size - listed_count : max_requested_indices;
    if (!assembly.sections.contains(number)) {
      request.sections.push_back({number});
      has_unseen_section = true;
    } else if (max_count > 0) {
      request.sections.push_back({number, assembly.list_missing_indices(number, max_count)});
      listed_count += request.sections.back().indices.size();
    }
  }
  if (!is_large) {
    return request;
  }
  request.max_fragment_count =
      assembly.window.start_request(has_unseen_section ? max_window_size : listed_count);
  request.answer_plane = assembly.window.find_answer_plane();
  return request;
}

NodeId TableReceiver::select_source() {
  if (!std::exchange(has_source_answered_, false)) {
    ++source_index_;
  }
  if (const auto controller = std::exchange(answering_controller_, std::nullopt)) {
    source_index_ = 2 * *controller;
  }
  return get_source(source_index_);
}

NodeId TableReceiver::select_large_source(Assembly& assembly) const {
  // Otherwise a short answer shows losses, and another role's form would discard the progress.
  const bool may_be_incomplete =
      assembly.source_index.value_or(0) % 2 == 1 &&
      !lacks_whole_section(assembly, assembly.get_needed_section(assembly.get_needed_count() - 1));
  if (!assembly.source_index) {
    // A controller's form of a whole section is a third of a detector's.
    assembly.source_index =
        source_index_ - (lacks_whole_section(assembly, 0) ? source_index_ % 2 : 0);
  } else if (assembly.window.is_source_silent() ||
             (assembly.window.is_answer_short() && may_be_incomplete)) {
    ++*assembly.source_index;
  }
  return get_source(*assembly.source_index);
}

NodeId TableReceiver::get_source(std::uint32_t source_index) const {
  const std::uint32_t rank = source_index / 2;
  if (source_index % 2 == 0) {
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

void TableReceiver::choose_fetched_table(TimePoint now) {
  if (const auto fetched = assemblies_.find(fetched_table_);
      fetched != assemblies_.end() && !fetched->second.is_stalled() &&
      !is_base_expected(fetched->second.manifest)) {
    return;
  }
  fetched_table_ = {};
  for (const auto& [table, assembly] : assemblies_) {
    if (assembly.is_fetched_in_turn() && now >= assembly.request_at && !assembly.is_stalled() &&
        !is_base_expected(assembly.manifest)) {
      fetched_table_ = table;
    }
  }
}

void TableReceiver::postpone_requests(TimePoint now) {
  // Only an event that names it repays the whole fetch of a superseded table.
  std::erase_if(assemblies_, [&](const auto& entry) {
    const auto& [table, assembly] = entry;
    return assembly.is_fetched_in_turn() &&
           complete_tables_.upper_bound(table) != complete_tables_.end() &&
           lacks_whole_section(assembly, 0) && !is_base_expected(assembly.manifest);
  });
  choose_fetched_table(now);
  for (auto& [table, assembly] : assemblies_) {
    if (now < assembly.request_at) {
      continue;
    }
    if ((assembly.is_fetched_in_turn() && table != fetched_table_ && !assembly.is_stalled()) ||
        list_needed_sections(assembly, Role::controller).empty()) {
      assembly.request_at = now + FieldNodeParameters::max_push_gap;
    }
  }
}

void TableReceiver::handle_timer(TimePoint now, std::vector<OutgoingMessage>& messages) {
  postpone_requests(now);
  if (now < get_deadline()) {
    return;
  }
  const NodeId source = select_source();
  for (auto& [table, assembly] : assemblies_) {
    if (now >= assembly.request_at) {
      const NodeId asked = assembly.is_large() ? select_large_source(assembly) : source;
      messages.push_back(
          {Destination::to_node(asked), make_request(table, assembly, asked.role, now)});
      assembly.requested_at = now;
      assembly.request_at =
          now + compute_retry_interval(++assembly.request_count, fast_repair_count);
    }
  }
  std::erase_if(assemblies_, [&](const auto& entry) {
    const auto& [table, assembly] = entry;
    return assembly.request_count >= max_request_count &&
           !(assembly.is_large() &&
             std::chrono::abs(now - table.snapshot_time) < timing::table_retention);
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
