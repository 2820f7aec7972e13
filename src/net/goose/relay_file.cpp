#include "net/goose/relay_file.hpp"

#include <fmt/format.h>

#include "net/goose/goose_parameters.hpp"

namespace ras {
namespace {

constexpr double min_threshold_mw = 0.001;
constexpr double max_threshold_mw = 100'000;
constexpr std::array binary_inputs = {RelayInput::position, RelayInput::power_element,
                                      RelayInput::loss_signal};

std::string_view get_key(RelayInput input) {
  return relay_input_names.at(static_cast<std::size_t>(input));
}

ElementSettings read_settings(const TomlValue& table) {
  table.check_keys({"contingency", "pickup_mw", "dropout_mw", "power_loss_delay_ms"});
  ElementSettings settings{table.get("contingency").as_integer<ContingencyId>()};
  if (const auto pickup = table.find("pickup_mw")) {
    settings.pickup_mw = pickup->as_number(min_threshold_mw, max_threshold_mw);
    settings.dropout_mw = settings.pickup_mw / 2;
  }
  if (const auto dropout = table.find("dropout_mw")) {
    settings.dropout_mw = dropout->as_number(0, max_threshold_mw);
    if (settings.dropout_mw >= settings.pickup_mw) {
      dropout->throw_error(fmt::format("must be below pickup_mw, which is {}", settings.pickup_mw));
    }
  }
  if (const auto delay = table.find("power_loss_delay_ms")) {
    settings.power_loss_delay =
        1ms * delay->as_integer<std::int64_t>(0, GooseParameters::max_power_loss_delay / 1ms);
  }
  return settings;
}

}  // namespace

RelayMapping RelayFileReader::read_mapping(const TomlValue& table, MemberIndex max_index) {
  table.check_keys({"kind", "index", "relay", "value", "scale", "position", "power_element",
                    "loss_signal", "operation_count", "voltage", "inverted", "qualities", "time"});
  RelayMapping mapping{table.get("index").as_integer<ContingencyId>()};
  if (const auto relay = table.find("relay")) {
    mapping.relay = relay->as_integer<std::uint8_t>(0, max_relay_count - 1);
  }
  RelayInputSet& is_mapped = relays_[mapping.contingency]
                                 .try_emplace(mapping.relay, MappedRelay{table})
                                 .first->second.inputs;
  for (const RelayInput input : all_relay_inputs) {
    if (const auto member = table.find(get_key(input))) {
      mapping.members[input] = member->as_integer<MemberIndex>(0, max_index);
      if (std::exchange(is_mapped[input], true)) {
        member->throw_error(
            fmt::format("repeats contingency {}, relay {}; give each relay its own number",
                        mapping.contingency, mapping.relay));
      }
    }
  }
  if (mapping.members[RelayInput::voltage] && !mapping.members[RelayInput::value]) {
    table.get("voltage").throw_error("needs value in the same point, so that one scan gives both");
  }
  if (const auto time = table.find("time")) {
    mapping.time = time->as_integer<MemberIndex>(0, max_index);
  }
  for (const TomlValue& key : table.find_array("inverted")) {
    const auto* const input = std::ranges::find(binary_inputs, key.as_string(), get_key);
    if (input == binary_inputs.end() || !mapping.members[*input]) {
      key.throw_error("must name the point's position, power_element or loss_signal");
    }
    mapping.is_inverted[*input] = true;
  }
  for (const TomlValue& quality : table.find_array("qualities")) {
    mapping.qualities.push_back(quality.as_integer<MemberIndex>(0, max_index));
  }
  if (const auto scale = table.find("scale")) {
    mapping.scale = scale->as_number(-1e9, 1e9);
  }
  return mapping;
}

std::vector<ElementSettings> RelayFileReader::read_elements(const TomlValue& root) const {
  std::vector<ElementSettings> elements;
  std::map<ContingencyId, bool> has_power_loss_delay;
  for (const TomlValue& table : root.find_array("element")) {
    const ElementSettings& settings = elements.emplace_back(read_settings(table));
    if (!has_power_loss_delay.emplace(settings.contingency, settings.power_loss_delay.has_value())
             .second) {
      table.get("contingency").throw_error(fmt::format("repeats {}", settings.contingency));
    }
    if (!relays_.contains(settings.contingency)) {
      table.get("contingency")
          .throw_error(fmt::format("is {0}, but no subscription has the point of contingency {0}",
                                   settings.contingency));
    }
  }
  for (const auto& [contingency, relays] : relays_) {
    for (const auto& [number, relay] : relays) {
      using enum RelayInput;
      const bool has_power = relay.inputs[value] || relay.inputs[power_element];
      if (!relay.inputs[position] && !relay.inputs[loss_signal] &&
          !(has_power && has_power_loss_delay[contingency])) {
        relay.first_point.throw_error(fmt::format(
            "gives relay {} of contingency {} no position or loss_signal, so it cannot show a loss",
            number, contingency));
      }
    }
  }
  return elements;
}

std::string format_relay_mapping(const RelayMapping& mapping) {
  std::string text = fmt::format(R"(  {{ kind = "contingency", index = {}, relay = {})",
                                 mapping.contingency, mapping.relay);
  std::vector<std::string_view> inverted_keys;
  for (const RelayInput input : all_relay_inputs) {
    if (const auto index = mapping.members[input]) {
      text += fmt::format(", {} = {}", get_key(input), *index);
    }
    if (mapping.is_inverted[input]) {
      inverted_keys.push_back(get_key(input));
    }
  }
  if (mapping.time) {
    text += fmt::format(", time = {}", *mapping.time);
  }
  if (mapping.scale != 1) {
    text += fmt::format(", scale = {}", mapping.scale);
  }
  if (!inverted_keys.empty()) {
    text += fmt::format(R"(, inverted = ["{}"])", fmt::join(inverted_keys, R"(", ")"));
  }
  return text + fmt::format(", qualities = [{}] }},\n", fmt::join(mapping.qualities, ", "));
}

std::string format_element_settings(const ElementSettings& settings) {
  return fmt::format("\n[[element]]\ncontingency = {}\npickup_mw = {}\ndropout_mw = {}\n{}",
                     settings.contingency, settings.pickup_mw, settings.dropout_mw,
                     settings.power_loss_delay ? fmt::format("power_loss_delay_ms = {}\n",
                                                             *settings.power_loss_delay / 1ms)
                                               : "");
}

}  // namespace ras
