#include "config/node_config.hpp"

#include <algorithm>

#include "config/file_names.hpp"
#include "config/key_files.hpp"
#include "config/node_file.hpp"
#include "config/scheme_file.hpp"
#include "net/goose/relay_mapping.hpp"
#include "net/goose/station_lan_file.hpp"

namespace ras {
namespace {

void check_consistency(const NodeConfig& config, const std::filesystem::path& path) {
  const NodeId node = config.node;
  if ((node.role == Role::controller && node.index >= config.layout.controller_count) ||
      (node.role == Role::detector && node.index >= config.layout.detector_count)) {
    throw InputError("{}: node {} is not in {}", path.string(), to_string(node),
                     file_names::scheme);
  }
  for (const FeederConfig& feeder : config.feeders) {
    if (feeder.feeder >= config.layout.feeder_count) {
      throw InputError("{}: feeder id {} is not below feeder_count {} of {}", path.string(),
                       feeder.feeder, config.layout.feeder_count, file_names::scheme);
    }
  }
}

std::size_t count_points(const SchemeLayout& layout, PointKind kind) {
  switch (kind) {
    case PointKind::feeder:
      return layout.feeder_count;
    case PointKind::generator:
      return layout.generator_count;
    case PointKind::frequency:
      return layout.substation_count;
    case PointKind::contingency:
      return layout.contingency_sites.size();
    default:
      return layout.branch_count;
  }
}

void check_mapping_indices(const NodeConfig& config, const std::filesystem::path& path) {
  const auto check_point = [&](PointId point) {
    if (const std::size_t count = count_points(config.layout, point.kind); point.index >= count) {
      throw InputError("{}: {} {} does not exist; {} has indices below {}", path.string(),
                       point_kind_names.at(static_cast<std::size_t>(point.kind)), point.index,
                       file_names::scheme, count);
    }
  };
  for (const Subscription& subscription : config.station_lan.subscriptions) {
    for (const PointMapping& mapping : subscription.points) {
      check_point(mapping.point);
    }
    for (const RelayMapping& mapping : subscription.relays) {
      check_point({PointKind::contingency, mapping.contingency});
    }
  }
  for (const Publication& publication : config.station_lan.publications) {
    for (const FeederId feeder : publication.feeders) {
      check_point({PointKind::feeder, feeder});
    }
    for (const UnitId unit : publication.units) {
      check_point(get_point(unit));
    }
  }
}

/// A gap in the mapping would otherwise show only when an event fails to trip.
void check_station_mapping(const NodeConfig& config, const std::filesystem::path& path) {
  const auto require_point = [&](PointId point) {
    if (std::ranges::none_of(config.station_lan.subscriptions, [&](const Subscription& block) {
          return std::ranges::count(block.points, point, &PointMapping::point) > 0;
        })) {
      throw InputError("{}: no subscription has the point of {} {}", path.string(),
                       point_kind_names.at(static_cast<std::size_t>(point.kind)), point.index);
    }
  };
  for (const FeederConfig& feeder : config.feeders) {
    require_point({PointKind::feeder, feeder.feeder});
    if (feeder.underfrequency) {
      require_point({PointKind::frequency, config.node.index});
    }
    if (std::ranges::none_of(config.station_lan.publications, [&](const Publication& block) {
          return !block.is_test && std::ranges::count(block.feeders, feeder.feeder) > 0;
        })) {
      throw InputError("{}: no publication has the command of feeder {}", path.string(),
                       feeder.feeder);
    }
  }
}

/// Without its position, every trip of a unit would count as failed, and be replaced.
void check_unit_mapping(const NodeConfig& config, UnitId unit, const std::filesystem::path& path) {
  const auto has_position = [&](const PointMapping& mapping) {
    return mapping.point == get_point(unit) && mapping.position;
  };
  if (std::ranges::none_of(config.station_lan.subscriptions, [&](const Subscription& block) {
        return std::ranges::any_of(block.points, has_position);
      })) {
    throw InputError(
        "{}: no subscription has the point of generator {} with a position, which its "
        "trip needs",
        path.string(), unit);
  }
  if (std::ranges::none_of(config.station_lan.publications, [&](const Publication& block) {
        return !block.is_test && std::ranges::count(block.units, unit) > 0;
      })) {
    throw InputError("{}: no publication has the command of unit {}", path.string(), unit);
  }
}

void check_relay_mapping(const NodeConfig& config, const std::filesystem::path& path) {
  const auto is_watched = [&](ContingencyId id) {
    return config.node.role == Role::detector &&
           config.layout.is_watched_by(id, config.node.index / 2) &&
           !std::ranges::binary_search(config.layout.retired_contingencies, id);
  };
  const std::vector<MonitoredElement> elements = list_monitored_elements(config.station_lan);
  for (ContingencyId id = 0; id < config.layout.contingency_sites.size(); ++id) {
    if (is_watched(id) && std::ranges::none_of(elements, [&](const MonitoredElement& element) {
          return element.settings.contingency == id;
        })) {
      throw InputError("{}: no subscription has the point of contingency {}", path.string(), id);
    }
  }
}

}  // namespace

NodeConfig load_node_config(const std::filesystem::path& path) {
  const std::filesystem::path directory = path.parent_path();
  NodeFile file = load_node_file(path);
  SchemeFile scheme = load_scheme_file(directory / file_names::scheme);

  NodeConfig config;
  config.node = file.node;
  config.layout = std::move(scheme.layout);
  config.wan = std::move(scheme.wan);
  config.wan.listen = file.listen;
  config.keys = load_key_ring(directory, file.node);
  config.data_directory = file.data_directory;
  config.default_table_path = directory / file_names::default_table;
  if (file.node.role != Role::controller) {
    config.station_lan = load_station_lan_config(directory / file_names::station_lan);
  }
  config.zone = file.zone;
  config.feeders = std::move(file.feeders);
  config.units = std::move(file.units);
  config.equipment_digest = file.equipment_digest;
  check_consistency(config, path);
  check_station_mapping(config, directory / file_names::station_lan);
  for (const UnitConfig& unit : config.units) {
    check_unit_mapping(config, unit.unit, directory / file_names::station_lan);
  }
  check_relay_mapping(config, directory / file_names::station_lan);
  check_mapping_indices(config, directory / file_names::station_lan);
  return config;
}

void reload_keys_and_routes(const std::filesystem::path& path, NodeConfig& config) {
  SchemeFile scheme = load_scheme_file(path.parent_path() / file_names::scheme);
  KeyRing keys = load_key_ring(path.parent_path(), config.node);
  // A substation's files from release 0.1 have no public key to check its secret against.
  for (const KeyEpoch& epoch : keys.epochs) {
    const auto loaded = std::ranges::find(config.keys.epochs, epoch.controller_public_key,
                                          &KeyEpoch::controller_public_key);
    if (epoch.scheme == KeyScheme::shared && loaded != config.keys.epochs.end() &&
        loaded->secret != epoch.secret) {
      throw InputError("{}: the secret of epoch {} differs from the one in use",
                       (path.parent_path() / file_names::secrets).string(), epoch.epoch);
    }
  }
  config.keys = std::move(keys);
  scheme.wan.listen = config.wan.listen;
  scheme.wan.multicast = config.wan.multicast;
  config.wan = std::move(scheme.wan);
  config.layout.detector_count = scheme.layout.detector_count;
  config.layout.model_revision = scheme.layout.model_revision;
}

}  // namespace ras
