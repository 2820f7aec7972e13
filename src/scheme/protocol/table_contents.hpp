#pragma once

// A table's sections after their decompression, which is how a field node holds them, and what the
// next table's delta refers to.

#include "scheme/protocol/hash_tree.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "scheme/table/compression.hpp"

namespace ras {

/// Each vector is by section: the common one, and then the zones.
struct TableContents {
  /// Null for a section that the node does not need.
  std::vector<SectionContent> sections;
  /// Of a table with a delta, if it has every section: see hash_section_content.
  std::vector<HashTree> trees;
};

using SharedContents = std::shared_ptr<const TableContents>;

/// With a zone, only the common section and that zone's.
TableContents decompress_table(const TableImage& image, std::optional<ZoneId> zone = std::nullopt);

/// Returns nullopt unless both tables are of format level 2 or later, and the delta saves enough
/// fragments to repay the fetch of a node that lacks base.
std::optional<TableDelta> make_table_delta(const TableImage& base, const TableImage& image,
                                           std::size_t thread_count = 1);

/// Builds the sections of a table with a delta from its fragments, which are whole sections in
/// order: each from its frame or its content if they have that, and otherwise from base. deltas is
/// the join of the pushed ones. Returns nullopt if a result is not what the manifest's root covers.
std::optional<TableContents> rebuild_table_contents(std::span<const TableFragment> fragments,
                                                    const TableImage& deltas,
                                                    const TableContents* base);

}  // namespace ras
