#pragma once

#include <set>

#include "field/repair_window.hpp"
#include "scheme/protocol/routing.hpp"
#include "scheme/protocol/table_server.hpp"

namespace ras {

/// Assembles tables from verified fragments, and fetches what the push did not deliver.
///
/// Requests rotate over the controllers and the detectors and stay with a source that answers, so
/// a node that can hear events can also get tables. A substation that lacks a table relies on the
/// detectors' bitmaps, so a detector asks all controllers at once which of them has it.
///
/// Every node misses a late table at once, so requests must not add to the overload that delayed
/// it: a node sends none while fragments are arriving, and backs off while none is answered.
///
/// A table with a delta is complete once its base is decoded. If the node has missed that base, it
/// also fetches the whole sections, in the SectionForm that its source has.
///
/// A large table takes many requests, each within a RepairWindow. The node repairs one such table
/// at a time, and keeps what it has of it for as long as the sources keep that table.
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
  /// Call when a complete table has been decoded, or has failed to. Returns the fragments of each
  /// table that only waited for this base.
  std::vector<std::vector<TableFragment>> add_contents(const TableId& table,
                                                       SharedContents contents, TimePoint now);
  /// Null unless the table has a delta, and its base is decoded.
  SharedContents find_base(const TableManifest& manifest) const;
  /// Null unless the table is large, certified and incomplete. A detector serves these fragments:
  /// after a push that has overloaded the network, only the controllers have all of them.
  const PartialSections* find_partial_sections(const TableId& table) const;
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
    RepairWindow window;
    PartialSections sections;
    /// Of the latest fragment. Its section_count is 0 until one arrives.
    TableManifest manifest;
    TimePoint request_at{};
    TimePoint requested_at{};
    /// Since the last new fragment, including the request that it answered.
    std::uint32_t request_count = 0;
    std::optional<ZoneId> zone;
    /// The one that a majority, or the shared key, has signed. Every held fragment then has it.
    std::optional<TableManifest> certified_manifest;
    std::optional<TableFragment> certificate;
    bool is_header_read = false;
    /// Of a large table, from its first request.
    std::optional<std::uint32_t> source_index;
    /// By an event, or as the local default.
    bool is_named = false;

    bool is_large() const { return manifest.push_extension_ms > 0 || manifest.base_digest_prefix; }
    /// Whether it can wait for the fetch of another.
    bool is_fetched_in_turn() const {
      return is_large() && !is_named && manifest.table.version != default_version;
    }
    /// Whether several requests in a row are unanswered.
    bool is_stalled() const;
    /// Returns false if the fragment is held already, or is not of the certified manifest.
    bool add_fragment(const TableFragment& fragment);
    bool has_section(std::uint32_t section, SectionForm form) const;
    /// The sections that the node needs are those of the ranks below get_needed_count.
    std::uint32_t get_needed_count() const;
    std::uint32_t get_needed_section(std::uint32_t rank) const;
    /// The first max_count that a section lacks, which must have been seen.
    std::vector<std::uint32_t> list_missing_indices(std::uint32_t section_number,
                                                    std::size_t max_count) const;
  };

  bool is_needed(const TableId& table) const;
  Assembly* find_or_add_assembly(const TableId& table, TimePoint request_at);
  /// Whether the section has a delta, and neither its base nor another form of it is held.
  bool lacks_whole_section(const Assembly& assembly, std::uint32_t section) const;
  /// Whether the delta's base is being decoded, or is still arriving and does not itself lack a
  /// base.
  bool is_base_expected(const TableManifest& manifest) const;
  /// The section numbers that a source of that role is asked for, unless they are complete.
  std::vector<std::uint32_t> list_needed_sections(const Assembly& assembly, Role source) const;
  TableRequest make_request(const TableId& table, Assembly& assembly, Role source,
                            TimePoint now) const;
  bool is_complete(const Assembly& assembly) const;
  /// Removes the assembly, which is complete.
  std::vector<TableFragment> take_fragments(TableId table, TimePoint now);
  /// Call when section 0 is complete. Fetches the section of the zone that its header names.
  void adopt_header_zone(Assembly& assembly, TimePoint now) const;
  static void end_backoff(Assembly& assembly);
  void record_completion(const TableId& table, TimePoint now);
  /// Keeps fetched_table_ while it is answered, and otherwise takes the newest that is due.
  void choose_fetched_table(TimePoint now);
  /// Of the tables that wait for their base, or for fetched_table_.
  void postpone_requests(TimePoint now);
  /// Controllers have the even indices, and detectors the odd ones.
  NodeId get_source(std::uint32_t source_index) const;
  NodeId select_source();
  /// A large table has its own rotation: a push of another says nothing about its source.
  NodeId select_large_source(Assembly& assembly) const;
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
  /// Of the complete tables that can be a base. Null while one is being decoded.
  std::map<TableId, SharedContents> contents_;
  /// The one large table that is being repaired. On an overloaded network, a node that repaired
  /// every new version would complete none.
  TableId fetched_table_;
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
