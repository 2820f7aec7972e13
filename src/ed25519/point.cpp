#include "ed25519/point.hpp"

#include <algorithm>
#include <cstring>

namespace ras::ed25519 {
namespace {

/// -121665 / 121666.
constexpr Element curve_d = {0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb,
                             0x52036cee2b6ff};
/// 2^((prime - 1) / 4).
constexpr Element root_of_minus_one = {0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60,
                                       0x78595a6804c9e, 0x2b8324804fc1d};
constexpr Element one = {1};

/// The low 255 bits.
Element read_element(EncodedPoint bytes) {
  std::array<std::uint8_t, 40> padded{};
  std::ranges::copy(bytes, padded.begin());
  Element element;
  for (std::size_t index = 0; index < limb_count; ++index) {
    const std::size_t bit_offset = index * limb_bit_count;
    std::uint64_t word = 0;
    std::memcpy(&word, &padded[bit_offset / 8], sizeof word);
    element[index] = word >> bit_offset % 8 & limb_mask;
  }
  return element;
}

/// base^(2^square_count) x factor.
[[RAS_IFMA, gnu::noinline]] FieldVector square_and_multiply(const FieldVector& base,
                                                            int square_count,
                                                            const FieldVector& factor) {
  FieldVector power = base;
  for (int count = 0; count < square_count; ++count) {
    power = power * power;
  }
  return power * factor;
}

/// One copy of the multiplication for the code that runs once, which is then fetched from memory.
[[RAS_IFMA]] FieldVector multiply_vectors(const FieldVector& left, const FieldVector& right) {
  return square_and_multiply(left, 0, right);
}

/// base^((prime - 5) / 8), which is base^(2^252 - 3). ones_n is base^(2^n - 1).
[[RAS_IFMA]] FieldVector compute_root_power(const FieldVector& base) {
  const FieldVector ones_2 = square_and_multiply(base, 1, base);
  const FieldVector ones_4 = square_and_multiply(ones_2, 2, ones_2);
  const FieldVector ones_5 = square_and_multiply(ones_4, 1, base);
  const FieldVector ones_10 = square_and_multiply(ones_5, 5, ones_5);
  const FieldVector ones_20 = square_and_multiply(ones_10, 10, ones_10);
  const FieldVector ones_40 = square_and_multiply(ones_20, 20, ones_20);
  const FieldVector ones_50 = square_and_multiply(ones_40, 10, ones_10);
  const FieldVector ones_100 = square_and_multiply(ones_50, 50, ones_50);
  const FieldVector ones_200 = square_and_multiply(ones_100, 100, ones_100);
  const FieldVector ones_250 = square_and_multiply(ones_200, 50, ones_50);
  return square_and_multiply(ones_250, 2, base);
}

/// The point with y and plus or minus x, whichever has the encoding's sign bit.
[[RAS_IFMA]] std::optional<Point> make_point(const Element& x, const Element& y,
                                             EncodedPoint encoding) {
  const bool is_odd = encoding.back() >> 7 != 0;
  if (y != read_element(encoding) || (is_odd && x == Element{})) {
    return std::nullopt;
  }
  const Point point{multiply_vectors(make_vector({x, y, one, x}), make_vector({one, one, one, y}))};
  return is_odd == (x[0] % 2 != 0) ? point : negate_point(point);
}

/// (Y - X, Y + X, Z, T).
[[RAS_IFMA, gnu::always_inline]] inline FieldVector mix_coordinates(const FieldVector& point) {
  return subtract_from_sum(select_lanes<0, zero_lane, zero_lane, zero_lane>(point),
                           select_lanes<1, 1, 2, 3>(point),
                           select_lanes<zero_lane, 0, zero_lane, zero_lane>(point));
}

/// The last step of both formulas: (E F, G H, F G, E H) from (E, F, G, H).
[[RAS_IFMA, gnu::always_inline]] inline Point multiply_terms(const FieldVector& terms) {
  return {select_lanes<0, 2, 1, 0>(terms) * select_lanes<1, 3, 2, 3>(terms)};
}

}  // namespace

// x^2 = u / v. Lanes 0 and 1 try the root u v^3 (u v^7)^((prime - 5) / 8) for the two points, and
// lanes 2 and 3 try that times the root of -1.
std::optional<std::array<Point, 2>> decode_points(EncodedPoint first, EncodedPoint second) {
  const FieldVector y =
      select_lanes<0, 1, 0, 1>(make_vector({read_element(first), read_element(second)}));
  const FieldVector y_squared = multiply_vectors(y, y);
  const FieldVector u = y_squared - broadcast_element(one);
  const FieldVector v =
      multiply_vectors(y_squared, broadcast_element(curve_d)) + broadcast_element(one);
  const FieldVector u_v3 = multiply_vectors(u, square_and_multiply(v, 1, v));
  const FieldVector x =
      multiply_vectors(multiply_vectors(u_v3, compute_root_power(square_and_multiply(v, 2, u_v3))),
                       make_vector({one, one, root_of_minus_one, root_of_minus_one}));
  const FieldVector residual = square_and_multiply(x, 1, v) - u;

  std::array<Point, 2> points;
  for (const int index : {0, 1}) {
    const int lane = is_zero(residual, index) ? index : index + 2;
    const auto point =
        make_point(extract_element(x, lane), extract_element(y, lane), index == 0 ? first : second);
    if (!point || !is_zero(residual, lane)) {
      return std::nullopt;
    }
    points[index] = *point;
  }
  return points;
}

Point make_identity() {
  return {make_vector({Element{}, one, one, Element{}})};
}

Addend make_addend(const Point& point) {
  const FieldVector product =
      multiply_vectors(mix_coordinates(point.coordinates), make_vector({one, one, one, curve_d}));
  return {product + select_lanes<zero_lane, zero_lane, 2, 3>(product)};
}

Point negate_point(const Point& point) {
  return {select_lanes<zero_lane, 1, 2, zero_lane>(point.coordinates) -
          select_lanes<0, zero_lane, zero_lane, 3>(point.coordinates)};
}

// The products are (A, B, D, C), and the terms (B - A, D - C, D + C, B + A).
Point add_points(const Point& point, const Addend& addend) {
  const FieldVector products = mix_coordinates(point.coordinates) * addend.factors;
  return multiply_terms(subtract_from_sum(select_lanes<0, 3, zero_lane, zero_lane>(products),
                                          select_lanes<1, 2, 2, 1>(products),
                                          select_lanes<zero_lane, zero_lane, 3, 0>(products)));
}

// The squares are (A, B, Z^2, S) with S = (X + Y)^2, and the terms
// (A + B - S, A - B + 2 Z^2, A - B, A + B).
Point double_point(const Point& point) {
  const FieldVector bases = select_lanes<0, 1, 2, 0>(point.coordinates) +
                            select_lanes<zero_lane, zero_lane, zero_lane, 1>(point.coordinates);
  const FieldVector squares = bases * bases;
  return multiply_terms(subtract_from_sum(
      select_lanes<3, 1, 1, zero_lane>(squares), select_lanes<0, 0, 0, 0>(squares),
      select_lanes<1, 2, zero_lane, 1>(squares),
      select_lanes<zero_lane, 2, zero_lane, zero_lane>(squares)));
}

bool has_small_order(const Point& point) {
  // Only the points of order 1 and 2 have x = 0.
  return is_zero(double_point(double_point(point)).coordinates, 0);
}

// The formulas are complete, so Z is never 0.
bool is_same_point(const Point& first, const Point& second) {
  const FieldVector difference =
      multiply_vectors(first.coordinates, select_lanes<2, 2, 2, 2>(second.coordinates)) -
      multiply_vectors(second.coordinates, select_lanes<2, 2, 2, 2>(first.coordinates));
  return is_zero(difference, 0) && is_zero(difference, 1);
}

}  // namespace ras::ed25519
