#pragma once

#include <memory>

#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/event_sources.hpp"
#include "scheme/protocol/format_level.hpp"
#include "scheme/protocol/output_switch.hpp"
#include "scheme/protocol/radial_supply.hpp"
#include "scheme/table/default_state.hpp"

namespace ras {

/// The start of a table's common section: what the protocol needs, apart from the entry rule.
struct TableHeader {
  /// Every controller must derive the same fragments from a table, so at FormatLevel::level_0 the
  /// members after this many must keep their default values.
  static constexpr std::size_t min_field_count = 13;

  TimePoint activation_time{};
  /// The highest sequence of each contingency among the events before the snapshot.
  OperationCounts covered_counts;
  /// The current local default. A node with an older one fetches and stores this one.
  TableId default_table;
  /// Whether feeders reclose at this table's activation.
  bool recloses_feeders = false;
  /// What the snapshot shows of earlier sheds. The local default continues from it.
  DefaultState default_state;
  /// On a local default, once the grid model has been changed.
  std::optional<EventSources> event_sources;
  /// The shares of default_table that the snapshot's closed feeders cannot meet.
  std::vector<StackGap> default_gaps;
  /// Of all zones, and set with event_sources, for a substation that reads another zone's section.
  std::vector<FeederId> protected_feeders;
  /// The zone whose section a substation must read, if its own files may name another.
  std::map<SubstationId, ZoneId> substation_zones;
  /// The silent detectors whose partners are heard, in ascending order. A later table may be
  /// settled without them.
  std::vector<std::uint32_t> unheard_detectors;
  /// The committed level at the table's computation. It alone decides how the table is evaluated.
  FormatLevel format_level = FormatLevel::level_0;
  /// The contingencies of other islands, in ascending order. The local default's shares are on the
  /// main one, and do not make up for them.
  std::vector<ContingencyId> island_contingencies;
  /// It applies from the table's arrival, and outlasts the table.
  OutputSwitch output_switch;
  /// From format level 2, in ascending order of line.
  std::vector<RadialSupply> radial_supplies;

  ZoneId get_substation_zone(SubstationId substation, ZoneId provisioned_zone) const {
    const auto listed = substation_zones.find(substation);
    return listed != substation_zones.end() ? listed->second : provisioned_zone;
  }

  RAS_FIELDS(activation_time, removed_field, covered_counts, default_table, recloses_feeders,
             removed_field, removed_field, default_state, event_sources, default_gaps,
             protected_feeders, substation_zones, unheard_detectors, format_level,
             island_contingencies, output_switch, radial_supplies)
};

/// The part of a table that field nodes receive, encoded by table/table_codec.hpp. A local
/// default is stored as encode_table_image of this.
struct TableImage {
  TableId id;
  TableHeader header;
  Bytes common;
  std::vector<Bytes> zones;

  RAS_FIELDS(id, header, common, zones)
};

/// Whether a node that holds newest still needs table: it is later, or at most
/// timing::table_retention older.
bool is_retained(const TableId& table, const TableId& newest);

/// Those of one table, in section order.
using SharedFragments = std::shared_ptr<const std::vector<TableFragment>>;

/// Returns the fragments in section order, with their hash tree proofs and no signature yet.
std::vector<TableFragment> split_into_fragments(const TableImage& image);
/// As many as split_into_fragments returns.
std::size_t count_fragments(const TableImage& image);
/// The precondition of split_into_fragments: false if the image needs too many fragments.
bool can_split_into_fragments(const TableImage& image);
/// Checks a fragment against its manifest's root. Authenticator::open calls this.
bool has_valid_proof(const TableFragment& fragment);

/// Rebuilds an image from its sections' joined payloads. A section that is empty, because the
/// node does not need it, gives an empty zone. Returns nullopt if section 0 is malformed.
std::optional<TableImage> join_sections(const TableId& table, std::vector<Bytes> sections);

Bytes encode_table_image(const TableImage& image);
/// Returns nullopt if the format version is unknown or the checksum is wrong.
std::optional<TableImage> decode_table_image(ByteView bytes);

}  // namespace ras
