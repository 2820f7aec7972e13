#pragma once

#include <array>

#include "base/ids.hpp"

namespace ras {

/// The first three are those of Role. The values are stored: append only.
enum class ElementKind : std::uint8_t {
  controller,
  detector,
  substation,
  zone,
  feeder,
  generator,
  branch,
  contingency
};
inline constexpr std::array<std::string_view, 8> element_kind_names = {
    "controller", "detector", "substation", "zone", "feeder", "generator", "branch", "contingency"};

/// A node or an item of the grid model.
struct ElementId {
  ElementKind kind = ElementKind::controller;
  std::uint32_t index = 0;

  auto operator<=>(const ElementId&) const = default;
  RAS_FIELDS(kind, index)
};

constexpr ElementId to_element(NodeId node) {
  return {static_cast<ElementKind>(node.role), node.index};
}

}  // namespace ras
