#pragma once

// The structure of a RAW file: its header, and the lines of each element in each section.

#include <array>
#include <cstdint>

#include "grid/import/psse/psse_record.hpp"

namespace ras {

/// In the order of the file.
enum class RawSection : std::uint8_t {
  bus,
  load,
  fixed_shunt,
  generator,
  branch,
  switching_device,
  transformer,
  area,
  two_terminal_dc,
  vsc_dc,
  impedance_correction,
  multi_terminal_dc,
  multi_section_line,
  zone,
  area_transfer,
  owner,
  facts,
  switched_shunt,
  gne,
  induction_machine,
  substation
};
inline constexpr auto raw_element_names =
    std::to_array<std::string_view>({"bus",
                                     "load",
                                     "fixed shunt",
                                     "generator",
                                     "branch",
                                     "system switching device",
                                     "transformer",
                                     "area",
                                     "two-terminal DC line",
                                     "VSC DC line",
                                     "impedance correction table",
                                     "multi-terminal DC line",
                                     "multi-section line",
                                     "zone",
                                     "inter-area transfer",
                                     "owner",
                                     "FACTS device",
                                     "switched shunt",
                                     "GNE device",
                                     "induction machine",
                                     "substation"});

struct RawElement {
  RawSection section = RawSection::bus;
  /// Those of a substation include the lines that end its three lists.
  std::vector<PsseLine> lines;

  /// The element's first line.
  PsseRecord read_record() const {
    return {lines.front(), std::string(raw_element_names.at(static_cast<std::size_t>(section)))};
  }
};

struct RawFile {
  int version = 0;
  double base_mva = 100;
  std::optional<double> nominal_hz;
  std::array<std::vector<RawElement>, raw_element_names.size()> sections;

  const std::vector<RawElement>& get_elements(RawSection section) const {
    return sections.at(static_cast<std::size_t>(section));
  }
  /// For a field before which version 35 has inserted count others.
  PsseField shift_field(PsseField field, std::size_t count = 1) const {
    return {field.name, field.position + (version >= 35 ? count : 0)};
  }
};

/// Whether the record is the 0 that ends a list.
bool is_terminator(const PsseRecord& record);

/// The result refers to both arguments. Throws InputError naming source_name and the line.
RawFile split_raw_file(std::string_view text, std::string_view source_name);

}  // namespace ras
