#pragma once

#include <tuple>

namespace ras {

/// Keeps the position of a removed member in RAS_FIELDS. Any stored value decodes to it.
struct RemovedField {
  bool operator==(const RemovedField&) const = default;
};
inline RemovedField removed_field;

}  // namespace ras

/// Lists a struct's serialized members in wire order, for base/codec.hpp. Append new members
/// only: a decoder ignores extra trailing members and leaves missing ones unchanged.
///
/// A struct that is hashed must keep its bytes when an earlier release decodes and encodes it. It
/// declares min_field_count, beyond which trailing members with their default value are omitted.
#define RAS_FIELDS(...)           \
  auto tie_fields() {             \
    return std::tie(__VA_ARGS__); \
  }                               \
  auto tie_fields() const {       \
    return std::tie(__VA_ARGS__); \
  }
