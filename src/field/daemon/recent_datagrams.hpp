#pragma once

#include <array>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace ras {

/// Remembers the datagrams that a node has dealt with, so that a byte-identical repeat costs a
/// hash and no decoding. The hash has a random key, so nobody can craft a collision.
class RecentDatagrams {
 public:
  using Fingerprint = std::uint64_t;

  explicit RecentDatagrams(std::size_t capacity = 64);

  Fingerprint compute_fingerprint(ByteView datagram) const;
  bool contains(Fingerprint fingerprint, Duration monotonic) const;
  /// Replaces the oldest entry.
  void add(Fingerprint fingerprint, Duration monotonic);

 private:
  struct Entry {
    Fingerprint fingerprint = 0;
    Duration expires_at{};
  };

  std::array<std::uint8_t, 16> key_{};
  std::vector<Entry> entries_;
  std::size_t next_index_ = 0;
};

}  // namespace ras
