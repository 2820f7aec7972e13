#pragma once

#include "scheme/protocol/table_fragments.hpp"
#include "scheme/table/table_codec.hpp"

namespace ras {

/// Fills TableImage::common and TableImage::zones; the caller sets id and header.
TableImage make_table_image(const ArmingTable& table, FormatLevel level = newest_format_level,
                            std::size_t thread_count = 1);
std::optional<ArmingTable> decode_arming_table(const TableImage& image,
                                               ListForm form = ListForm::unpacked,
                                               std::size_t thread_count = 1);
/// sections are the common one, and then every zone's.
std::optional<ArmingTable> decode_arming_table(std::span<const SectionContent> sections,
                                               ListForm form, std::size_t thread_count = 1);

}  // namespace ras
