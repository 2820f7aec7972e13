#pragma once

// Which restoration may close which feeder.
//
// A restoration stands from its commit until it has an outcome or a stop reason. It owns the
// feeders that it lists, less those that it has reported as failed. Only an owned feeder is listed
// by a table or ordered to close, and a later restoration lists no owned feeder. So a closing
// belongs to one command, and a feeder that has been reported as failed stays open.
//
// A cancel is known only from the log, and a controller cannot tell an old disk from a current one.
// So a restoration stands only while some controller has been running ever since its commit.

#include "controller/tracking/event_registry.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// Whether the controller knows a loss of an armed contingency that the history lacks.
bool has_uncommitted_loss(const StateContext& context, const EventRegistry& registry);

/// Why the restoration gives no more orders, whatever its outcome. Absent while it may.
std::optional<std::string_view> find_stop_reason(
    const ContextOf<uses::State, uses::ColdStart>& context, const EventRegistry& registry,
    const FieldCommand& command, TimePoint now);

/// The owner of each owned feeder. The pointers are valid until the replicated state changes.
std::map<FeederId, const FieldCommand*> list_owned_feeders(
    const ContextOf<uses::State, uses::ColdStart>& context, const EventRegistry& registry,
    TimePoint now);

}  // namespace ras
