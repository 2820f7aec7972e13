#pragma once

// The group law of edwards25519 (RFC 8032, 5.1.3 and 5.1.4), with a point's four coordinates in the
// lanes of one vector. An addition or a doubling is then two vector multiplications.

#include <optional>
#include <span>

#include "ed25519/field_vector.hpp"

namespace ras::ed25519 {

/// Extended coordinates (X, Y, Z, T): x = X / Z, y = Y / Z and x y = T / Z.
struct Point {
  FieldVector coordinates;
};

/// A point prepared as the second operand of additions: (Y - X, Y + X, 2 Z, 2 d T).
struct Addend {
  FieldVector factors;
};

using EncodedPoint = std::span<const std::uint8_t, 32>;

/// Decodes two points in the time of one; each has Z = 1. Returns nullopt if either is not on the
/// curve or not canonically encoded.
[[RAS_IFMA]] std::optional<std::array<Point, 2>> decode_points(EncodedPoint first,
                                                               EncodedPoint second);

[[RAS_IFMA]] Point make_identity();
[[RAS_IFMA]] Addend make_addend(const Point& point);
[[RAS_IFMA]] Point negate_point(const Point& point);
[[RAS_IFMA]] Point add_points(const Point& point, const Addend& addend);
[[RAS_IFMA]] Point double_point(const Point& point);

/// Whether the order of the point divides 8.
[[RAS_IFMA]] bool has_small_order(const Point& point);
[[RAS_IFMA]] bool is_same_point(const Point& first, const Point& second);

}  // namespace ras::ed25519
