#pragma once

#include "scheme/protocol/keys.hpp"

namespace ras {

/// Which detectors may report which contingencies, after a change of the grid model. It travels
/// with the local default, so a node hears new contingencies and new sites without new files.
struct EventSources {
  /// These replace the members of SchemeLayout.
  std::vector<std::uint32_t> contingency_sites;
  std::map<ContingencyId, std::uint32_t> remote_sites;
  std::vector<std::uint32_t> retired_sites;
  /// The first detector that the deployment was not provisioned with.
  std::uint32_t first_added_detector = 0;
  /// By key epoch: the public keys from that detector on.
  std::map<std::uint8_t, std::vector<PublicKey>> added_keys;

  bool operator==(const EventSources&) const = default;
  RAS_FIELDS(contingency_sites, remote_sites, retired_sites, first_added_detector, added_keys)
};

/// Adds the detectors' public keys that the ring lacks.
KeyRing add_detector_keys(KeyRing keys, const EventSources& sources);

}  // namespace ras
