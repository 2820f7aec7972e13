#pragma once

// The compressed encoding of table sections. A decoder returns nullopt for an unknown format
// version and for any content that breaks an invariant of table/arming_table.hpp.

#include "base/bytes.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras {

Bytes encode_common_section(const CommonSection& common);
Bytes encode_zone_section(const ZoneSection& zone);

std::optional<CommonSection> decode_common_section(ByteView bytes);
/// Also checks the zone, feeder and contingency IDs against the counts in common.
std::optional<ZoneSection> decode_zone_section(const CommonSection& common, ByteView bytes);

}  // namespace ras
