#pragma once

#include <set>

#include "scheme/protocol/routing.hpp"

namespace ras {

/// Assembles tables from verified fragments, and fetches what the push did not deliver.
///
/// Requests rotate over the controllers and the detectors and stay with a source that answers, so
/// a node that can hear events can also get tables. A substation that lacks a table relies on the
/// detectors' bitmaps, so a detector asks all controllers at once which of them has it.
///
/// Every node misses a late table at once, so requests must not add to the overload that delayed
/// it: a node sends none while fragments are arriving, and backs off while none is answered.
class TableReceiver {
 public:
  /// With a zone, only the common section and that zone's are assembled; without, all sections.
  /// A table's header can name another zone.
  TableReceiver(NodeId self, std::uint32_t controller_count, std::uint32_t detector_count,
                std::optional<ZoneId> zone, TimePoint now);

  /// From this call on, it expects a push to arrive through forwarders, in any order.
  void disable_multicast() { has_multicast_ = false; }
  /// Returns the table's fragments in section order when this one completes it.
  std::optional<std::vector<TableFragment>> add_fragment(const TableFragment& fragment,
                                                         TimePoint now);
  /// Call for an Acknowledgement. A detector next asks the first controller that has sent one.
  void observe_controller(std::uint32_t index);
  /// Fetches the table at once and without backoff, unless it is held or too old.
  void request_table(const TableId& table, TimePoint now);
  /// Whether a fragment has proved that a majority holds the table, which is not complete yet.
  bool is_certified(const TableId& table) const {
    const auto assembly = assemblies_.find(table);
    return assembly != assemblies_.end() && assembly->second.certified_manifest;
  }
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
    TimePoint requested_at{};
    /// Since the last new fragment, including the request that it answered.
    std::uint32_t request_count = 0;
    std::optional<ZoneId> zone;
    /// The one that a majority, or the shared key, has signed. Every held fragment then has it.
    std::optional<TableManifest> certified_manifest;
    std::optional<TableFragment> certificate;
    bool is_header_read = false;

    /// Returns false if the fragment is held already, or is not of the certified manifest.
    bool add_fragment(const TableFragment& fragment);
  };

  bool is_needed(const TableId& table) const;
  Assembly* find_or_add_assembly(const TableId& table, TimePoint request_at);
  /// The missing fragments of at most max_section_count sections.
  std::vector<SectionRequest> find_missing(const Assembly& assembly,
                                           std::size_t max_section_count) const;
  /// Call when section 0 is complete. Fetches the section of the zone that its header names.
  void adopt_header_zone(Assembly& assembly, TimePoint now) const;
  static void end_backoff(Assembly& assembly);
  void record_completion(const TableId& table, TimePoint now);
  NodeId select_source();
  /// The time from the request with this number, from 1, to the next. The first fast_count
  /// intervals are one round trip.
  Duration compute_retry_interval(std::uint32_t request_count, std::uint32_t fast_count);
  Duration draw_jitter(Duration max_jitter);
  void send_discovery(NodeId source, TimePoint now, std::vector<OutgoingMessage>& messages);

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
  bool has_multicast_ = true;
  std::optional<std::uint32_t> answering_controller_;
  std::uint32_t jitter_state_;
};

}  // namespace ras
