#pragma once

#include "admin/rasctl/connection.hpp"

namespace ras::rasctl {

/// The report of one event. Without lists_all, it lists only the targets that did not trip.
void print_event_report(const Json& event, bool lists_all);

}  // namespace ras::rasctl
