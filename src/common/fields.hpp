#pragma once

#include <tuple>

/// Lists a struct's serialized members in wire order, for common/codec.hpp. Append new members
/// only: a decoder ignores extra trailing members and leaves missing ones unchanged.
#define RAS_FIELDS(...)           \
  auto tie_fields() {             \
    return std::tie(__VA_ARGS__); \
  }                               \
  auto tie_fields() const {       \
    return std::tie(__VA_ARGS__); \
  }
