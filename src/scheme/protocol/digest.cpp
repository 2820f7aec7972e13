#include "scheme/protocol/digest.hpp"

#include <sodium.h>

#include <algorithm>
#include <numeric>

namespace ras {

Digest compute_digest(ByteView bytes) {
  Digest digest;
  crypto_generichash(digest.data(), digest.size(), bytes.data(), bytes.size(), nullptr, 0);
  return digest;
}

std::uint64_t get_digest_prefix(const Digest& digest) {
  return std::accumulate(
      digest.begin(), digest.begin() + sizeof(std::uint64_t), std::uint64_t{0},
      [](std::uint64_t prefix, std::uint8_t byte) { return prefix << 8 | byte; });
}

Bytes add_checksum(std::uint8_t format_version, ByteView content) {
  Bytes bytes(1 + content.size() + sizeof(Digest), format_version);
  const auto digest_begin = std::ranges::copy(content, bytes.begin() + 1).out;
  std::ranges::copy(compute_digest({bytes.begin(), digest_begin}), digest_begin);
  return bytes;
}

std::optional<ByteView> remove_checksum(std::uint8_t format_version, ByteView bytes) {
  if (bytes.size() <= sizeof(Digest) || bytes[0] != format_version) {
    return std::nullopt;
  }
  const ByteView covered = bytes.first(bytes.size() - sizeof(Digest));
  return std::ranges::equal(compute_digest(covered), bytes.last(sizeof(Digest)))
             ? std::optional(covered.subspan(1))
             : std::nullopt;
}

}  // namespace ras
