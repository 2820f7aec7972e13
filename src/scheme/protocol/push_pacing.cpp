#include "scheme/protocol/push_pacing.hpp"

#include <algorithm>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// The tables of rated size are below it.
constexpr std::size_t max_unextended_fragment_count = 128;
constexpr Duration extension_per_fragment = 4ms;

Duration compute_extension(std::size_t fragment_count) {
  const auto excess_count = static_cast<std::int64_t>(
      fragment_count - std::min(fragment_count, max_unextended_fragment_count));
  // A table that is proposed on schedule then still activates in its slot.
  return std::min(excess_count * extension_per_fragment, timing::table_period * 11 / 40);
}

}  // namespace

Duration get_push_extension(const TableImage& image) {
  return image.header.format_level < FormatLevel::level_2
             ? Duration{}
             : compute_extension(count_pushed_fragments(image));
}

}  // namespace ras
