#pragma once

#include <cstdint>

#include "base/fields.hpp"

namespace ras {

/// All that the local default knows of earlier events. Both members are 0 on a quiet grid.
struct DefaultState {
  /// The summed loss of supply.
  std::int64_t loss_kw = 0;
  /// Load that was shed for branches, and that the generators have not yet taken up.
  std::int64_t relief_kw = 0;

  bool operator==(const DefaultState&) const = default;
  RAS_FIELDS(loss_kw, relief_kw)
};

}  // namespace ras
