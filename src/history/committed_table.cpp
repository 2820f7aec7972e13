#include "history/committed_table.hpp"

#include "common/codec.hpp"
#include "common/errors.hpp"
#include "common/hex.hpp"
#include "table/table_codec.hpp"

namespace ras {
namespace {

constexpr std::size_t max_cached_table_count = 4;

StoredTable add_digest(StoredTable stored) {
  stored.digest = compute_digest(encode(stored));
  return stored;
}

}  // namespace

StoredTable make_stored_table(const ComputedTable& computed, const TableId& id,
                              const TableHeader& header, std::uint64_t settings_revision) {
  TableImage image = make_table_image(computed.table);
  image.id = {id.snapshot_time, id.version};
  image.header = header;
  StoredTable stored =
      add_digest({std::move(image), encode_table_details(computed.details), settings_revision});
  stored.image.id.digest_prefix = get_digest_prefix(stored.digest);
  return stored;
}

StoredTable make_provisioned_table(TableImage image, Bytes details) {
  return add_digest({std::move(image), std::move(details)});
}

TableDetails decode_stored_details(const StoredTable& stored) {
  auto details = decode_table_details(stored.details);
  RAS_CHECK(details, "the details of version {} are malformed", stored.image.id.version);
  return std::move(*details);
}

ComputedTable decode_stored_table(const StoredTable& stored) {
  auto table = decode_arming_table(stored.image);
  RAS_CHECK(table, "the sections of version {} are malformed", stored.image.id.version);
  return {std::move(*table), decode_stored_details(stored)};
}

std::string format_digest(const Digest& digest) {
  return to_hex(digest);
}

std::shared_ptr<const ComputedTable> DecodedTableCache::get_table(const StoredTable& stored) {
  for (const auto& [id, table] : tables_) {
    if (id == stored.image.id) {
      return table;
    }
  }
  if (tables_.size() == max_cached_table_count) {
    tables_.pop_front();
  }
  tables_.emplace_back(stored.image.id,
                       std::make_shared<const ComputedTable>(decode_stored_table(stored)));
  return tables_.back().second;
}

}  // namespace ras
