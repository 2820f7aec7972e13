#pragma once

#include <cstdint>

namespace ras {

/// A lower sequence is a count of events, and a higher one is derived from the detection time: the
/// seconds since 2020 have exceeded this since 2023. Once a table covers this sequence of a
/// contingency, its detectors derive the next ones.
inline constexpr std::uint32_t min_derived_sequence = 100'000'000;

}  // namespace ras
