#include <fmt/format.h>
#include <netinet/ether.h>
#include <sodium/utils.h>

#include <algorithm>
#include <set>

#include "net/goose/data_set.hpp"
#include "net/goose/relay_file.hpp"
#include "net/goose/routable_session.hpp"
#include "net/goose/station_lan_file.hpp"
#include "net/transport/toml_endpoints.hpp"

namespace ras {
namespace {

constexpr std::size_t max_reference_length = 129;
constexpr std::size_t min_key_size = 16;
constexpr std::size_t max_key_size = 64;
constexpr std::uint16_t max_vlan_id = 4094;
constexpr std::uint8_t max_vlan_priority = 7;
constexpr std::int64_t max_interval_ms = 60'000;

Bytes read_key(const TomlValue& value) {
  const std::string& text = value.as_string();
  Bytes key(max_key_size);
  std::size_t size = 0;
  if (sodium_hex2bin(key.data(), key.size(), text.data(), text.size(), " :", &size, nullptr) != 0 ||
      size < min_key_size) {
    value.throw_error(
        fmt::format("must be {} to {} bytes in hexadecimal", min_key_size, max_key_size));
  }
  key.resize(size);
  return key;
}

UdpLink read_udp_link(const TomlValue& table, bool has_publications) {
  table.check_keys({"listen", "destination", "groups", "interface", "key", "key_id", "tag_size",
                    "session_version"});
  UdpLink link{.listen = read_endpoint(table.get("listen"))};
  if (has_publications || table.find("destination")) {
    link.destination = read_endpoint(table.get("destination"));
  }
  for (const TomlValue& group : table.find_array("groups")) {
    link.groups.push_back(read_address(group));
    if (!Endpoint{link.groups.back()}.is_multicast()) {
      group.throw_error("must be a multicast address");
    }
    if (link.listen.address != 0) {
      group.throw_error("requires the address of listen to be 0.0.0.0");
    }
  }
  if (const auto interface = table.find("interface")) {
    link.interface = interface->as_string();
  }
  if (table.find("key") || table.find("key_id") || table.find("tag_size")) {
    link.key = read_key(table.get("key"));
    link.key_id = table.get("key_id").as_integer<std::uint32_t>(1);
  }
  if (const auto version = table.find("session_version")) {
    link.session_version = version->as_integer<std::uint8_t>(1, 2);
  }
  if (const auto tag_size = table.find("tag_size")) {
    const auto size = tag_size->as_integer<std::int64_t>();
    if (std::ranges::count(goose::hmac_tag_sizes, size) == 0) {
      tag_size->throw_error(fmt::format("must be one of {} bytes, not {}",
                                        fmt::join(goose::hmac_tag_sizes, ", "), size));
    }
    link.tag_size = static_cast<std::uint8_t>(size);
  }
  return link;
}

MacAddress read_mac_address(const TomlValue& value) {
  // Substation configuration files separate the bytes with hyphens.
  std::string text = value.as_string();
  std::ranges::replace(text, '-', ':');
  ether_addr address{};
  if (std::ranges::count(text, ':') != 5 || ether_aton_r(text.c_str(), &address) == nullptr) {
    value.throw_error("must be a MAC address such as \"01-0C-CD-01-00-00\"");
  }
  return std::to_array(address.ether_addr_octet);
}

EthernetLink read_ethernet_link(const TomlValue& table) {
  table.check_keys({"interface", "destination", "vlan_id", "vlan_priority"});
  EthernetLink link{.interface = table.get("interface").as_string()};
  if (const auto destination = table.find("destination")) {
    link.destination = read_mac_address(*destination);
  }
  if (const auto priority = table.find("vlan_priority")) {
    link.vlan_priority = priority->as_integer<std::uint8_t>(0, max_vlan_priority);
    link.vlan_id = 0;
  }
  if (const auto vlan_id = table.find("vlan_id")) {
    link.vlan_id = vlan_id->as_integer<std::uint16_t>(0, max_vlan_id);
  }
  return link;
}

/// Reads subscriptions and publications, and rejects what appears twice.
class BlockReader {
 public:
  Subscription read_subscription(const TomlValue& table) {
    table.check_keys({"reference", "data_set", "app_id", "revision", "member_count", "points",
                      "command_statuses"});
    Subscription subscription{
        read_control_block(table),
        table.get("member_count").as_integer<std::uint32_t>(1, goose::max_member_count)};
    for (const TomlValue& point : read_list(table.get("points"), max_points_per_subscription)) {
      if (read_point_kind(point.get("kind")) == PointKind::contingency) {
        subscription.relays.push_back(relays_.read_mapping(point, subscription.member_count - 1));
      } else {
        subscription.points.push_back(read_point(point, subscription.member_count - 1));
      }
    }
    for (const TomlValue& status : table.find_array("command_statuses")) {
      subscription.command_statuses.push_back(
          status.as_integer<MemberIndex>(0, subscription.member_count - 1));
    }
    return subscription;
  }

  Publication read_publication(const TomlValue& table) {
    table.check_keys({"reference", "data_set", "app_id", "revision", "test", "feeders", "units"});
    Publication publication{read_control_block(table),
                            table.find("test") && table.get("test").as_bool()};
    const auto units = table.find("units");
    if (!units || table.find("feeders")) {
      publication.feeders = read_actuators<FeederId>(table.get("feeders"), publication);
    }
    if (units) {
      publication.units = read_actuators<UnitId>(*units, publication);
    }
    return publication;
  }

  const RelayFileReader& get_relays() const { return relays_; }

 private:
  static std::vector<TomlValue> read_list(const TomlValue& value, std::size_t max_size) {
    auto elements = value.as_array();
    if (elements.empty() || elements.size() > max_size) {
      value.throw_error(
          fmt::format("must have 1 to {} elements, not {}", max_size, elements.size()));
    }
    return elements;
  }

  template <typename Id>
  std::vector<Id> read_actuators(const TomlValue& list, const Publication& publication) {
    std::vector<Id> ids;
    for (const TomlValue& item :
         read_list(list, max_commands_per_publication - publication.feeders.size())) {
      const ActuatorId actuator = ids.emplace_back(Id{item.as_integer<std::uint32_t>()});
      if (!commanded_actuators_.emplace(actuator, publication.is_test).second) {
        item.throw_error("repeats " + to_string(actuator));
      }
    }
    return ids;
  }

  static std::string read_reference(const TomlValue& value) {
    if (value.as_string().empty() || value.as_string().size() > max_reference_length) {
      value.throw_error(fmt::format("must have 1 to {} characters", max_reference_length));
    }
    return value.as_string();
  }

  static PointKind read_point_kind(const TomlValue& value) {
    const auto* name = std::ranges::find(point_kind_names, value.as_string());
    if (name == point_kind_names.end()) {
      value.throw_error(fmt::format("must be one of {}", fmt::join(point_kind_names, ", ")));
    }
    return static_cast<PointKind>(name - point_kind_names.begin());
  }

  ControlBlock read_control_block(const TomlValue& table) {
    ControlBlock block{read_reference(table.get("reference")),
                       read_reference(table.get("data_set")),
                       table.get("app_id").as_integer<std::uint16_t>(),
                       table.get("revision").as_integer<std::uint32_t>()};
    if (!references_.insert(block.reference).second) {
      table.get("reference").throw_error("repeats " + block.reference);
    }
    return block;
  }

  PointMapping read_point(const TomlValue& table, MemberIndex max_index) {
    table.check_keys(
        {"kind", "index", "value", "scale", "position", "qualities", "time", "operation_count"});
    PointMapping mapping{.point = {read_point_kind(table.get("kind")),
                                   table.get("index").as_integer<std::uint32_t>()},
                         .value = table.get("value").as_integer<MemberIndex>(0, max_index)};
    const auto read_member = [&](std::string_view key, bool is_required) {
      return is_required || table.find(key)
                 ? std::optional(table.get(key).as_integer<MemberIndex>(0, max_index))
                 : std::nullopt;
    };
    mapping.position = read_member("position", mapping.point.kind == PointKind::feeder);
    mapping.time = read_member("time", false);
    mapping.operation_count = read_member("operation_count", false);
    if (mapping.operation_count && mapping.point.kind != PointKind::feeder) {
      table.get("operation_count").throw_error("is allowed only for a feeder");
    }
    for (const TomlValue& quality : table.find_array("qualities")) {
      mapping.qualities.push_back(quality.as_integer<MemberIndex>(0, max_index));
    }
    if (const auto scale = table.find("scale")) {
      mapping.scale = scale->as_number(-1e9, 1e9);
    }
    if (!points_.insert(mapping.point).second) {
      table.get("index").throw_error(
          fmt::format("repeats {} {}", table.get("kind").as_string(), mapping.point.index));
    }
    return mapping;
  }

  std::set<std::string> references_;
  std::set<PointId> points_;
  RelayFileReader relays_;
  std::set<std::pair<ActuatorId, bool>> commanded_actuators_;
};

Duration read_interval(const TomlValue& root, std::string_view key, Duration default_value) {
  const auto value = root.find(key);
  return value ? std::chrono::milliseconds(value->as_integer<std::int64_t>(1, max_interval_ms))
               : default_value;
}

}  // namespace

StationLanConfig load_station_lan_config(const std::filesystem::path& path) {
  const TomlFile file(path);
  file.check_format(station_lan_file_format);
  const TomlValue root = file.get_root();
  root.check_keys({"format", "min_interval_ms", "max_interval_ms", "udp", "ethernet",
                   "subscription", "publication", "element"});
  StationLanConfig config;
  config.min_interval = read_interval(root, "min_interval_ms", config.min_interval);
  config.max_interval = read_interval(root, "max_interval_ms", config.max_interval);
  if (config.min_interval > config.max_interval) {
    root.throw_error("has min_interval_ms above max_interval_ms");
  }
  BlockReader reader;
  for (const TomlValue& table : root.find_array("subscription")) {
    config.subscriptions.push_back(reader.read_subscription(table));
  }
  for (const TomlValue& table : root.find_array("publication")) {
    config.publications.push_back(reader.read_publication(table));
  }
  config.elements = reader.get_relays().read_elements(root);
  if (root.find("udp").has_value() == root.find("ethernet").has_value()) {
    root.throw_error("must have exactly one of the tables [udp] and [ethernet]");
  }
  if (const auto udp = root.find("udp")) {
    config.link = read_udp_link(*udp, !config.publications.empty());
  } else {
    config.link = read_ethernet_link(root.get("ethernet"));
  }
  return config;
}

}  // namespace ras
