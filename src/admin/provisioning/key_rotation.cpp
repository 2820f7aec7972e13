#include "admin/provisioning/key_rotation.hpp"

#include "admin/config/file_names.hpp"
#include "admin/config/key_files.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"

namespace ras {
namespace {

constexpr std::string_view master_owner = "authority";

std::filesystem::path get_master_path(const std::filesystem::path& deployment) {
  return get_authority_directory(deployment) / file_names::secrets;
}

void write_public_keys(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                       KeyEpoch epoch) {
  for (const NodeId node : nodes) {
    const PublicKey key = derive_public_key(derive_node_secret(epoch.secret, node));
    if (node.role == Role::controller) {
      epoch.controller_public_key = key;
    } else if (node.role == Role::detector) {
      epoch.detector_public_keys.push_back(key);
    } else {
      epoch.substation_public_keys.push_back(key);
    }
  }
  const Bytes all_keys = encode_public_keys(epoch);

  FileWriter writer;
  for (const NodeId node : nodes) {
    const auto path =
        get_node_directory(deployment, node) / file_names::get_public_keys(epoch.epoch);
    writer.write_shared(path, as_text(all_keys));
  }
}

void write_secrets(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                   const KeyRing& master) {
  for (const NodeId node : nodes) {
    KeyRing keys = master;
    if (node.role != Role::controller) {
      for (KeyEpoch& epoch : keys.epochs) {
        epoch.secret = derive_node_secret(epoch.secret, node);
      }
    }
    const auto path = get_node_directory(deployment, node) / file_names::secrets;
    replace_with_later_time(path, [&] {
      FileWriter::write(path, format_secrets(keys, to_string(node)), FileAccess::owner_only);
    });
  }
}

void advance_master_keys(KeyRing& master, RotationStep step) {
  const bool is_rotating = master.epochs.size() > 1;
  const bool is_sending_newest = master.sending_epoch == master.epochs.back().epoch;
  switch (step) {
    case RotationStep::accept:
      if (is_rotating && is_sending_newest) {
        throw InputError("the next step is retire: epoch {} is still accepted",
                         master.epochs.front().epoch);
      }
      if (!is_rotating) {
        master.epochs.push_back(
            {static_cast<std::uint8_t>(master.sending_epoch + 1), generate_master_secret()});
      }
      break;
    case RotationStep::send:
      if (!is_rotating) {
        throw InputError("the next step is accept: epoch {} is the only one", master.sending_epoch);
      }
      master.sending_epoch = master.epochs.back().epoch;
      break;
    case RotationStep::retire:
      if (!is_sending_newest) {
        throw InputError("the next step is send: nodes still send under epoch {}",
                         master.sending_epoch);
      }
      master.epochs.erase(master.epochs.begin(), master.epochs.end() - 1);
      break;
  }
}

}  // namespace

void create_keys(const std::filesystem::path& deployment, const SecretKey& master_secret) {
  const std::vector<NodeId> nodes = load_node_counts(deployment).list_nodes();
  const KeyRing master{1, {{1, master_secret}}};
  FileWriter::write(get_master_path(deployment), format_secrets(master, master_owner),
                    FileAccess::owner_only);
  write_key_files(deployment, nodes, master);
}

void write_key_files(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                     const KeyRing& master) {
  for (const NodeId node : nodes) {
    std::filesystem::create_directories(get_node_directory(deployment, node));
  }
  for (const KeyEpoch& epoch : master.epochs) {
    write_public_keys(deployment, nodes, epoch);
  }
  write_secrets(deployment, nodes, master);
}

KeyRing load_master_keys(const std::filesystem::path& deployment) {
  return load_secrets(get_master_path(deployment), master_owner);
}

bool is_step_interrupted(const std::filesystem::path& deployment, RotationStep step) {
  KeyRing master = load_master_keys(deployment);
  const Bytes epochs = list_key_epochs(master);
  if (std::ranges::all_of(load_node_counts(deployment).list_nodes(), [&](NodeId node) {
        const auto path = get_node_directory(deployment, node) / file_names::secrets;
        return list_key_epochs(load_secrets(path, to_string(node))) == epochs;
      })) {
    return false;
  }
  advance_master_keys(master, step);
  return list_key_epochs(master) == epochs;
}

KeyRing apply_rotation_step(const std::filesystem::path& deployment, RotationStep step) {
  const std::vector<NodeId> nodes = load_node_counts(deployment).list_nodes();
  KeyRing master = load_master_keys(deployment);
  advance_master_keys(master, step);
  // In this order, every directory can be loaded at every instant, and no node has a secret that
  // the authority could lose.
  write_file_durably(get_master_path(deployment),
                     as_byte_view(format_secrets(master, master_owner)));
  if (step == RotationStep::accept) {
    write_public_keys(deployment, nodes, master.epochs.back());
  }
  write_secrets(deployment, nodes, master);
  if (step == RotationStep::retire) {
    const auto name =
        file_names::get_public_keys(static_cast<std::uint8_t>(master.sending_epoch - 1));
    for (const NodeId node : nodes) {
      std::filesystem::remove(get_node_directory(deployment, node) / name);
    }
  }
  sync_file_system(deployment);
  return master;
}

}  // namespace ras
