#pragma once

// Four elements of GF(2^255 - 19) at a time, with the 52-bit multiplier of AVX-512 IFMA.
//
// Invariant: every FieldVector that a function returns has limbs below 2^51 + 2^18, so they fit
// the multiplier. Nothing here runs in constant time: use it on public data only.

#include <immintrin.h>

#include <array>
#include <cstdint>

/// Only the functions that have this attribute contain AVX-512 instructions.
#define RAS_IFMA gnu::target("avx512ifma,avx512vl")

namespace ras::ed25519 {

inline constexpr std::size_t limb_count = 5;
inline constexpr unsigned limb_bit_count = 51;
inline constexpr std::uint64_t limb_mask = (std::uint64_t{1} << limb_bit_count) - 1;
/// 2^255 modulo the prime.
inline constexpr std::uint64_t wrap_factor = 19;

/// One element in radix 2^51, least significant limb first.
using Element = std::array<std::uint64_t, limb_count>;
inline constexpr Element prime = {limb_mask + 1 - wrap_factor, limb_mask, limb_mask, limb_mask,
                                  limb_mask};

using Lanes = std::uint64_t __attribute__((vector_size(32)));
/// Limb n of each of the four elements.
struct alignas(32) FieldVector {
  Lanes limbs[limb_count];
};

/// As a lane index of select_lanes, it yields the element 0.
inline constexpr int zero_lane = 4;

[[RAS_IFMA]] inline FieldVector make_vector(const std::array<Element, 4>& elements) {
  FieldVector result;
  for (std::size_t index = 0; index < limb_count; ++index) {
    result.limbs[index] =
        Lanes{elements[0][index], elements[1][index], elements[2][index], elements[3][index]};
  }
  return result;
}

[[RAS_IFMA]] inline FieldVector broadcast_element(const Element& element) {
  return make_vector({element, element, element, element});
}

template <int... LaneIndices>
[[RAS_IFMA, gnu::always_inline]] inline FieldVector select_lanes(const FieldVector& vector) {
  FieldVector result;
#pragma GCC unroll 5
  for (std::size_t index = 0; index < limb_count; ++index) {
    result.limbs[index] = __builtin_shufflevector(vector.limbs[index], Lanes{}, LaneIndices...);
  }
  return result;
}

/// Establishes the invariant for limbs of any size.
[[RAS_IFMA, gnu::always_inline]] inline FieldVector propagate_carries(const FieldVector& vector) {
  FieldVector result;
  result.limbs[0] = Lanes(_mm256_madd52lo_epu64(__m256i(vector.limbs[0] & limb_mask),
                                                __m256i(vector.limbs[4] >> limb_bit_count),
                                                _mm256_set1_epi64x(wrap_factor)));
#pragma GCC unroll 4
  for (std::size_t index = 1; index < limb_count; ++index) {
    result.limbs[index] =
        (vector.limbs[index] & limb_mask) + (vector.limbs[index - 1] >> limb_bit_count);
  }
  return result;
}

/// The sum of the addends, minus the subtrahend.
template <typename... Addends>
[[RAS_IFMA, gnu::always_inline]] inline FieldVector subtract_from_sum(const FieldVector& subtrahend,
                                                                      const Addends&... addends) {
  FieldVector result;
#pragma GCC unroll 5
  for (std::size_t index = 0; index < limb_count; ++index) {
    // Twice the prime exceeds the subtrahend in every limb.
    result.limbs[index] =
        (addends.limbs[index] + ... + (2 * prime[index] - subtrahend.limbs[index]));
  }
  return propagate_carries(result);
}

[[RAS_IFMA, gnu::always_inline]] inline FieldVector operator+(const FieldVector& left,
                                                              const FieldVector& right) {
  return subtract_from_sum({}, left, right);
}

[[RAS_IFMA, gnu::always_inline]] inline FieldVector operator-(const FieldVector& left,
                                                              const FieldVector& right) {
  return subtract_from_sum(right, left);
}

[[RAS_IFMA, gnu::always_inline]] inline FieldVector operator*(const FieldVector& left,
                                                              const FieldVector& right) {
  // The low and the high 52 bits of the products, by their power of the radix.
  __m256i low[2 * limb_count] = {};
  __m256i high[2 * limb_count] = {};
#pragma GCC unroll 5
  for (std::size_t row = 0; row < limb_count; ++row) {
#pragma GCC unroll 5
    for (std::size_t column = 0; column < limb_count; ++column) {
      const auto first = __m256i(left.limbs[row]);
      const auto second = __m256i(right.limbs[column]);
      low[row + column] = _mm256_madd52lo_epu64(low[row + column], first, second);
      high[row + column + 1] = _mm256_madd52hi_epu64(high[row + column + 1], first, second);
    }
  }
  FieldVector result;
#pragma GCC unroll 5
  for (std::size_t index = 0; index < limb_count; ++index) {
    // A high part counts 2^52, which is twice the radix. Each sum of a low and a high part is below
    // 2^56, so the limb is below 2^61.
    const std::size_t wrapped = index + limb_count;
    result.limbs[index] = Lanes(low[index]) + 2 * Lanes(high[index]) +
                          wrap_factor * (Lanes(low[wrapped]) + 2 * Lanes(high[wrapped]));
  }
  return propagate_carries(result);
}

/// The lane's element as its least non-negative residue.
[[RAS_IFMA]] inline Element extract_element(const FieldVector& vector, int lane) {
  // The value is below twice the prime, and reaches the prime exactly if adding 19 carries out.
  std::uint64_t carry = wrap_factor;
  for (const Lanes& limb : vector.limbs) {
    carry = (limb[lane] + carry) >> limb_bit_count;
  }
  carry *= wrap_factor;
  Element element;
  for (std::size_t index = 0; index < limb_count; ++index) {
    carry += vector.limbs[index][lane];
    element[index] = carry & limb_mask;
    carry >>= limb_bit_count;
  }
  return element;
}

[[RAS_IFMA]] inline bool is_zero(const FieldVector& vector, int lane) {
  return extract_element(vector, lane) == Element{};
}

}  // namespace ras::ed25519
