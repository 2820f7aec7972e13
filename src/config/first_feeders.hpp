#pragma once

// A substation's journal and stored local default refer to feeders by ID. `rasctl init` writes
// which feeder has which ID to a file that no change of the model rewrites.

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "config/node_config.hpp"

namespace ras {

inline constexpr const char* first_feeders_file_name = "first_feeders.bin";

/// Each element's ID and folded name, in the order of the IDs.
using ElementNumbering = std::vector<std::pair<std::uint32_t, std::string>>;

/// Whether the two have different IDs, or one name at different IDs. A rename does neither.
bool is_renumbered(const ElementNumbering& stored, const ElementNumbering& provisioned);

Bytes encode_numbering(const ElementNumbering& numbering);

/// Whether the node's scheme.toml is the one that release 0.1 wrote.
bool has_first_release_layout(const NodeConfig& config);

/// The file that a node was started with. Has no effect unless the node is a substation with a
/// valid file.
class FirstFeeders {
 public:
  explicit FirstFeeders(const NodeConfig& config);

  /// Throws InputError if the data directory has stored feeder IDs but no copy, so that it is from
  /// an earlier provisioning whose IDs are unknown.
  void check_copy_exists() const;
  /// Throws InputError if the data directory has a copy, and the feeders have been renumbered
  /// since.
  void check_stored_copy() const;
  /// Writes the copy unless a valid one exists, and ignores a failure. Call it only if the data is
  /// known to use these IDs: a wrong copy would make the node refuse the right files.
  void store_copy() const;

 private:
  std::filesystem::path node_directory_;
  std::filesystem::path data_directory_;
  std::optional<ElementNumbering> numbering_;
  /// Whether release 0.1 assigned the IDs, which `rasctl model provision` keeps.
  bool has_first_release_ids_;
};

}  // namespace ras
