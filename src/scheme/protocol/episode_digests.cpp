#include "scheme/protocol/episode_digests.hpp"

#include <ranges>

#include "base/codec.hpp"

namespace ras {
namespace {

/// A MessagePack stream that computes the 32-bit FNV-1a hash of its content.
struct HashStream {
  std::uint32_t hash = 2'166'136'261;

  void write(const char* data, std::size_t size) {
    for (const char byte : std::span(data, size)) {
      hash = (hash ^ static_cast<std::uint8_t>(byte)) * 16'777'619;
    }
  }
};

/// The lowest byte is the contingency's, so that a search hashes few records.
std::uint32_t compute_record_digest(const EventRecord& record) {
  HashStream stream;
  msgpack::pack(stream, record);
  return (stream.hash & ~0xFFU) | (record.id.contingency & 0xFFU);
}

}  // namespace

std::vector<std::uint32_t> compute_episode_digests(std::span<const EventRecord> episode) {
  std::vector<std::uint32_t> digests(episode.size());
  std::ranges::transform(episode, digests.begin(), compute_record_digest);
  return digests;
}

// The digests are in the order of the log, so one pass from its end finds all of them.
bool has_episode_records(const EventLog& log, std::span<const std::uint32_t> digests) {
  for (const EventRecord& record : log.get_events() | std::views::reverse) {
    if (digests.empty()) {
      break;
    }
    if ((record.id.contingency & 0xFFU) == (digests.back() & 0xFFU) &&
        compute_record_digest(record) == digests.back()) {
      digests = digests.first(digests.size() - 1);
    }
  }
  return digests.empty();
}

}  // namespace ras
