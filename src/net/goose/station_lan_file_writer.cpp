#include <fmt/format.h>

#include <ranges>

#include "base/toml_file/toml_file.hpp"
#include "net/goose/relay_file.hpp"
#include "net/goose/station_lan_file.hpp"

namespace ras {
namespace {

std::string format_endpoint(std::string_view key, const Endpoint& endpoint) {
  return fmt::format("{} = \"{}\"\n", key, to_string(endpoint));
}

std::string format_link(const UdpLink& link) {
  std::string text = "\n[udp]\n" + format_endpoint("listen", link.listen);
  if (link.destination.port != 0) {
    text += format_endpoint("destination", link.destination);
  }
  if (!link.groups.empty()) {
    text += fmt::format("groups = [\"{}\"]\n",
                        fmt::join(link.groups | std::views::transform(format_address), "\", \""));
  }
  if (!link.interface.empty()) {
    text += fmt::format("interface = {}\n", quote_toml(link.interface));
  }
  if (!link.key.empty()) {
    text += fmt::format("key = \"{:02x}\"\nkey_id = {}\n", fmt::join(link.key, ""), link.key_id);
  }
  if (link.session_version != UdpLink{}.session_version) {
    text += fmt::format("session_version = {}\n", link.session_version);
  }
  if (link.tag_size) {
    text += fmt::format("tag_size = {}\n", *link.tag_size);
  }
  return text;
}

std::string format_link(const EthernetLink& link) {
  std::string text = fmt::format("\n[ethernet]\ninterface = {}\ndestination = \"{:02X}\"\n",
                                 quote_toml(link.interface), fmt::join(link.destination, "-"));
  if (link.vlan_id) {
    text += fmt::format("vlan_id = {}\nvlan_priority = {}\n", *link.vlan_id, link.vlan_priority);
  }
  return text;
}

std::string format_control_block(std::string_view table, const ControlBlock& block) {
  return fmt::format("\n[[{}]]\nreference = {}\ndata_set = {}\napp_id = 0x{:04X}\nrevision = {}\n",
                     table, quote_toml(block.reference), quote_toml(block.data_set), block.app_id,
                     block.revision);
}

std::string format_point(const PointMapping& mapping) {
  const auto format_member = [](std::string_view key, std::optional<MemberIndex> index) {
    return index ? fmt::format(", {} = {}", key, *index) : std::string();
  };
  return fmt::format("  {{ kind = \"{}\", index = {}, value = {}{}{}, qualities = [{}]{}{} }},\n",
                     point_kind_names.at(static_cast<std::size_t>(mapping.point.kind)),
                     mapping.point.index, mapping.value,
                     mapping.scale == 1 ? "" : fmt::format(", scale = {}", mapping.scale),
                     format_member("position", mapping.position),
                     fmt::join(mapping.qualities, ", "), format_member("time", mapping.time),
                     format_member("operation_count", mapping.operation_count));
}

}  // namespace

std::string format_station_lan_config(const StationLanConfig& config) {
  std::string text =
      fmt::format("format = {}\nmin_interval_ms = {}\nmax_interval_ms = {}\n",
                  station_lan_file_format, config.min_interval / 1ms, config.max_interval / 1ms);
  text += std::visit([](const auto& link) { return format_link(link); }, config.link);
  for (const ElementSettings& settings : config.elements) {
    text += format_element_settings(settings);
  }
  for (const Subscription& subscription : config.subscriptions) {
    text += format_control_block("subscription", subscription.block);
    if (!subscription.command_statuses.empty()) {
      text +=
          fmt::format("command_statuses = [{}]\n", fmt::join(subscription.command_statuses, ", "));
    }
    text += fmt::format("member_count = {}\npoints = [\n", subscription.member_count);
    for (const PointMapping& mapping : subscription.points) {
      text += format_point(mapping);
    }
    for (const RelayMapping& mapping : subscription.relays) {
      text += format_relay_mapping(mapping);
    }
    text += "]\n";
  }
  for (const Publication& publication : config.publications) {
    text += format_control_block("publication", publication.block);
    text += fmt::format("test = {}\n", publication.is_test);
    if (!publication.feeders.empty()) {
      text += fmt::format("feeders = [{}]\n", fmt::join(publication.feeders, ", "));
    }
    if (!publication.units.empty()) {
      const auto generators = publication.units | std::views::transform(get_generator_index);
      text += fmt::format("units = [{}]\n", fmt::join(generators, ", "));
    }
  }
  return text;
}

}  // namespace ras
