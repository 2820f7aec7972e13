#pragma once

// The last columns of a common section that arms units.

#include "scheme/table/arming_table.hpp"
#include "scheme/table/column_codec.hpp"

namespace ras {

inline constexpr std::size_t unit_column_count = 9;
inline constexpr std::size_t pair_unit_column_count = 2;

/// Appends unit_column_count columns, and pair_unit_column_count more if has_pairs.
void append_unit_columns(const CommonSection& common, bool has_pairs, Columns& columns);
/// common must have its contingencies. first_column is the number of columns before those.
void read_unit_columns(ColumnReader& reader, std::size_t first_column, bool has_pairs,
                       CommonSection& common);

}  // namespace ras
