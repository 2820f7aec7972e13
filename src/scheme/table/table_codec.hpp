#pragma once

// The compressed encoding of table sections. A decoder returns nullopt for an unknown format
// version and for any content that breaks an invariant of table/arming_table.hpp.

#include "scheme/table/arming_table.hpp"
#include "scheme/table/compression.hpp"

namespace ras {

enum class SectionLayout : std::uint8_t {
  /// Of format levels 0 and 1. It has no ContingencyRule::pair_units or is_on_other_island.
  plain,
  /// From format level 2: a field node reads the terms and the constraints in place.
  packed,
};

Bytes encode_common_section(const CommonSection& common,
                            SectionLayout layout = SectionLayout::packed);
Bytes encode_zone_section(const ZoneSection& zone, SectionLayout layout = SectionLayout::packed);

/// How a decoder returns the terms and the constraints of a section in SectionLayout::packed.
enum class ListForm : std::uint8_t {
  unpacked,
  /// As packed_lists.hpp has them. Only the entry rule reads that form, and it cannot be encoded.
  packed,
};

std::optional<CommonSection> decode_common_section(SectionContent content,
                                                   ListForm form = ListForm::unpacked);
/// Also checks the zone, feeder and contingency IDs against the counts in common.
std::optional<ZoneSection> decode_zone_section(const CommonSection& common, SectionContent content,
                                               ListForm form = ListForm::unpacked);

// The same, from the encoders' frames.
inline std::optional<CommonSection> decode_common_section(ByteView frame,
                                                          ListForm form = ListForm::unpacked) {
  return decode_common_section(decompress_section(frame), form);
}
inline std::optional<ZoneSection> decode_zone_section(const CommonSection& common, ByteView frame,
                                                      ListForm form = ListForm::unpacked) {
  return decode_zone_section(common, decompress_section(frame), form);
}

}  // namespace ras
