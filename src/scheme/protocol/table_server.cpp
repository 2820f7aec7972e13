#include "scheme/protocol/table_server.hpp"

#include <algorithm>
#include <ranges>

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

void TableServer::answer_request(NodeId requester, const TableRequest& request,
                                 std::vector<OutgoingMessage>& messages) const {
  const Destination destination = Destination::to_node(requester);
  if (request.sections.empty()) {
    for (const auto& [table, fragments] : tables_ | std::views::reverse | std::views::take(2)) {
      if (table > request.table) {
        messages.push_back({destination, fragments->front()});
      }
    }
    return;
  }
  const auto* const fragments = find_fragments(request.table);
  if (fragments == nullptr) {
    return;
  }
  // Iterating over the fragments bounds the answer by one table, whatever the request repeats.
  for (const TableFragment& fragment : *fragments) {
    const auto section =
        std::ranges::find(request.sections, fragment.section, &SectionRequest::section);
    if (section != request.sections.end() &&
        (section->indices.empty() || std::ranges::count(section->indices, fragment.index) > 0)) {
      messages.push_back({destination, fragment});
    }
  }
}

}  // namespace ras
