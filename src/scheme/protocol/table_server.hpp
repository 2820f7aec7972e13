#pragma once

#include "scheme/protocol/routing.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// Holds signed fragments of complete tables and answers TableRequests, on controllers and
/// detectors alike.
class TableServer {
 public:
  /// Adds a table's fragments, in section order, and drops the tables that no episode can use.
  void add_table(SharedFragments fragments);
  void add_table(std::vector<TableFragment> fragments) {
    add_table(std::make_shared<const std::vector<TableFragment>>(std::move(fragments)));
  }
  /// Keeps only the local default.
  void discard_versions() { tables_.clear(); }
  /// Returns nullptr for a table that is not held.
  const std::vector<TableFragment>* find_fragments(const TableId& table) const;

  void answer_request(NodeId requester, const TableRequest& request,
                      std::vector<OutgoingMessage>& messages) const;

 private:
  std::map<TableId, SharedFragments> tables_;
  /// Null until one is added.
  SharedFragments default_table_;
};

}  // namespace ras
