#pragma once

// The encoding of a local default's sections. A decoder returns nullopt for any other format,
// which includes an arming table's, and for content that breaks an invariant of local_default.hpp.

#include <optional>

#include "base/bytes.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

Bytes encode_default_common(const DefaultCommon& common);
Bytes encode_default_zone(const DefaultZone& zone);

std::optional<DefaultCommon> decode_default_common(ByteView bytes);
std::optional<DefaultZone> decode_default_zone(const DefaultCommon& common, ByteView bytes);

}  // namespace ras
