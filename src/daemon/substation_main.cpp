#include "common/errors.hpp"
#include "common/files.hpp"
#include "daemon/field_program.hpp"
#include "substation/substation.hpp"

namespace ras {
namespace {

/// A file that cannot be read counts as missing: the disk must not stop protection.
Bytes read_stored_file(const NodeConfig& config, StoredFile file) {
  try {
    const std::string content = read_file(get_stored_file_path(config, file));
    return {content.begin(), content.end()};
  } catch (const InputError&) {
    return {};
  }
}

std::unique_ptr<FieldNode> create_substation(const NodeConfig& config,
                                             const TableImage& provisioned_default) {
  const StoredFiles stored{read_stored_file(config, StoredFile::journal),
                           read_stored_file(config, StoredFile::default_table)};
  return std::make_unique<SubstationNode>(config.node, config.layout, config.zone, config.feeders,
                                          provisioned_default, stored, read_clocks());
}

}  // namespace
}  // namespace ras

int main(int argument_count, char** arguments) {
  return ras::run_field_program(argument_count, arguments, ras::Role::substation,
                                "Opens a substation's feeders as the arming table requires.",
                                ras::create_substation);
}
