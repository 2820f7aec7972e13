#include "scheme/protocol/table_server.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/time_units.hpp"

namespace ras {
namespace {

bool is_requested(const TableRequest& request, std::uint32_t section_number, std::uint32_t index) {
  const auto section =
      std::ranges::find(request.sections, section_number, &SectionRequest::section);
  return section != request.sections.end() &&
         (section->indices.empty() || std::ranges::count(section->indices, index) > 0);
}

std::size_t get_window_size(const TableRequest& request) {
  return std::min(request.max_fragment_count.value_or(max_window_size), max_window_size);
}

/// fragments are of the requested section. It stops at the request's window.
void append_requested_fragments(const TableRequest& request, const SectionRequest& section,
                                const auto& fragments, std::vector<TableFragment>& selected) {
  for (const TableFragment& fragment : fragments) {
    if (selected.size() >= get_window_size(request)) {
      return;
    }
    if (section.indices.empty() || std::ranges::count(section.indices, fragment.index) > 0) {
      selected.push_back(fragment);
    }
  }
}

std::vector<TableFragment> select_partial_fragments(const TableRequest& request,
                                                    const PartialSections& sections) {
  std::vector<TableFragment> selected;
  for (const SectionRequest& section : request.sections) {
    if (const auto held = sections.find(section.section); held != sections.end()) {
      append_requested_fragments(request, section, std::views::values(held->second), selected);
    }
  }
  return selected;
}

/// fragments are those of a table, in section order. It leaves out SectionForm::content.
std::vector<TableFragment> select_stored_fragments(const TableRequest& request,
                                                   std::span<const TableFragment> fragments) {
  const std::uint32_t end_number =
      fragments.front().manifest.get_section_number(0, SectionForm::content);
  fragments = {fragments.begin(),
               std::ranges::lower_bound(fragments, end_number, {}, &TableFragment::section)};
  std::vector<TableFragment> selected;
  if (!request.max_fragment_count) {
    // Iterating over the fragments bounds the answer by one table, whatever the request repeats.
    std::ranges::copy_if(fragments, std::back_inserter(selected), [&](const auto& fragment) {
      return is_requested(request, fragment.section, fragment.index);
    });
    return selected;
  }
  for (const SectionRequest& section : request.sections) {
    append_requested_fragments(
        request, section,
        std::ranges::equal_range(fragments, section.section, {}, &TableFragment::section),
        selected);
  }
  return selected;
}

/// first is a section's first pushed fragment.
void append_content_fragments(const TableRequest& request, const TableFragment& first,
                              const TableContents& contents, std::vector<TableFragment>& selected) {
  const std::uint32_t number =
      first.manifest.get_section_number(first.section, SectionForm::content);
  if (std::ranges::count(request.sections, number, &SectionRequest::section) == 0) {
    return;
  }
  const Bytes& content = *contents.sections[first.section];
  for (std::uint32_t index = 0;
       index < count_content_fragments(content) && selected.size() < get_window_size(request);
       ++index) {
    if (is_requested(request, number, index)) {
      selected.push_back(
          make_content_fragment(first, content, contents.trees[first.section], index));
    }
  }
}

}  // namespace

RepairBudget make_detector_repair_budget(double link_mbit_s) {
  const double factor = std::clamp(link_mbit_s / 10, 1.0, 10.0);
  return {factor * detector_repair_budget.fragments_per_s,
          std::max(1.0, factor / 2) * detector_repair_budget.burst_count};
}

void TableServer::add_table(SharedFragments fragments, SharedContents contents) {
  const TableId table = fragments->at(0).manifest.table;
  if (table.version == default_version) {
    default_table_ = std::move(fragments);
    return;
  }
  tables_[table] = {std::move(fragments), std::move(contents)};
  const TableId newest = tables_.rbegin()->first;
  std::erase_if(tables_, [&](const auto& entry) { return !is_retained(entry.first, newest); });
}

const std::vector<TableFragment>* TableServer::find_fragments(const TableId& table) const {
  if (default_table_ && default_table_->front().manifest.table == table) {
    return default_table_.get();
  }
  const auto fragments = tables_.find(table);
  return fragments == tables_.end() ? nullptr : fragments->second.fragments.get();
}

bool TableServer::record_request(NodeId requester, const TableRequest& request) {
  constexpr std::size_t max_round_size = 16;
  RequestRound& round = rounds_[requester];
  if (round.sent_at != request.sent_at || round.requests.size() == max_round_size) {
    round = {request.sent_at};
  }
  return round.requests.emplace(request.table, request.sections.empty()).second;
}

bool TableServer::has_budget(Role requester, TimePoint now) {
  const Duration elapsed = std::max(now - std::exchange(refilled_at_, now), Duration{});
  token_count_ =
      std::min(token_count_ + budget_.fragments_per_s * to_seconds(elapsed), budget_.burst_count);
  // Detectors go first: they name the version, and their bitmaps cover a substation without it.
  return token_count_ > (requester == Role::detector ? 0 : budget_.burst_count / 2);
}

std::vector<TableFragment> TableServer::select_fragments(const TableRequest& request,
                                                         bool is_push_in_progress) const {
  std::vector<TableFragment> selected;
  if (request.sections.empty()) {
    for (const auto& [table, served] : tables_ | std::views::reverse | std::views::take(2)) {
      if (table > request.table && !(is_push_in_progress && table == tables_.rbegin()->first)) {
        selected.push_back(served.fragments->front());
      }
    }
  } else if (const auto* const fragments = find_fragments(request.table)) {
    selected = select_stored_fragments(request, *fragments);
    if (const auto served = tables_.find(request.table);
        served != tables_.end() && served->second.contents) {
      const TableContents& contents = *served->second.contents;
      for (const TableFragment& first : *fragments) {
        if (first.index == 0 && first.section < contents.trees.size()) {
          append_content_fragments(request, first, contents, selected);
        }
      }
    }
  }
  return selected;
}

std::size_t TableServer::answer_request(NodeId requester, const TableRequest& request,
                                        TimePoint now, std::vector<OutgoingMessage>& messages,
                                        bool is_push_in_progress, const PartialSections* partial) {
  if (!has_budget(requester.role, now)) {
    return 0;
  }
  auto fragments = partial != nullptr ? select_partial_fragments(request, *partial)
                                      : select_fragments(request, is_push_in_progress);
  const Planes planes = !request.answer_plane        ? Planes::both
                        : request.answer_plane == 0U ? Planes::a
                                                     : Planes::b;
  for (TableFragment& fragment : fragments) {
    messages.push_back({Destination::to_node(requester), std::move(fragment), planes});
  }
  token_count_ -= static_cast<double>(fragments.size());
  return fragments.size();
}

}  // namespace ras
