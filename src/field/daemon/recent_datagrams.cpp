#include "field/daemon/recent_datagrams.hpp"

#include <sodium.h>

#include <algorithm>
#include <bit>

#include "field/daemon/field_daemon_parameters.hpp"

namespace ras {

RecentDatagrams::RecentDatagrams(std::size_t capacity) : entries_(capacity) {
  static_assert(sizeof key_ == crypto_shorthash_KEYBYTES);
  crypto_shorthash_keygen(key_.data());
}

RecentDatagrams::Fingerprint RecentDatagrams::compute_fingerprint(ByteView datagram) const {
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), datagram.data(), datagram.size(), key_.data());
  return std::bit_cast<Fingerprint>(hash);
}

bool RecentDatagrams::contains(Fingerprint fingerprint, Duration monotonic) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.fingerprint == fingerprint && monotonic < entry.expires_at;
  });
}

void RecentDatagrams::add(Fingerprint fingerprint, Duration monotonic) {
  entries_[next_index_++ % entries_.size()] = {
      fingerprint, monotonic + FieldDaemonParameters::datagram_retention};
}

}  // namespace ras
