#pragma once

#include <cstdint>

namespace ras::sim {

/// SplitMix64's output function: random bits that are a pure function of a key.
constexpr std::uint64_t mix_bits(std::uint64_t key) {
  key += 0x9e3779b97f4a7c15;
  key = (key ^ key >> 30) * 0xbf58476d1ce4e5b9;
  key = (key ^ key >> 27) * 0x94d049bb133111eb;
  return key ^ key >> 31;
}

/// Maps random bits to [0, 1).
constexpr double to_fraction(std::uint64_t bits) {
  return static_cast<double>(bits >> 11) * 0x1p-53;
}

}  // namespace ras::sim
