#pragma once

// The last columns of a common section that arms units.

#include "scheme/table/arming_table.hpp"
#include "scheme/table/column_codec.hpp"

namespace ras {

inline constexpr std::size_t unit_column_count = 11;

/// Appends unit_column_count columns.
void append_unit_columns(const CommonSection& common, Columns& columns);
/// common must have its contingencies. first_column is the number of columns before those.
void read_unit_columns(ColumnReader& reader, std::size_t first_column, CommonSection& common);

}  // namespace ras
