#pragma once

#include "arming/types/table_details.hpp"
#include "scheme/protocol/table_image.hpp"

namespace ras {

/// What field nodes receive: the local default if the table shows one, and otherwise the table.
/// Throws InputError if they could not decode it.
TableImage make_table_image(const ComputedTable& computed, FormatLevel level = newest_format_level);
/// Throws InputError if field nodes could not decode the sections of an arming table.
void check_arming_image(const TableImage& image, std::size_t thread_count);
/// The inverse of make_table_image, with empty details. Returns nullopt if a section is malformed.
std::optional<ComputedTable> decode_computed_table(const TableImage& image);

}  // namespace ras
