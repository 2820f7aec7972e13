#pragma once

#include "protocol/digest.hpp"

namespace ras {

/// A table at whose activation feeders reclose. The default value precedes every event.
struct Restoration {
  TableId table;
  TimePoint activation_time{};
  TimePoint covered_until{};

  auto operator<=>(const Restoration&) const = default;
  RAS_FIELDS(table, activation_time, covered_until)
};

/// The start of a table's common section: what the protocol needs, apart from the entry rule.
struct TableHeader {
  TimePoint activation_time{};
  /// Every event that the leader knew and that was detected before this time is in covered_counts,
  /// and no later one. Normally the snapshot time minus timing::settling_time.
  TimePoint covered_until{};
  OperationCounts covered_counts;
  /// The current local default. A node with an older one fetches and stores this one.
  TableId default_table;
  /// Whether feeders reclose at this table's activation.
  bool recloses_feeders = false;
  /// The latest restoration before this table.
  Restoration earlier_restoration;
  /// The contingencies whose shed feeders are still open, and the lines that are out. The local
  /// default is computed for an intact grid, so it must count them with each later event.
  std::vector<ContingencyId> standing_contingencies;

  RAS_FIELDS(activation_time, covered_until, covered_counts, default_table, recloses_feeders,
             earlier_restoration, standing_contingencies)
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

/// Returns the fragments in section order, with their hash tree proofs and no signature yet.
std::vector<TableFragment> split_into_fragments(const TableImage& image);
/// Checks a fragment against its manifest's root. Authenticator::open calls this.
bool has_valid_proof(const TableFragment& fragment);

/// Rebuilds an image from its sections' joined payloads. A section that is empty, because the
/// node does not need it, gives an empty zone. Returns nullopt if section 0 is malformed.
std::optional<TableImage> join_sections(const TableId& table, std::vector<Bytes> sections);

Bytes encode_table_image(const TableImage& image);
/// Returns nullopt if the format version is unknown or the checksum is wrong.
std::optional<TableImage> decode_table_image(ByteView bytes);

}  // namespace ras
