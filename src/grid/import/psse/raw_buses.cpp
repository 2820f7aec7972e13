#include "grid/import/psse/raw_buses.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/csv/csv_table.hpp"

namespace ras {
namespace {

constexpr int max_bus_number = 999'999'999;
constexpr int regulated_type = 2;
constexpr int swing_type = 3;
constexpr int isolated_type = 4;

}  // namespace

struct RawBuses::Node {
  int bus_number = 0;
  bool is_in_service = true;
  /// The next node towards the lowest one that closed switches join to this one on its bus.
  int parent = 0;
  std::vector<RawTerminal> terminals;
  /// The nodes of other buses that closed switches join to this one, with each coupler's key.
  std::vector<std::pair<int, std::string>> couplers;
  std::optional<BusIndex> bus;

  static int find_root(Nodes& nodes, int number) {
    while (nodes.at(number).parent != number) {
      number = nodes.at(number).parent = nodes.at(nodes.at(number).parent).parent;
    }
    return number;
  }
  static int read_number(const Nodes& nodes, const PsseRecord& record, PsseField field) {
    const int number = record.get_integer(field, 1, max_bus_number);
    if (!nodes.contains(number)) {
      record.throw_error(field, "which is no node of the substation");
    }
    return number;
  }
};

RawBuses::RawBuses(const RawFile& file, GridCase& grid_case) : case_(grid_case) {
  for (const RawElement& element : file.get_elements(RawSection::bus)) {
    read_bus(element);
  }
  std::map<std::string, std::size_t> name_counts;
  for (const RawElement& element : file.get_elements(RawSection::substation)) {
    ++name_counts[fold_name(element.read_record().get_text({"NAME", 2}))];
  }
  for (const RawElement& element : file.get_elements(RawSection::substation)) {
    const PsseRecord record = element.read_record();
    const std::string name = record.get_text({"NAME", 2});
    const std::string numbered = fmt::format("Substation {}{}{}", record.get_number({"IS", 1}),
                                             name.empty() ? "" : " ", name);
    read_substation(element, name.empty() || name_counts[fold_name(name)] > 1 ? numbered : name);
  }
  add_itemized_note(case_.notes, "Derived: bus sections that open switches separate", split_buses_);
}

void RawBuses::read_bus(const RawElement& element) {
  PsseRecord record = element.read_record();
  const int number = record.get_integer({"I", 1}, 1, max_bus_number);
  record.identify_element(std::to_string(number));
  const double voltage_pu = record.get_number({"VM", 8}, 1);
  const RawConnection connection{.bus = static_cast<BusIndex>(case_.buses.size()),
                                 .voltage_pu = voltage_pu > 0 ? voltage_pu : 1};
  if (!buses_.emplace(number, connection).second) {
    record.throw_error("it is defined twice");
  }
  // A solution marks a bus at its reactive limit by the sign.
  const int type = std::abs(record.get_integer({"IDE", 4}, -regulated_type, isolated_type, 1));
  const std::string name = record.get_text({"NAME", 2});
  case_.buses.push_back({.name = fmt::format("Bus {}{}{}", number, name.empty() ? "" : " ", name),
                         .number = static_cast<double>(number),
                         .asset_key = std::to_string(number),
                         .base_kv = record.get_number({"BASKV", 3}, 0),
                         .area = record.get_number({"AREA", 5}, 1),
                         .zone = record.get_number({"ZONE", 6}, 1),
                         .is_isolated = type == isolated_type,
                         .is_reference = type == swing_type,
                         .is_regulated = type == regulated_type || type == swing_type});
  case_.ac.buses.emplace_back();
}

int RawBuses::read_number(const PsseRecord& record, PsseField field) const {
  // A negative number marks the metered end.
  const int number = std::abs(record.get_integer(field, -max_bus_number, max_bus_number));
  if (!buses_.contains(number)) {
    record.throw_error(field, "which is not in the bus data");
  }
  return number;
}

RawConnection RawBuses::find_connection(RawTerminal terminal) const {
  std::ranges::sort(terminal.other_numbers, std::greater{});
  const auto listed = connections_.find(terminal);
  RawConnection connection =
      listed != connections_.end() ? listed->second : buses_.at(terminal.bus_number);
  connection.is_closed = connection.is_closed && !case_.buses[connection.bus].is_isolated;
  return connection;
}

void RawBuses::read_substation(const RawElement& element, const std::string& name) {
  Nodes nodes;
  auto line = element.lines.begin();
  const auto read_list = [&](std::string_view kind, const auto& read_record) {
    const std::string label = fmt::format("{} of substation '{}'", kind, name);
    for (PsseRecord record(*++line, label); !is_terminator(record); record = {*++line, label}) {
      read_record(record);
    }
  };
  read_list("node", [&](const PsseRecord& record) {
    const int number = record.get_integer({"NI", 1}, 1, max_bus_number);
    const Node node{read_number(record, {"I", 3}), record.get_status({"STATUS", 4}), number};
    std::string& substation = case_.buses[buses_.at(node.bus_number).bus].substation;
    if (!substation.empty() && substation != name) {
      record.throw_error({"I", 3}, fmt::format("which is a bus of substation '{}'", substation));
    }
    substation = name;
    if (!nodes.emplace(number, node).second) {
      record.throw_error({"NI", 1}, "which is defined twice");
    }
  });
  read_list("switching device", [&](const PsseRecord& record) { read_switch(record, nodes); });
  read_list("terminal", [&](const PsseRecord& record) {
    Node& node = nodes.at(Node::find_root(nodes, Node::read_number(nodes, record, {"NI", 2})));
    node.terminals.push_back(read_terminal(record));
    if (node.terminals.back().bus_number != node.bus_number) {
      record.throw_error({"I", 1}, fmt::format("but its node is on bus {}", node.bus_number));
    }
  });
  connect_terminals(nodes);
}

void RawBuses::read_switch(const PsseRecord& record, Nodes& nodes) {
  const int from = Node::read_number(nodes, record, {"NI", 1});
  const int to = Node::read_number(nodes, record, {"NJ", 2});
  // Status 2 is stuck closed.
  if (record.get_integer({"STATUS", 6}, 0, 2, 1) == 0 || !nodes.at(from).is_in_service ||
      !nodes.at(to).is_in_service) {
    return;
  }
  if (nodes.at(from).bus_number == nodes.at(to).bus_number) {
    const auto [low, high] =
        std::minmax({Node::find_root(nodes, from), Node::find_root(nodes, to)});
    nodes.at(high).parent = low;
  } else {
    nodes.at(from).couplers.emplace_back(
        to, fmt::format("{}_N{}_{}_N{}_{}", nodes.at(from).bus_number, from,
                        nodes.at(to).bus_number, to, record.get_id({"CKT", 3})));
  }
}

RawTerminal RawBuses::read_terminal(const PsseRecord& record) const {
  RawTerminal terminal{read_number(record, {"I", 1}), record.get_id({"TYP", 3}).front()};
  terminal.type = terminal.type == '2' ? 'B' : terminal.type;
  std::size_t position = 4;
  if (terminal.type == 'B' || terminal.type == '3') {
    terminal.other_numbers[0] = read_number(record, {"J", position++});
  }
  if (terminal.type == '3') {
    terminal.other_numbers[1] = read_number(record, {"K", position++});
  }
  std::ranges::sort(terminal.other_numbers, std::greater{});
  terminal.id = record.get_id({"ID", position});
  return terminal;
}

/// Of a bus's groups of joined nodes, the one with the most connections is that bus. Another one is
/// a section if it joins something, and otherwise its element is disconnected.
void RawBuses::connect_terminals(Nodes& nodes) {
  std::map<int, std::size_t> connection_counts;
  for (auto& [number, node] : nodes) {
    connection_counts[Node::find_root(nodes, number)] +=
        node.terminals.size() + node.couplers.size();
    for (const auto& coupler : node.couplers) {
      ++connection_counts[Node::find_root(nodes, coupler.first)];
    }
  }
  std::map<int, int> main_roots;
  for (const auto& [root, count] : connection_counts) {
    if (nodes.at(root).is_in_service) {
      int& main_root = main_roots.try_emplace(nodes.at(root).bus_number, root).first->second;
      main_root = count > connection_counts.at(main_root) ? root : main_root;
    }
  }
  for (const auto& [root, count] : connection_counts) {
    Node& node = nodes.at(root);
    RawConnection connection = buses_.at(node.bus_number);
    const bool is_main = node.is_in_service && main_roots.at(node.bus_number) == root;
    connection.is_closed = is_main || (node.is_in_service && count > 1);
    if (connection.is_closed && !is_main) {
      CaseBus section = case_.buses[connection.bus];
      section.asset_key += fmt::format("_N{}", root);
      split_buses_.push_back(fmt::format("{}: {}", section.name, section.asset_key));
      connection.bus = static_cast<BusIndex>(case_.buses.size());
      case_.buses.push_back(std::move(section));
      case_.ac.buses.emplace_back();
    }
    node.bus = connection.is_closed ? std::optional(connection.bus) : std::nullopt;
    for (const RawTerminal& terminal : node.terminals) {
      connections_[terminal] = connection;
    }
  }
  for (const auto& [number, node] : nodes) {
    for (const auto& [other, key] : node.couplers) {
      const std::optional<BusIndex> from = nodes.at(Node::find_root(nodes, number)).bus;
      const std::optional<BusIndex> to = nodes.at(Node::find_root(nodes, other)).bus;
      if (from && to) {
        case_.add_branch({.from_bus = *from, .to_bus = *to, .asset_key = key}, {}, true);
      }
    }
  }
}

}  // namespace ras
