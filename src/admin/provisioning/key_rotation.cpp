#include "admin/provisioning/key_rotation.hpp"

#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/tls_rotation.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "config/key_files.hpp"

namespace ras {
namespace {

constexpr std::string_view master_owner = "authority";

std::filesystem::path get_master_path(const std::filesystem::path& deployment) {
  return get_authority_directory(deployment) / file_names::secrets;
}

/// A controller cannot derive a new detector's public key. With these, the local default that
/// follows a model commit has it at once. Any further sites' keys wait for the leader's reload.
KeyEpoch add_spare_detectors(const KeyEpoch& epoch) {
  constexpr std::size_t spare_count = 128;
  std::vector<NodeId> spares;
  while (epoch.scheme == KeyScheme::individual && spares.size() < spare_count) {
    spares.push_back({Role::detector, static_cast<std::uint32_t>(epoch.detector_public_keys.size() +
                                                                 spares.size())});
  }
  return add_public_keys(epoch, spares);
}

void write_public_keys(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                       const KeyEpoch& master) {
  const KeyEpoch epoch = add_public_keys(master, nodes);
  const Bytes field_file = encode_public_keys(epoch);
  const KeyEpoch extended = add_spare_detectors(epoch);
  FileWriter writer;
  for (const NodeId node : nodes) {
    const auto path =
        get_node_directory(deployment, node) / file_names::get_public_keys(epoch.epoch);
    if (node.role == Role::controller) {
      writer.write_shared(path, as_text(encode_public_keys(derive_node_keys(extended, node))));
    } else {
      writer.write_shared(path, as_text(field_file));
    }
  }
}

void write_secrets(const std::filesystem::path& deployment, const std::vector<NodeId>& nodes,
                   const KeyRing& master) {
  for (const NodeId node : nodes) {
    KeyRing keys = master;
    for (KeyEpoch& epoch : keys.epochs) {
      epoch.secret = derive_held_secret(epoch, node);
    }
    const auto path = get_node_directory(deployment, node) / file_names::secrets;
    replace_with_later_time(path, [&] {
      FileWriter::write(path, format_secrets(keys, to_string(node)), FileAccess::owner_only);
    });
  }
}

void advance_master_keys(KeyRing& master, RotationStep step, KeyScheme scheme) {
  const bool is_rotating = master.epochs.size() > 1;
  const bool is_sending_newest = master.sending_epoch == master.epochs.back().epoch;
  switch (step) {
    case RotationStep::accept:
      if (is_rotating && is_sending_newest) {
        throw InputError("the next step is retire: epoch {} is still accepted",
                         master.epochs.front().epoch);
      }
      if (!is_rotating) {
        master.epochs.push_back({.epoch = static_cast<std::uint8_t>(master.sending_epoch + 1),
                                 .secret = generate_master_secret(),
                                 .scheme = scheme});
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
  const KeyRing master{1, {{.epoch = 1, .secret = master_secret, .scheme = KeyScheme::individual}}};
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
  advance_master_keys(master, step, master.get_sending_scheme());
  return list_key_epochs(master) == epochs;
}

KeyRing apply_rotation_step(const std::filesystem::path& deployment, RotationStep step,
                            KeyScheme scheme) {
  const std::vector<NodeId> nodes = load_node_counts(deployment).list_nodes();
  KeyRing master = load_master_keys(deployment);
  advance_master_keys(master, step, scheme);
  // In this order, every directory can be loaded at every instant, and no node has a secret that
  // the authority could lose.
  write_file_durably(get_master_path(deployment),
                     as_byte_view(format_secrets(master, master_owner)));
  // A controller of release 0.2 reads its certificate only at its start.
  if (master.epochs.back().scheme == KeyScheme::individual) {
    apply_tls_rotation_step(deployment, step);
  }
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
