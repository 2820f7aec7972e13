// ReplicatedState: snapshots.

#include "common/codec.hpp"
#include "history/replicated_state.hpp"

namespace msgpack {
MSGPACK_API_VERSION_NAMESPACE(MSGPACK_DEFAULT_API_NS) {
  namespace adaptor {

  /// The library's adaptor cannot fill a pointer to const.
  template <typename T>
  struct convert<std::shared_ptr<const T>> {
    const auto& operator()(const msgpack::object& object, std::shared_ptr<const T>& value) const {
      auto converted = std::make_shared<T>();
      object.convert(*converted);
      value = std::move(converted);
      return object;
    }
  };

  }  // namespace adaptor
}
}  // namespace msgpack

namespace ras {
namespace {

constexpr std::uint8_t snapshot_format_version = 1;

}  // namespace

Bytes encode_snapshot(const SnapshotContent& content) {
  Bytes snapshot{snapshot_format_version};
  append_encoded(snapshot, content);
  return snapshot;
}

std::optional<SnapshotContent> decode_snapshot(ByteView snapshot) {
  auto content = !snapshot.empty() && snapshot.front() == snapshot_format_version
                     ? decode<SnapshotContent>(snapshot.subspan(1))
                     : std::nullopt;
  if (content) {
    for (EventPointer& event : std::exchange(content->history.events, {})) {
      content->history.insert_event(std::move(event));
    }
  }
  return content;
}

void ReplicatedState::install_snapshot(SnapshotContent content) {
  history_ = std::move(content.history);
  ledger_ = std::move(content.ledger);
  orders_ = std::move(content.orders);
  ++revision_;
}

}  // namespace ras
