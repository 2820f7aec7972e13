#include "ed25519/vector_verification.hpp"

#include <sodium.h>

#include <algorithm>

namespace ras::ed25519 {
namespace {

/// Little-endian, and below the group order, which is below 2^253.
using Scalar = std::array<std::uint8_t, 32>;
using WideScalar = std::array<std::uint8_t, 64>;
constexpr std::size_t scalar_bit_count = 253;

constexpr std::size_t window_bit_count = 4;
/// Entry n is the point times 2 n + 1.
using OddMultiples = std::array<Addend, std::size_t{1} << (window_bit_count - 1)>;
/// The scalar is the sum of digit n times 2^n. A digit is 0, or odd and below 2^window_bit_count.
using Digits = std::array<std::uint8_t, scalar_bit_count>;

Scalar reduce_scalar(const WideScalar& wide) {
  Scalar scalar;
  crypto_core_ed25519_scalar_reduce(scalar.data(), wide.data());
  return scalar;
}

Scalar compute_challenge(EncodedPoint commitment, EncodedPoint public_key, ByteView message) {
  crypto_hash_sha512_state state;
  crypto_hash_sha512_init(&state);
  for (const ByteView part : {ByteView(commitment), ByteView(public_key), message}) {
    crypto_hash_sha512_update(&state, part.data(), part.size());
  }
  WideScalar digest;
  crypto_hash_sha512_final(&state, digest.data());
  return reduce_scalar(digest);
}

Digits split_into_windows(const Scalar& scalar) {
  Digits digits{};
  for (std::size_t bit = 0; bit < scalar_bit_count;) {
    const unsigned next_byte = bit / 8 + 1 < scalar.size() ? scalar[bit / 8 + 1] : 0;
    const unsigned bits = (scalar[bit / 8] | next_byte << 8) >> bit % 8;
    if (bits % 2 == 0) {
      ++bit;
    } else {
      digits[bit] = bits % (1U << window_bit_count);
      bit += window_bit_count;
    }
  }
  return digits;
}

[[RAS_IFMA]] OddMultiples compute_odd_multiples(const Point& point) {
  const Addend step = make_addend(double_point(point));
  Point multiple = point;
  OddMultiples multiples;
  for (Addend& entry : multiples) {
    entry = make_addend(multiple);
    multiple = add_points(multiple, step);
  }
  return multiples;
}

[[RAS_IFMA]] OddMultiples compute_base_multiples() {
  // y = 4 / 5.
  std::array<std::uint8_t, 32> encoding{};
  encoding.fill(0x66);
  encoding[0] = 0x58;
  return compute_odd_multiples(decode_points(encoding, encoding).value().front());
}

/// [base_scalar]B + [scalar]point, with one chain of doublings.
[[RAS_IFMA]] Point combine_with_base(const Scalar& base_scalar, const Scalar& scalar,
                                     const Point& point) {
  static const OddMultiples base_multiples = compute_base_multiples();
  const OddMultiples multiples = compute_odd_multiples(point);
  const Digits base_digits = split_into_windows(base_scalar);
  const Digits digits = split_into_windows(scalar);
  Point sum = make_identity();
  for (std::size_t bit = scalar_bit_count; bit-- > 0;) {
    sum = double_point(sum);
    if (base_digits[bit] != 0) {
      sum = add_points(sum, base_multiples[base_digits[bit] / 2]);
    }
    if (digits[bit] != 0) {
      sum = add_points(sum, multiples[digits[bit] / 2]);
    }
  }
  return sum;
}

}  // namespace

bool verify_with_vectors(std::span<const std::uint8_t, 64> signature, ByteView message,
                         EncodedPoint public_key) {
  WideScalar encoded_response{};
  std::ranges::copy(signature.last<32>(), encoded_response.begin());
  const Scalar response = reduce_scalar(encoded_response);
  const auto points = decode_points(signature.first<32>(), public_key);
  if (!std::ranges::equal(response, signature.last<32>()) || !points) {
    return false;
  }
  const auto& [commitment, key] = *points;
  if (has_small_order(commitment) || has_small_order(key)) {
    return false;
  }
  const Scalar challenge = compute_challenge(signature.first<32>(), public_key, message);
  return is_same_point(combine_with_base(response, challenge, negate_point(key)), commitment);
}

}  // namespace ras::ed25519
