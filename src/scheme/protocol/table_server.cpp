#include "scheme/protocol/table_server.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/time_units.hpp"

namespace ras {

void TableServer::add_table(SharedFragments fragments) {
  const TableId table = fragments->at(0).manifest.table;
  if (table.version == default_version) {
    default_table_ = std::move(fragments);
    return;
  }
  tables_[table] = std::move(fragments);
  const TableId newest = tables_.rbegin()->first;
  std::erase_if(tables_, [&](const auto& entry) { return !is_retained(entry.first, newest); });
}

const std::vector<TableFragment>* TableServer::find_fragments(const TableId& table) const {
  if (default_table_ && default_table_->front().manifest.table == table) {
    return default_table_.get();
  }
  const auto fragments = tables_.find(table);
  return fragments == tables_.end() ? nullptr : fragments->second.get();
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

std::vector<const TableFragment*> TableServer::select_fragments(const TableRequest& request,
                                                                bool is_push_in_progress) const {
  std::vector<const TableFragment*> selected;
  if (request.sections.empty()) {
    for (const auto& [table, fragments] : tables_ | std::views::reverse | std::views::take(2)) {
      if (table > request.table && !(is_push_in_progress && table == tables_.rbegin()->first)) {
        selected.push_back(&fragments->front());
      }
    }
  } else if (const auto* const fragments = find_fragments(request.table)) {
    // Iterating over the fragments bounds the answer by one table, whatever the request repeats.
    for (const TableFragment& fragment : *fragments) {
      const auto section =
          std::ranges::find(request.sections, fragment.section, &SectionRequest::section);
      if (section != request.sections.end() &&
          (section->indices.empty() || std::ranges::count(section->indices, fragment.index) > 0)) {
        selected.push_back(&fragment);
      }
    }
  }
  return selected;
}

std::size_t TableServer::answer_request(NodeId requester, const TableRequest& request,
                                        TimePoint now, std::vector<OutgoingMessage>& messages,
                                        bool is_push_in_progress) {
  if (!has_budget(requester.role, now)) {
    return 0;
  }
  const auto fragments = select_fragments(request, is_push_in_progress);
  for (const TableFragment* const fragment : fragments) {
    messages.push_back({Destination::to_node(requester), *fragment});
  }
  token_count_ -= static_cast<double>(fragments.size());
  return fragments.size();
}

}  // namespace ras
