#include "scheme/protocol/event_sources.hpp"

namespace ras {

KeyRing add_detector_keys(KeyRing keys, const EventSources& sources) {
  for (KeyEpoch& epoch : keys.epochs) {
    const auto added = sources.added_keys.find(epoch.epoch);
    if (added == sources.added_keys.end()) {
      continue;
    }
    std::size_t detector = sources.first_added_detector;
    for (const PublicKey& key : added->second) {
      if (detector++ == epoch.detector_public_keys.size()) {
        epoch.detector_public_keys.push_back(key);
      }
    }
  }
  return keys;
}

}  // namespace ras
