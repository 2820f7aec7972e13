#pragma once

#include "field/table_decoding.hpp"

namespace ras::sim::deterministic {

/// Decodes each table once for all field nodes that receive the same bytes, which then share its
/// immutable content. On a large grid, separate copies are half of a run's time and most of its
/// memory.
class SharedDecoder {
 public:
  /// Has the effect of TableDecoding::decode_table.
  void decode_table(TableDecoding& decoding, TimePoint now);

 private:
  struct Entry {
    TableDecoding decoding;
    TimePoint decoded_at{};
  };

  std::map<std::pair<TableId, std::optional<ZoneId>>, Entry> entries_;
};

}  // namespace ras::sim::deterministic
