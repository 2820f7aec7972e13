#pragma once

#include "controller/state/history.hpp"

namespace ras {

/// The targets of the last of events, which are in detection order, on history's local default.
/// Each substation opens its feeders in a fixed order until it has shed its amount. The targets are
/// those that it opens even at peak load; at a lower load it confirms further ones. A
/// substation's stored selection replaces the prediction for it.
PrefixEntry predict_default_targets(const LocalDefault& local_default,
                                    std::span<const EventRecord> events, const History& history,
                                    DecodedTableCache& decoded_tables);

}  // namespace ras
