#pragma once

#include <fmt/format.h>

#include <fstream>
#include <map>

#include "grid/import/case_import.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {

/// A RAW file of any version. By default, two units at buses 10 and 20 supply three loads over a
/// ring of 220 kV lines with a double circuit.
struct RawCaseText {
  int version = 33;
  /// The records by section, each ending with a line break.
  std::map<std::string, std::string> sections;

  explicit RawCaseText(int raw_version = 33) : version(raw_version) {
    sections["BUS"] =
        "10,'NORTH   ',220.0,3,1,1,1,1.0,0.0\n20,'EAST    ',220.0,2,1,1,1,1.0,0.0\n"
        "30,'CITY    ',220.0,1,1,2,1,1.0,0.0\n";
    sections["LOAD"] = "20,'1 ',1,1,1,100,20\n30,'A ',1,1,2,150,30\n30,'B ',1,1,2,50,10\n";
    sections["GENERATOR"] = format_machine(10, "1", 200, 500) + format_machine(20, "G1", 100, 250);
    sections["BRANCH"] = format_line("10,20,'1 '", 0.1) + format_line("10,30,'1 '", 0.2) +
                         format_line("30,10,'B '", 0.2) + format_line("20,30,'1 '", 0.1);
    sections["ZONE"] = "1,'HILLS   '\n2,'COAST   '\n";
  }

  /// PT is 80% of MBASE.
  std::string format_machine(int bus, std::string_view id, double output_mw,
                             double base_mva) const {
    return fmt::format("{},'{}',{},0,300,-300,1.0,0,{}{},0,0.2,0,0,1,1,100,{},0\n", bus, id,
                       output_mw, version >= 35 ? "0," : "", base_mva, 0.8 * base_mva);
  }

  /// The fields that version 34 has after the third rating.
  std::string_view get_further_ratings() const { return version >= 34 ? ",0,0,0,0,0,0,0,0,0" : ""; }

  std::string format_line(std::string_view ends, double reactance_pu,
                          std::string_view shunts_and_status = "0,0,0,0,1") const {
    return fmt::format("{},0,{},0,{}300,330,360{},{}\n", ends, reactance_pu,
                       version >= 34 ? "'A LINE'," : "", get_further_ratings(), shunts_and_status);
  }

  /// start has WINDV, NOMV and ANG.
  std::string format_winding(std::string_view start, int table = 0) const {
    return fmt::format("{},100,110,120{},0,0,{}1.1,0.9,1.1,0.9,33,{}\n", start,
                       get_further_ratings(), version >= 35 ? "0," : "", table);
  }

  std::string format_text() const {
    std::string text =
        fmt::format("0, 100.0, {}, 0, 1, 60.0 / a comment\nA TITLE, IT'S FREE\n\n", version);
    if (version >= 34) {
      text += "GENERAL, THRSHZ=0.0001\n0 / END OF SYSTEM-WIDE DATA\n@! I,'NAME',BASKV\n";
    }
    for (const std::string name : {"BUS",
                                   "LOAD",
                                   "FIXED SHUNT",
                                   "GENERATOR",
                                   "BRANCH",
                                   "SWITCHING DEVICE",
                                   "TRANSFORMER",
                                   "AREA",
                                   "TWO-TERMINAL DC",
                                   "VSC DC",
                                   "IMPEDANCE CORRECTION",
                                   "MULTI-TERMINAL DC",
                                   "MULTI-SECTION LINE",
                                   "ZONE",
                                   "TRANSFER",
                                   "OWNER",
                                   "FACTS",
                                   "SWITCHED SHUNT",
                                   "GNE",
                                   "INDUCTION MACHINE",
                                   "SUBSTATION"}) {
      if ((version >= 34 || (name != "SWITCHING DEVICE" && name != "SUBSTATION")) &&
          (version >= 33 || name != "INDUCTION MACHINE")) {
        text += fmt::format("{}0 / END OF {} DATA\n",
                            sections.contains(name) ? sections.at(name) : "", name);
      }
    }
    return text + "Q\n";
  }
};

/// Returns the path.
inline std::string write_text(const TemporaryDirectory& directory, const std::string& name,
                              std::string_view text) {
  std::ofstream(directory.get_path() / name) << text;
  return directory.get_path() / name;
}

inline ImportedGrid import_raw_text(std::string_view text, const CaseOverrides& overrides = {}) {
  const TemporaryDirectory directory;
  return import_case(write_text(directory, "case.RAW", text),
                     {.feeder_count = 0, .overrides = overrides});
}

inline GridModel import_raw(const RawCaseText& source, const CaseOverrides& overrides = {}) {
  return import_raw_text(source.format_text(), overrides).model;
}

/// Throws std::out_of_range if no element has the key.
template <typename Element>
std::size_t find_key(const std::vector<Element>& elements, std::string_view key) {
  const auto element = std::ranges::find(elements, key, &Element::asset_key);
  return element != elements.end() ? element - elements.begin()
                                   : throw std::out_of_range(std::string(key));
}

template <typename Element>
Element get_by_key(const std::vector<Element>& elements, std::string_view key) {
  return elements[find_key(elements, key)];
}

}  // namespace ras
