#include "ed25519/verification.hpp"

#include <sodium.h>

#ifdef __x86_64__
#include "ed25519/vector_verification.hpp"
#endif

namespace ras::ed25519 {

bool has_vector_verification() {
#ifdef __x86_64__
  return __builtin_cpu_supports("avx512ifma") && __builtin_cpu_supports("avx512vl");
#else
  return false;
#endif
}

bool is_valid_signature(std::span<const std::uint8_t, 64> signature, ByteView message,
                        std::span<const std::uint8_t, 32> public_key) {
#ifdef __x86_64__
  if (has_vector_verification()) {
    return verify_with_vectors(signature, message, public_key);
  }
#endif
  return crypto_sign_verify_detached(signature.data(), message.data(), message.size(),
                                     public_key.data()) == 0;
}

}  // namespace ras::ed25519
