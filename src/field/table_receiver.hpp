#pragma once

#include <set>

#include "scheme/protocol/routing.hpp"

namespace ras {

/// Assembles tables from verified fragments, and fetches what the push did not deliver.
///
/// Requests rotate over the controllers and the detectors and stay with a source that answers, so
/// a node that can hear events can also get tables. A substation that lacks a table relies on the
/// detectors' bitmaps, so a detector asks all controllers at once which of them has it.
class TableReceiver {
 public:
  /// With a zone, only the common section and that zone's are assembled; without, all sections.
  /// A table's header can name another zone.
  TableReceiver(NodeId self, std::uint32_t controller_count, std::uint32_t detector_count,
                std::optional<ZoneId> zone, TimePoint now);

  /// Returns the table's fragments in section order when this one completes it.
  std::optional<std::vector<TableFragment>> add_fragment(const TableFragment& fragment,
                                                         TimePoint now);
  /// Call before add_fragment. sender is not authenticated, and only selects whom to ask next.
  void observe_sender(NodeId sender, const TableId& table);
  /// Fetches the table at once, unless it is held or too old.
  void request_table(const TableId& table, TimePoint now);
  /// Asks a source for newer tables at once.
  void start_discovery(TimePoint now) { discover_at_ = now; }
  /// The local default that the node holds.
  void set_default_table(const TableId& table) { default_table_ = table; }
  /// Fetches the local default that the newest version names, unless it is held. From then on only
  /// a later one that is not much older than this call is accepted too: a restore from backup can
  /// make an earlier one current again.
  void require_default_table(const TableId& table, TimePoint now);

  void handle_timer(TimePoint now, std::vector<OutgoingMessage>& messages);
  TimePoint get_deadline() const;
  /// Call after the node's time has jumped.
  void restart_timers(TimePoint now);

 private:
  struct Assembly {
    /// For each section that has been seen, its fragments by index.
    std::map<std::uint32_t, std::map<std::uint32_t, TableFragment>> sections;
    /// 0 until a fragment arrives.
    std::uint32_t section_count = 0;
    TimePoint request_at{};
    std::uint32_t request_count = 0;
    std::optional<ZoneId> zone;
  };

  bool is_needed(const TableId& table) const;
  Assembly* find_or_add_assembly(const TableId& table, TimePoint request_at);
  /// The missing fragments of at most max_section_count sections.
  std::vector<SectionRequest> find_missing(const Assembly& assembly,
                                           std::size_t max_section_count) const;
  /// Call when section 0 is complete. Fetches the section of the zone that its header names.
  void adopt_header_zone(Assembly& assembly, TimePoint now) const;
  void record_completion(const TableId& table, TimePoint now);
  NodeId select_source();

  NodeId self_;
  std::uint32_t controller_count_;
  std::uint32_t detector_count_;
  std::optional<ZoneId> zone_;
  std::map<TableId, Assembly> assemblies_;
  std::set<TableId> complete_tables_;
  TableId default_table_;
  std::optional<TableId> required_default_table_;
  TimePoint default_required_at_{};
  TimePoint discover_at_;
  std::uint32_t discovery_count_ = 0;
  std::uint32_t source_index_;
  bool has_source_answered_ = true;
};

}  // namespace ras
