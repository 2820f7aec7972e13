#include "admin/config/key_files.hpp"

#include <algorithm>

#include "admin/config/file_names.hpp"
#include "base/codec.hpp"
#include "base/files.hpp"
#include "base/hex.hpp"
#include "base/toml_file/toml_file.hpp"
#include "scheme/protocol/digest.hpp"

namespace ras {
namespace {

constexpr int secrets_format = 1;
constexpr std::uint8_t public_keys_format = 1;

struct PublicKeys {
  std::uint8_t epoch = 0;
  PublicKey controller{};
  std::vector<PublicKey> detectors;
  std::vector<PublicKey> substations;

  RAS_FIELDS(epoch, controller, detectors, substations)
};

KeyEpoch parse_epoch(const TomlValue& table) {
  table.check_keys({"epoch", "secret"});
  KeyEpoch epoch{table.get("epoch").as_integer<std::uint8_t>()};
  const auto secret = parse_hex(table.get("secret").as_string());
  if (!secret || secret->size() != epoch.secret.size()) {
    table.get("secret").throw_error("must be 64 hexadecimal digits");
  }
  std::ranges::copy(*secret, epoch.secret.begin());
  return epoch;
}

void load_public_keys(const std::filesystem::path& path, KeyEpoch& epoch) {
  const std::string file = read_file(path);
  const auto content = remove_checksum(public_keys_format, as_byte_view(file));
  auto keys = content ? decode<PublicKeys>(*content) : std::nullopt;
  if (!keys || keys->epoch != epoch.epoch) {
    throw InputError("{}: not an intact public key file of format {} for epoch {}", path.string(),
                     public_keys_format, epoch.epoch);
  }
  epoch.controller_public_key = keys->controller;
  epoch.detector_public_keys = std::move(keys->detectors);
  epoch.substation_public_keys = std::move(keys->substations);
}

const PublicKey* find_own_public_key(const KeyEpoch& epoch, NodeId node) {
  if (node.role == Role::controller) {
    return &epoch.controller_public_key;
  }
  const auto& keys =
      node.role == Role::detector ? epoch.detector_public_keys : epoch.substation_public_keys;
  return node.index < keys.size() ? &keys[node.index] : nullptr;
}

}  // namespace

KeyRing load_secrets(const std::filesystem::path& path, std::string_view owner) {
  const TomlFile file(path);
  file.check_format(secrets_format);
  const TomlValue root = file.get_root().check_keys({"format", "owner", "sending_epoch", "key"});
  if (const TomlValue value = root.get("owner"); value.as_string() != owner) {
    value.throw_error(fmt::format("is {}, but this is {}", value.as_string(), owner));
  }
  KeyRing keys{root.get("sending_epoch").as_integer<std::uint8_t>(), {}};
  for (const TomlValue& table : root.get("key").as_array()) {
    keys.epochs.push_back(parse_epoch(table));
  }
  if (std::ranges::count(keys.epochs, keys.sending_epoch, &KeyEpoch::epoch) != 1) {
    root.get("sending_epoch").throw_error("must be the epoch of exactly one [[key]]");
  }
  return keys;
}

KeyRing load_key_ring(const std::filesystem::path& directory, NodeId node) {
  const std::filesystem::path path = directory / file_names::secrets;
  KeyRing keys = load_secrets(path, to_string(node));
  for (KeyEpoch& epoch : keys.epochs) {
    load_public_keys(directory / file_names::get_public_keys(epoch.epoch), epoch);
    const PublicKey* const expected_key = find_own_public_key(epoch, node);
    const SecretKey secret =
        node.role == Role::controller ? derive_node_secret(epoch.secret, node) : epoch.secret;
    if (expected_key != nullptr && *expected_key != derive_public_key(secret)) {
      throw InputError("{}: the secret of epoch {} does not match the public key of {}",
                       path.string(), epoch.epoch, to_string(node));
    }
    if (node.role == Role::substation) {
      // A substation accepts no message from another.
      epoch.substation_public_keys = std::vector<PublicKey>();
    }
  }
  return keys;
}

std::string format_secrets(const KeyRing& keys, std::string_view owner) {
  std::string text = fmt::format("format = {}\nowner = \"{}\"\nsending_epoch = {}\n",
                                 secrets_format, owner, keys.sending_epoch);
  for (const KeyEpoch& epoch : keys.epochs) {
    text +=
        fmt::format("\n[[key]]\nepoch = {}\nsecret = \"{}\"\n", epoch.epoch, to_hex(epoch.secret));
  }
  return text;
}

Bytes encode_public_keys(const KeyEpoch& epoch) {
  const Bytes content =
      encode(PublicKeys{epoch.epoch, epoch.controller_public_key, epoch.detector_public_keys,
                        epoch.substation_public_keys});
  return add_checksum(public_keys_format, content);
}

std::uint32_t derive_deployment_id(const SecretKey& master_secret) {
  return 1 + get_digest_prefix(compute_digest(master_secret)) % INT32_MAX;
}

}  // namespace ras
