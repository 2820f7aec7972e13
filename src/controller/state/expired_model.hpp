#pragma once

#include <array>
#include <map>

#include "controller/state/model_revision.hpp"

namespace ras {

/// What the retained records and settings need of a model revision that is no longer stored.
struct ExpiredModel {
  TimePoint committed_at{};
  /// See ModelRevision::settings_revision.
  std::uint64_t settings_revision = 0;
  std::size_t feeder_count = 0;
  std::size_t contingency_count = 0;
  /// The names of a feeder, its substation and its zone, if the next revision changes any of them.
  std::map<FeederId, std::array<std::string, 3>> feeder_names;
  /// Those that the next revision changes.
  std::map<ContingencyId, std::string> contingency_names;

  RAS_FIELDS(committed_at, settings_revision, feeder_count, contingency_count, feeder_names,
             contingency_names)
};

struct FeederNames {
  const std::string& feeder;
  const std::string& substation;
  const std::string& zone;
};

FeederNames get_feeder_names(const GridModel& grid, FeederId feeder);

ExpiredModel make_expired_model(const ModelRevision& model, const GridModel& successor);

}  // namespace ras
