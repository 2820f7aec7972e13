#pragma once

// An earlier event takes about 120 bytes of a notice, with its signature, and nearly every
// recipient has it already. So some copies of a notice list only a digest of each. A field node
// that holds all of those records takes such a copy for the full one. Any other node ignores it,
// and acts on a full copy.
//
// A digest is no authenticator: it can only make a node ignore a copy.

#include "scheme/protocol/episode.hpp"

namespace ras {

/// The value of EventNotice::episode_digests for these earlier events.
std::vector<std::uint32_t> compute_episode_digests(std::span<const EventRecord> episode);
/// Whether the log has the record of each digest. It does not allocate.
bool has_episode_records(const EventLog& log, std::span<const std::uint32_t> digests);

}  // namespace ras
