#pragma once

#include <memory>

#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/event_sources.hpp"
#include "scheme/protocol/format_level.hpp"
#include "scheme/protocol/hash_tree.hpp"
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

/// A table as edits of an earlier one, which the leader pushes in its place. Each vector is by
/// section: the common one, and then the zones.
struct TableDelta {
  /// TableId::digest_prefix of the earlier table.
  std::uint64_t base_digest_prefix = 0;
  /// From encode_section_delta.
  std::vector<Bytes> sections;
  /// From hash_section_content. The manifest's root covers them, so a majority signs the results.
  std::vector<Digest> content_roots;

  bool operator==(const TableDelta&) const = default;
  RAS_FIELDS(base_digest_prefix, sections, content_roots)
};

/// A delta makes the proofs longer. They fit while its fragments and sections are at most so many.
inline constexpr std::size_t max_delta_leaf_count = 2048;

/// The part of a table that field nodes receive, encoded by table/table_codec.hpp. A local
/// default is stored as encode_table_image of this.
struct TableImage {
  static constexpr std::size_t min_field_count = 4;

  TableId id;
  TableHeader header;
  Bytes common;
  std::vector<Bytes> zones;
  /// From format level 2, and only on a controller. The table's digest does not cover it.
  std::optional<TableDelta> delta;

  RAS_FIELDS(id, header, common, zones, delta)
};

/// Whether a node that holds newest still needs table: it is later, or at most
/// timing::table_retention older.
bool is_retained(const TableId& table, const TableId& newest);

/// Those of one table, in section order.
using SharedFragments = std::shared_ptr<const std::vector<TableFragment>>;

/// Returns the fragments in section order, with their hash tree proofs and no signature yet. They
/// include SectionForm::frame, but not SectionForm::content.
std::vector<TableFragment> split_into_fragments(const TableImage& image);
/// As many as split_into_fragments returns of SectionForm::pushed.
std::size_t count_pushed_fragments(const TableImage& image);
/// The precondition of split_into_fragments: false if the image needs too many fragments.
bool can_split_into_fragments(const TableImage& image);
/// Checks a fragment against its manifest's root. Authenticator::open calls this.
bool has_valid_proof(const TableFragment& fragment);

/// The tree over a section's fragments of SectionForm::content. Its root is a leaf of the table's
/// tree: the sibling of the section's first pushed fragment, and so the start of that one's proof.
HashTree hash_section_content(const TableManifest& manifest, std::uint32_t section,
                              ByteView content);
std::uint32_t count_content_fragments(ByteView content);
/// first is the section's first pushed fragment, whose signature then proves the result too.
TableFragment make_content_fragment(const TableFragment& first, ByteView content,
                                    const HashTree& tree, std::uint32_t index);

/// The payloads of those fragments, in section order, whose TableFragment::section is
/// section_number.
Bytes join_payloads(std::span<const TableFragment> fragments, std::uint32_t section_number);
/// Rebuilds an image from its sections' joined payloads. A section that is empty, because the
/// node does not need it, gives an empty zone. Returns nullopt if section 0 is malformed.
std::optional<TableImage> join_sections(const TableId& table, std::vector<Bytes> sections);

Bytes encode_table_image(const TableImage& image);
/// Returns nullopt if the format version is unknown or the checksum is wrong.
std::optional<TableImage> decode_table_image(ByteView bytes);

}  // namespace ras
