#pragma once

#include "controller/state/operator_commands.hpp"

namespace ras {

struct ModelRevision {
  /// 0 is the provisioned grid file.
  std::uint64_t revision = 0;
  Attribution attribution;
  /// The first revision of the settings that is for this model.
  std::uint64_t settings_revision = 0;
  std::string summary;
  /// From encode_model; empty for revision 0.
  Bytes content;
  /// The decoded content.
  std::shared_ptr<const GridModel> grid;

  RAS_FIELDS(revision, attribution, settings_revision, summary, content)
};

using ModelPointer = std::shared_ptr<const ModelRevision>;

/// Throws InputError if the model is too large to replicate.
Bytes encode_model(const GridModel& model);
/// Returns null unless content is a valid model in a known format.
std::shared_ptr<const GridModel> decode_model(ByteView content);

}  // namespace ras
