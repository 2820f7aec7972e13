// ReplicatedState: traces and closings.

#include "controller/state/replicated_state.hpp"

namespace ras {
namespace {

/// An upper bound of the encoded size.
std::size_t estimate_segment_bytes(const TraceSegment& segment) {
  constexpr std::size_t value_bytes = 5;
  constexpr std::size_t item_bytes = 18;
  const std::size_t value_count =
      segment.frequency_hz.size() + segment.load_mw.size() * (segment.channels.size() + 2);
  return value_bytes * value_count +
         item_bytes * (segment.channels.size() + segment.switchings.size() + 2);
}

}  // namespace

void ReplicatedState::apply(const RecordTrace& command, StateChanges& /*changes*/) {
  if (std::ranges::count(*history_.traces, command.segment.started_at, &TraceSegment::started_at) >
      0) {
    return;
  }
  TraceSegments segments = *history_.traces;
  segments.push_back(std::make_shared<const TraceSegment>(command.segment));
  auto first_kept = segments.end();
  for (std::size_t bytes = 0; first_kept != segments.begin(); --first_kept) {
    bytes += estimate_segment_bytes(*first_kept[-1]);
    if (bytes > limits_.trace_bytes) {
      break;
    }
  }
  history_.traces = std::make_shared<const TraceSegments>(first_kept, segments.end());
}

void ReplicatedState::store_closings(std::span<const Closing> closings) {
  if (closings.empty() || history_.format_level < FormatLevel::level_2) {
    return;
  }
  auto stored = std::make_shared<std::vector<Closing>>();
  stored->reserve(history_.closings->size() + closings.size());
  stored->assign(history_.closings->begin(), history_.closings->end());
  stored->insert(stored->end(), closings.begin(), closings.end());
  history_.closings = std::move(stored);
}

}  // namespace ras
