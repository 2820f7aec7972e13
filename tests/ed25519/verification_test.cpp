// libsodium is the oracle: both must give the same answer for every input.

#include "ed25519/verification.hpp"

#include <gtest/gtest.h>
#include <sodium.h>

#include <algorithm>
#include <random>

namespace ras::ed25519 {
namespace {

using Block = std::array<std::uint8_t, 32>;

Block parse_block(std::string_view digits) {
  Block block{};
  EXPECT_EQ(sodium_hex2bin(block.data(), block.size(), digits.data(), digits.size(), nullptr,
                           nullptr, nullptr),
            0);
  return block;
}

/// The points of order 1, 2, 4, 8 and 8, then y = p and y = p + 1, which are not canonical.
std::vector<Block> list_special_points() {
  std::vector<Block> points;
  for (const char* digits :
       {"01", "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "00",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f"}) {
    points.push_back(parse_block(digits));
    points.push_back(points.back());
    points.back().back() |= 0x80;
  }
  return points;
}

struct SignedMessage {
  std::array<std::uint8_t, 64> signature{};
  Bytes message;
  Block public_key{};

  /// Also expects libsodium to agree.
  bool verify() const {
    const bool is_valid = is_valid_signature(signature, message, public_key);
    EXPECT_EQ(is_valid, crypto_sign_verify_detached(signature.data(), message.data(),
                                                    message.size(), public_key.data()) == 0);
    return is_valid;
  }
};

class Verification : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_GE(sodium_init(), 0);
    if (!has_vector_verification()) {
      GTEST_SKIP() << "this processor has no AVX-512 IFMA, so libsodium does the verification";
    }
  }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(generator_));
    return bytes;
  }

  Block draw_scalar() {
    Block scalar;
    crypto_core_ed25519_scalar_reduce(scalar.data(), draw_bytes(64).data());
    return scalar;
  }

  SignedMessage sign_random_message() {
    SignedMessage result{.message = draw_bytes(1 + generator_() % 300)};
    std::array<std::uint8_t, 64> secret_key{};
    crypto_sign_seed_keypair(result.public_key.data(), secret_key.data(), draw_bytes(32).data());
    crypto_sign_detached(result.signature.data(), nullptr, result.message.data(),
                         result.message.size(), secret_key.data());
    return result;
  }

  /// S = nonce + k secret, whatever the two points are.
  SignedMessage sign_with_points(const Block& commitment, const Block& nonce,
                                 const Block& public_key, const Block& secret) {
    SignedMessage result{.message = draw_bytes(8), .public_key = public_key};
    Bytes input(commitment.begin(), commitment.end());
    std::ranges::copy(public_key, std::back_inserter(input));
    std::ranges::copy(result.message, std::back_inserter(input));
    std::array<std::uint8_t, 64> digest{};
    crypto_hash_sha512(digest.data(), input.data(), input.size());
    Block challenge;
    Block product;
    crypto_core_ed25519_scalar_reduce(challenge.data(), digest.data());
    crypto_core_ed25519_scalar_mul(product.data(), challenge.data(), secret.data());
    crypto_core_ed25519_scalar_add(&result.signature[32], product.data(), nonce.data());
    std::ranges::copy(commitment, result.signature.begin());
    return result;
  }

  static Block multiply_base(const Block& scalar) {
    Block point;
    EXPECT_EQ(crypto_scalarmult_ed25519_base_noclamp(point.data(), scalar.data()), 0);
    return point;
  }

 private:
  std::mt19937 generator_{1};
};

TEST_F(Verification, AcceptsGenuineSignatures) {
  for (int count = 0; count < 5000; ++count) {
    ASSERT_TRUE(sign_random_message().verify());
  }
}

TEST_F(Verification, RefusesEveryChangeOfOneBit) {
  for (int count = 0; count < 4; ++count) {
    SignedMessage sample = sign_random_message();
    for (const auto field : std::initializer_list<std::span<std::uint8_t>>{
             sample.signature, sample.public_key, sample.message}) {
      for (std::size_t bit = 0; bit < 8 * field.size(); ++bit) {
        field[bit / 8] ^= 1U << bit % 8;
        ASSERT_FALSE(sample.verify());
        field[bit / 8] ^= 1U << bit % 8;
      }
    }
  }
}

TEST_F(Verification, RefusesAResponseThatIsNotReduced) {
  const Block order =
      parse_block("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
  SignedMessage sample = sign_random_message();
  sodium_add(&sample.signature[32], order.data(), order.size());
  EXPECT_FALSE(sample.verify());
}

TEST_F(Verification, RefusesSmallOrderAndNonCanonicalPoints) {
  for (const Block& special : list_special_points()) {
    // Unless the point is refused, the equation holds for at least one message in eight.
    for (int count = 0; count < 64; ++count) {
      const Block scalar = draw_scalar();
      EXPECT_FALSE(sign_with_points(multiply_base(scalar), scalar, special, {}).verify());
      EXPECT_FALSE(sign_with_points(special, {}, multiply_base(scalar), scalar).verify());
    }
  }
}

TEST_F(Verification, AgreesOnKeysWithASmallOrderComponent) {
  const Block order_8_point = list_special_points().at(6);
  int accepted_count = 0;
  for (int count = 0; count < 800; ++count) {
    const Block secret = draw_scalar();
    const Block nonce = draw_scalar();
    Block key;
    ASSERT_EQ(
        crypto_core_ed25519_add(key.data(), multiply_base(secret).data(), order_8_point.data()), 0);
    accepted_count += sign_with_points(multiply_base(nonce), nonce, key, secret).verify() ? 1 : 0;
  }
  EXPECT_NEAR(accepted_count, 100, 40);
}

}  // namespace
}  // namespace ras::ed25519
