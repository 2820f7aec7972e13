#pragma once

#include <set>

#include "scheme/protocol/routing.hpp"
#include "scheme/protocol/table_contents.hpp"

namespace ras {

/// A token bucket on the fragments that one source sends in answer to requests. The last answer
/// that it admits can exceed it by up to one table.
struct RepairBudget {
  double fragments_per_s = 0;
  double burst_count = 0;
};

/// A tenth of a 1 Gbit/s link, and about a tenth of the controller's main thread.
inline constexpr RepairBudget controller_repair_budget{8000, 1000};
/// Under a third of a 10 Mbit/s link.
inline constexpr RepairBudget detector_repair_budget{300, 150};
/// The same share of a link of up to 100 Mbit/s. Only a scheme without multicast states the rate.
RepairBudget make_detector_repair_budget(double link_mbit_s);

/// The most fragments in one answer for a large table. A link of 10 Mbit/s can queue them.
inline constexpr std::uint32_t max_window_size = 192;

/// For each section of an incomplete table that has been seen, its fragments by index.
using PartialSections = std::map<std::uint32_t, std::map<std::uint32_t, TableFragment>>;

/// Holds signed fragments of complete tables and answers TableRequests, on controllers and
/// detectors alike.
///
/// Answers share a traffic class with consensus, heartbeats and time, so their rate is bounded
/// whatever the requesters do. A request beyond the budget is dropped, and its sender then tries
/// another source.
class TableServer {
 public:
  explicit TableServer(const RepairBudget& budget)
      : budget_(budget), token_count_(budget.burst_count) {}

  /// Adds a table's fragments, in section order, and drops the tables that no episode can use.
  /// With contents, it also serves SectionForm::content.
  void add_table(SharedFragments fragments, SharedContents contents = nullptr);
  void add_table(std::vector<TableFragment> fragments) {
    add_table(std::make_shared<const std::vector<TableFragment>>(std::move(fragments)));
  }
  /// Keeps only the local default.
  void discard_versions() { tables_.clear(); }
  /// Returns nullptr for a table that is not held.
  const std::vector<TableFragment>* find_fragments(const TableId& table) const;

  /// Returns false for a copy of a request that was already recorded, as from the other plane.
  bool record_request(NodeId requester, const TableRequest& request);
  /// Returns the number of fragments added to messages. While is_push_in_progress, the answer to a
  /// discovery omits the newest table: the requester would fetch what is already on its way.
  /// partial is what the node has so far of the requested table, if that is incomplete.
  std::size_t answer_request(NodeId requester, const TableRequest& request, TimePoint now,
                             std::vector<OutgoingMessage>& messages,
                             bool is_push_in_progress = false,
                             const PartialSections* partial = nullptr);

 private:
  /// The requests of one node that have its latest sent_at.
  struct RequestRound {
    TimePoint sent_at{};
    /// Each one's table, and whether it is a discovery.
    std::set<std::pair<TableId, bool>> requests;
  };

  struct ServedTable {
    SharedFragments fragments;
    SharedContents contents;
  };

  bool has_budget(Role requester, TimePoint now);
  std::vector<TableFragment> select_fragments(const TableRequest& request,
                                              bool is_push_in_progress) const;

  RepairBudget budget_;
  double token_count_;
  TimePoint refilled_at_{};
  std::map<NodeId, RequestRound> rounds_;
  std::map<TableId, ServedTable> tables_;
  /// Null until one is added.
  SharedFragments default_table_;
};

}  // namespace ras
