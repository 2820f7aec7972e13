#include "field/daemon/field_program.hpp"
#include "field/daemon/stored_files.hpp"
#include "field/detector/detector.hpp"
#include "net/goose/relay_mapping.hpp"

namespace ras {
namespace {

std::unique_ptr<FieldNode> create_detector(const NodeConfig& config,
                                           const TableImage& provisioned_default) {
  SchemeLayout layout = config.layout;
  // scheme.toml can omit the count.
  layout.substation_count = count_peers(config.wan, Role::substation);
  const Bytes journal = read_stored_file(config.data_directory, StoredFile::journal);
  return std::make_unique<Detector>(config.node, std::move(layout),
                                    list_monitored_elements(config.station_lan),
                                    provisioned_default.id, read_clocks(), journal);
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  return ras::run_field_program(argument_count, arguments, ras::Role::detector,
                                "Qualifies relay signals and multicasts contingency events.",
                                ras::create_detector);
}
