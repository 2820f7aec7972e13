#pragma once

#include "net/goose/data_set.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras {

/// Every element that the subscriptions map, in order of contingency. One without an entry in
/// config.elements has the default settings.
std::vector<MonitoredElement> list_monitored_elements(const StationLanConfig& config);

namespace goose {

/// Appends one reading for each mapped input. Returns false if a member has the wrong type.
bool read_relay_inputs(const RelayMapping& mapping, std::span<const Member> members,
                       std::vector<RelayReading>& readings);
/// When the last of the open breakers opened, on the publisher's clock. Absent if none has a time.
std::optional<TimePoint> find_opening_time(std::span<const RelayMapping> mappings,
                                           std::span<const Member> members);

}  // namespace goose
}  // namespace ras
