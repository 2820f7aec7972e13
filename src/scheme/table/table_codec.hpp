#pragma once

// The compressed encoding of table sections. A decoder returns nullopt for an unknown format
// version and for any content that breaks an invariant of table/arming_table.hpp.

#include "base/bytes.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras {

Bytes encode_common_section(const CommonSection& common);
Bytes encode_zone_section(const ZoneSection& zone);

/// How a decoder returns the terms and the constraints of a table of format level 1.
enum class ListForm : std::uint8_t {
  unpacked,
  /// As packed_lists.hpp has them. Only the entry rule reads that form, and it cannot be encoded.
  packed,
};

std::optional<CommonSection> decode_common_section(ByteView bytes,
                                                   ListForm form = ListForm::unpacked);
/// Also checks the zone, feeder and contingency IDs against the counts in common.
std::optional<ZoneSection> decode_zone_section(const CommonSection& common, ByteView bytes,
                                               ListForm form = ListForm::unpacked);

}  // namespace ras
