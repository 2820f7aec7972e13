#include "scheme/protocol/default_layout.hpp"

#include "base/codec.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras {

std::uint32_t compute_layout_id(const TableId& default_table, std::span<const StackGap> gaps) {
  std::vector<std::uint64_t> values{default_table.digest_prefix};
  for (const StackGap& gap : gaps) {
    values.push_back(static_cast<std::uint64_t>(gap.end_kw));
  }
  return static_cast<std::uint32_t>(get_digest_prefix(compute_digest(encode(values))));
}

}  // namespace ras
