#include "admin/accounts/secrets.hpp"

#include <sodium.h>

#include <array>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "base/hex.hpp"

namespace ras {
namespace {

using Hash = std::array<std::uint8_t, crypto_generichash_BYTES>;

void initialize_sodium() {
  RAS_CHECK(sodium_init() >= 0, "libsodium cannot start");
}

Hash compute_hash(std::string_view message, ByteView key = {}) {
  initialize_sodium();
  Hash hash{};
  crypto_generichash(hash.data(), hash.size(), as_byte_view(message).data(), message.size(),
                     key.data(), key.size());
  return hash;
}

}  // namespace

std::string generate_secret(std::size_t byte_count) {
  initialize_sodium();
  Bytes bytes(byte_count);
  randombytes_buf(bytes.data(), bytes.size());
  return to_hex(bytes);
}

std::string hash_password(std::string_view password) {
  initialize_sodium();
  std::array<char, crypto_pwhash_STRBYTES> hash{};
  if (crypto_pwhash_str(hash.data(), password.data(), password.size(),
                        crypto_pwhash_OPSLIMIT_INTERACTIVE,
                        crypto_pwhash_MEMLIMIT_INTERACTIVE) != 0) {
    throw std::bad_alloc();
  }
  return hash.data();
}

bool verify_password(const std::string& password_hash, std::string_view password) {
  initialize_sodium();
  return crypto_pwhash_str_verify(password_hash.c_str(), password.data(), password.size()) == 0;
}

std::string generate_token() {
  return "ras_" + generate_secret(24);
}

std::string hash_token(std::string_view token) {
  return to_hex(compute_hash(token));
}

std::string compute_mac(std::string_view key, std::string_view message) {
  return to_hex(compute_hash(message, compute_hash(key)));
}

bool equals_in_constant_time(std::string_view first, std::string_view second) {
  return first.size() == second.size() &&
         sodium_memcmp(first.data(), second.data(), first.size()) == 0;
}

}  // namespace ras
