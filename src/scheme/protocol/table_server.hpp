#pragma once

#include "scheme/protocol/routing.hpp"

namespace ras {

/// Holds signed fragments of complete tables and answers TableRequests, on controllers and
/// detectors alike.
class TableServer {
 public:
  /// Adds a table's fragments, in section order, and drops the tables that no episode can use.
  void add_table(std::vector<TableFragment> fragments);
  /// Keeps only the local default.
  void discard_versions() { tables_.clear(); }
  /// Returns nullptr for a table that is not held.
  const std::vector<TableFragment>* find_fragments(const TableId& table) const;

  void answer_request(NodeId requester, const TableRequest& request,
                      std::vector<OutgoingMessage>& messages) const;

 private:
  std::map<TableId, std::vector<TableFragment>> tables_;
  std::vector<TableFragment> default_table_;
};

}  // namespace ras
