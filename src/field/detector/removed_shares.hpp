#pragma once

#include <map>

#include "scheme/protocol/messages.hpp"

namespace ras {

/// What the substations have reported of the shares that their last table removed from the local
/// default's stack. A detector that has restarted cannot serve that table, but can pass this on.
class RemovedShares {
 public:
  /// report is the substation's TableRequest::removed_shares. Returns the range of a later table
  /// that has removed the substation's own share, if one is known.
  std::optional<StackRange> add_report(SubstationId substation, const StackRange& report);

 private:
  std::map<SubstationId, StackRange> reports_;
};

}  // namespace ras
