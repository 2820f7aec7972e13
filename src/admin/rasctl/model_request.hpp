#pragma once

#include "admin/rasctl/scheme_files.hpp"

namespace ras::rasctl {

struct ModelFiles : SchemeFiles {
  /// Each is "KIND:OLD=NEW".
  std::vector<std::string> renames;
  std::string inventory_file;
};

struct ModelRequest {
  GridModel successor;
  /// Of a preview.
  Json body;
};

/// The model that the files describe. What they leave out stays as it is in
/// current. Throws InputError, with requires_addresses also for a new node and no inventory.
ModelRequest make_model_request(GridModel current, const Settings& settings,
                                const ModelFiles& files, bool requires_addresses);

}  // namespace ras::rasctl
