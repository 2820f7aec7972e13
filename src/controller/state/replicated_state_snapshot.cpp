// ReplicatedState: snapshots.

#include "base/codec.hpp"
#include "controller/state/model_history.hpp"
#include "controller/state/replicated_state.hpp"

namespace ras {
namespace {

constexpr std::uint8_t get_snapshot_format_version(FormatLevel level) {
  return 1 + to_number(level);
}

}  // namespace

Bytes encode_snapshot(const SnapshotContent& content) {
  Bytes snapshot{get_snapshot_format_version(content.history.format_level)};
  append_encoded(snapshot, content);
  return snapshot;
}

std::optional<SnapshotContent> decode_snapshot(ByteView snapshot) {
  auto content =
      !snapshot.empty() && snapshot.front() <= get_snapshot_format_version(newest_format_level)
          ? decode<SnapshotContent>(snapshot.subspan(1))
          : std::nullopt;
  if (content && (snapshot.front() != get_snapshot_format_version(content->history.format_level) ||
                  !decode_models(content->history))) {
    return std::nullopt;
  }
  if (content) {
    for (EventPointer& event : std::exchange(content->history.events, {})) {
      content->history.insert_event(std::move(event));
    }
  }
  return content;
}

void ReplicatedState::install_snapshot(SnapshotContent content) {
  content.history.models.front() = history_.models.front();
  history_ = std::move(content.history);
  model_ = history_.models.back()->grid.get();
  ledger_ = std::move(content.ledger);
  orders_ = std::move(content.orders);
  ++revision_;
}

}  // namespace ras
