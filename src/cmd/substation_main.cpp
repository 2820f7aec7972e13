#include "field/daemon/field_program.hpp"
#include "field/daemon/stored_files.hpp"
#include "field/substation/substation.hpp"

namespace ras {
namespace {

std::unique_ptr<FieldNode> create_substation(const NodeConfig& config,
                                             const TableImage& provisioned_default) {
  const StoredFiles stored{read_stored_file(config.data_directory, StoredFile::journal),
                           read_stored_file(config.data_directory, StoredFile::default_table)};
  return std::make_unique<SubstationNode>(config.node, config.layout, config.zone, config.feeders,
                                          provisioned_default, stored, read_clocks(), config.units);
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  return ras::run_field_program(
      argument_count, arguments, ras::Role::substation,
      "Opens a substation's feeders and units as the arming table requires.",
      ras::create_substation);
}
