#include "controller/state/committed_table.hpp"

#include <utility>

#include "arming/estimation/model_conversion.hpp"
#include "arming/reporting/computed_image.hpp"
#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/hex.hpp"
#include "scheme/table/entry_cache.hpp"

namespace ras {
namespace {

constexpr std::size_t max_cached_table_count = 4;

StoredTable add_digest(StoredTable stored) {
  auto delta = std::exchange(stored.image.delta, std::nullopt);
  stored.digest = compute_digest(encode(stored));
  stored.image.delta = std::move(delta);
  return stored;
}

}  // namespace

StoredTable assign_table_id(StoredTable stored, const TableId& id) {
  stored.image.id = {id.snapshot_time, id.version};
  stored.digest = {};
  stored = add_digest(std::move(stored));
  stored.image.id.digest_prefix = get_digest_prefix(stored.digest);
  return stored;
}

Bytes encode_stored_details(const TableDetails& details) {
  Bytes encoded = encode_table_details(details);
  if (!decode_table_details(encoded)) {
    throw InputError("the details of the table are too large to be distributed");
  }
  return encoded;
}

StoredTable complete_stored_table(StoredTable stored, const TableId& id) {
  stored = assign_table_id(std::move(stored), id);
  if (!can_split_into_fragments(stored.image)) {
    throw InputError("version {} is too large to be distributed", id.version);
  }
  return stored;
}

StoredTable make_stored_table(const ComputedTable& computed, const TableId& id,
                              const TableHeader& header, std::uint64_t settings_revision) {
  StoredTable stored{make_table_image(computed, header.format_level),
                     encode_stored_details(computed.details), settings_revision};
  stored.image.header = header;
  return complete_stored_table(std::move(stored), id);
}

StoredTable make_provisioned_table(TableImage image, Bytes details) {
  return add_digest({std::move(image), std::move(details)});
}

TableDetails decode_stored_details(const StoredTable& stored) {
  auto details = decode_table_details(stored.details);
  RAS_CHECK(details, "the details of version {} are malformed", stored.image.id.version);
  if (stored.later_model) {
    extend_details(*stored.later_model, *details);
  }
  return std::move(*details);
}

ComputedTable decode_stored_table(const StoredTable& stored) {
  auto computed = decode_computed_table(stored.image);
  RAS_CHECK(computed, "the sections of version {} are malformed", stored.image.id.version);
  computed->details = decode_stored_details(stored);
  if (stored.later_model) {
    extend_table(*stored.later_model, *computed);
  }
  return std::move(*computed);
}

TablePointer bind_table_to_model(const StoredTable& stored,
                                 std::shared_ptr<const GridModel> model) {
  const auto bound = std::make_shared<StoredTable>(stored);
  bound->later_model = std::move(model);
  return bound;
}

std::string format_digest(const Digest& digest) {
  return to_hex(digest);
}

std::shared_ptr<const ComputedTable> DecodedTableCache::get_table(const StoredTable& stored) {
  // The table of a storm stays in use while newer ones arrive, and has that storm's entries.
  if (const auto cached =
          std::ranges::find(tables_, stored.image.id, [](const auto& item) { return item.first; });
      cached != tables_.end()) {
    std::rotate(cached, cached + 1, tables_.end());
    return tables_.back().second;
  }
  if (tables_.size() == max_cached_table_count) {
    tables_.pop_front();
  }
  auto decoded = std::make_shared<ComputedTable>(decode_stored_table(stored));
  decoded->table.common.entries.set_cache(std::make_shared<EntryCache>());
  tables_.emplace_back(stored.image.id, std::move(decoded));
  return tables_.back().second;
}

}  // namespace ras
