#pragma once

// A section's content as edits of the previous table's, after bsdiff: a copied byte can be changed
// by a small amount. Weights and thresholds move by a step or two between tables, which ends every
// match of a dictionary coder. docs/reference/table-format.md specifies the edits.

#include <optional>

#include "base/bytes.hpp"

namespace ras {

/// One Zstandard frame. A later release may choose other edits.
Bytes encode_section_delta(ByteView base, ByteView content);
/// Returns nullopt if delta is malformed, or reads outside base. It does not detect a wrong base.
std::optional<Bytes> apply_section_delta(ByteView base, ByteView delta);

}  // namespace ras
