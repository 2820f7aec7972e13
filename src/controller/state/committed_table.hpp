#pragma once

#include <deque>
#include <memory>

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"
#include "scheme/protocol/table_fragments.hpp"

namespace ras {

/// A table as the log and the snapshots store it.
struct StoredTable {
  TableImage image;
  /// From encode_table_details.
  Bytes details;
  std::uint64_t settings_revision = 0;
  /// Of everything above except image.delta and image.id.digest_prefix, which is derived from it.
  Digest digest{};
  /// Not stored. The model in force, if the table is for an earlier one: decoding then extends the
  /// table, so that every ID of that model indexes it.
  std::shared_ptr<const GridModel> later_model;

  RAS_FIELDS(image, details, settings_revision, digest)
};

using TablePointer = std::shared_ptr<const StoredTable>;

/// id gives the version and the snapshot time; the digest and its prefix are filled in.
StoredTable assign_table_id(StoredTable stored, const TableId& id);
/// id is as for assign_table_id.
StoredTable make_stored_table(const ComputedTable& computed, const TableId& id,
                              const TableHeader& header, std::uint64_t settings_revision);
/// The steps of make_stored_table besides the sections. Each throws InputError if its part is too
/// large to be distributed.
Bytes encode_stored_details(const TableDetails& details);
StoredTable complete_stored_table(StoredTable stored, const TableId& id);

/// Decompresses a table, which takes milliseconds at rated size. Aborts if it is malformed: it
/// comes from the authenticated log.
ComputedTable decode_stored_table(const StoredTable& stored);
TableDetails decode_stored_details(const StoredTable& stored);

/// A copy with this later_model, which may be null.
TablePointer bind_table_to_model(const StoredTable& stored, std::shared_ptr<const GridModel> model);

/// Wraps the local default that provisioning wrote, keeping its ID.
StoredTable make_provisioned_table(TableImage image, Bytes details);

/// 32 hexadecimal digits.
std::string format_digest(const Digest& digest);

/// The few tables that were decoded last.
class DecodedTableCache {
 public:
  std::shared_ptr<const ComputedTable> get_table(const StoredTable& stored);

 private:
  std::deque<std::pair<TableId, std::shared_ptr<const ComputedTable>>> tables_;
};

}  // namespace ras
