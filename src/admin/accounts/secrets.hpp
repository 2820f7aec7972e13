#pragma once

#include <string>
#include <string_view>

namespace ras {

/// byte_count random bytes, in hexadecimal.
std::string generate_secret(std::size_t byte_count);

/// Argon2id with a random salt; takes about 0.1 s and 64 MiB.
std::string hash_password(std::string_view password);
bool verify_password(const std::string& password_hash, std::string_view password);

/// A token has 192 random bits, so a fast hash without a salt suffices.
std::string generate_token();
std::string hash_token(std::string_view token);

/// Keyed BLAKE2b, in hexadecimal.
std::string compute_mac(std::string_view key, std::string_view message);
bool equals_in_constant_time(std::string_view first, std::string_view second);

}  // namespace ras
