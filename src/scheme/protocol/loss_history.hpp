#pragma once

#include "scheme/protocol/episode.hpp"
#include "scheme/protocol/routing.hpp"

namespace ras {

/// Answers TableRequest::uptime with the events from before the requester's start that a table can
/// still leave open.
void send_events_before_start(const EventLog& log, NodeId requester, const TableRequest& request,
                              TimePoint now, std::vector<OutgoingMessage>& messages);

}  // namespace ras
