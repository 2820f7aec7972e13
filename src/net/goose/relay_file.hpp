#pragma once

// The contingency points and [[element]] tables of station_lan.toml.

#include "base/toml_file/toml_file.hpp"
#include "net/goose/station_lan_config.hpp"

namespace ras {

/// Rejects an input that is mapped twice, and a relay whose inputs cannot show a loss.
class RelayFileReader {
 public:
  RelayMapping read_mapping(const TomlValue& table, MemberIndex max_index);
  /// Call it after every read_mapping.
  std::vector<ElementSettings> read_elements(const TomlValue& root) const;

 private:
  struct MappedRelay {
    TomlValue first_point;
    RelayInputSet inputs{};
  };

  std::map<ContingencyId, std::map<std::uint8_t, MappedRelay>> relays_;
};

/// One line of a subscription's points.
std::string format_relay_mapping(const RelayMapping& mapping);
std::string format_element_settings(const ElementSettings& settings);

}  // namespace ras
