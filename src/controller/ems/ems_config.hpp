#pragma once

#include "admin/registers/ems_point_map.hpp"
#include "controller/iec104/link_session.hpp"
#include "net/transport/endpoint.hpp"

namespace ras::ems {

enum class TimeTagZone : std::uint8_t { utc, local, ignored };

struct Config {
  /// One or two, which have the same points.
  std::vector<Endpoint> servers;
  std::vector<EmsPoint> points;
  iec104::LinkParameters link;
  TimeTagZone time_tag_zone = TimeTagZone::utc;
  /// The longest time from a change in the grid until a server reports it.
  Duration max_delay = 1s;
  /// A server none of whose measurements changes for this long is stale.
  Duration stale_timeout = 10s;
  Duration interrogation_period = 300s;
};

/// Reads ems.toml and its point map, after timing::configure. Throws InputError, naming the file,
/// the line and the key.
Config load_config(const std::filesystem::path& path);

}  // namespace ras::ems
