#pragma once

#include "field/table_store.hpp"
#include "scheme/protocol/table_contents.hpp"

namespace ras {

/// fragments are complete sections, in order. Joins the pushed ones, which can be deltas. Returns
/// nullopt if section 0 is malformed.
std::optional<TableImage> join_fragments(const std::vector<TableFragment>& fragments);

/// The step from a table's complete fragments to its content. It shares nothing with the node, so
/// it can run on any thread.
struct TableDecoding {
  SharedFragments fragments;
  /// Absent on a detector, which decodes every zone.
  std::optional<ZoneId> zone;
  /// That of the table's delta, if the node holds it.
  SharedContents base;

  // The results of decode_table; absent if the table is malformed.
  std::optional<TableImage> image;
  std::optional<CachedTable> table;
  /// Also null below format level 2, and for a local default: those are no base.
  SharedContents contents;

  void decode_table();
};

}  // namespace ras
