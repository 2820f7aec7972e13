#pragma once

// The time that a message waits inside a node says nothing about a clock or a path. So each shell
// measures it, and advances the message's timestamps by it, as a transparent clock of PTP does. The
// state machines then see the round trip of the network alone.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// Call it for a received message before it is handled, and for a TimeReply before it is sealed.
/// A queue_time that is negative or over 10 s, as after a step of the wall clock, changes nothing.
void discount_queue_time(Message& message, Duration queue_time);

}  // namespace ras
