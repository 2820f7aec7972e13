// ReplicatedState: snapshots.

#include "common/codec.hpp"
#include "common/errors.hpp"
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

struct SnapshotContent {
  History history;
  ShedLedger ledger;
  StandingOrders orders;

  RAS_FIELDS(history, ledger, orders)
};

}  // namespace

Bytes ReplicatedState::encode_snapshot() const {
  Bytes snapshot{snapshot_format_version};
  append_encoded(snapshot, SnapshotContent{history_, ledger_, orders_});
  return snapshot;
}

void ReplicatedState::install_snapshot(ByteView snapshot) {
  auto content = !snapshot.empty() && snapshot.front() == snapshot_format_version
                     ? decode<SnapshotContent>(snapshot.subspan(1))
                     : std::nullopt;
  if (!content) {
    throw InputError("a snapshot of {} bytes is not of format version {}", snapshot.size(),
                     snapshot_format_version);
  }
  history_ = std::move(content->history);
  ledger_ = std::move(content->ledger);
  orders_ = std::move(content->orders);
  ++revision_;
}

}  // namespace ras
