#include "config/key_files.hpp"

#include <sodium.h>

#include <algorithm>

#include "base/codec.hpp"
#include "base/files.hpp"
#include "base/hex.hpp"
#include "base/toml_file/toml_file.hpp"
#include "config/file_names.hpp"
#include "scheme/protocol/digest.hpp"
#include "scheme/protocol/node_keys.hpp"

namespace ras {
namespace {

constexpr int secrets_format = 1;
constexpr std::uint8_t public_keys_format = 1;

constexpr std::string_view individual_scheme_name = "individual";

using Nonce = std::array<std::uint8_t, crypto_secretbox_NONCEBYTES>;

struct PublicKeys {
  static constexpr std::size_t min_field_count = 4;

  std::uint8_t epoch = 0;
  PublicKey controller{};
  std::vector<PublicKey> detectors;
  std::vector<PublicKey> substations;
  std::vector<PublicKey> controllers;
  /// In a controller's file: its PairKeys, encrypted for it alone.
  Bytes sealed_pair_keys;

  RAS_FIELDS(epoch, controller, detectors, substations, controllers, sealed_pair_keys)
};

/// The epoch's secret and the numbers of nodes determine the pair keys, so a nonce never covers two
/// contents.
Nonce make_nonce(const KeyEpoch& epoch) {
  Nonce nonce{};
  std::ranges::copy(
      encode(std::tuple(epoch.controller_public_keys.size(), epoch.detector_public_keys.size(),
                        epoch.substation_public_keys.size())),
      nonce.begin());
  return nonce;
}

Bytes seal_pair_keys(const KeyEpoch& epoch) {
  const Bytes content = encode(epoch.pair_keys);
  Bytes sealed(content.size() + crypto_secretbox_MACBYTES);
  crypto_secretbox_easy(sealed.data(), content.data(), content.size(), make_nonce(epoch).data(),
                        derive_storage_key(epoch.secret).data());
  return sealed;
}

std::optional<PairKeys> open_pair_keys(const KeyEpoch& epoch, const Bytes& sealed) {
  if (sealed.size() <= crypto_secretbox_MACBYTES) {
    return std::nullopt;
  }
  Bytes content(sealed.size() - crypto_secretbox_MACBYTES);
  return crypto_secretbox_open_easy(content.data(), sealed.data(), sealed.size(),
                                    make_nonce(epoch).data(),
                                    derive_storage_key(epoch.secret).data()) == 0
             ? decode<PairKeys>(content)
             : std::nullopt;
}

KeyEpoch parse_epoch(const TomlValue& table) {
  table.check_keys({"epoch", "secret", "scheme"});
  KeyEpoch epoch{table.get("epoch").as_integer<std::uint8_t>()};
  const auto secret = parse_hex(table.get("secret").as_string());
  if (!secret || secret->size() != epoch.secret.size()) {
    table.get("secret").throw_error("must be 64 hexadecimal digits");
  }
  std::ranges::copy(*secret, epoch.secret.begin());
  if (const auto scheme = table.find("scheme")) {
    if (scheme->as_string() != individual_scheme_name) {
      scheme->throw_error(fmt::format("must be \"{}\" or absent", individual_scheme_name));
    }
    epoch.scheme = KeyScheme::individual;
  }
  return epoch;
}

/// Returns PublicKeys::sealed_pair_keys.
Bytes load_public_keys(const std::filesystem::path& path, KeyEpoch& epoch) {
  const std::string file = read_file(path);
  const auto content = remove_checksum(public_keys_format, as_byte_view(file));
  auto keys = content ? decode<PublicKeys>(*content) : std::nullopt;
  if (!keys || keys->epoch != epoch.epoch) {
    throw InputError("{}: not an intact public key file of format {} for epoch {}", path.string(),
                     public_keys_format, epoch.epoch);
  }
  if (keys->controllers.empty() != (epoch.scheme == KeyScheme::shared)) {
    throw InputError("{}: not for the scheme that {} gives epoch {}", path.string(),
                     file_names::secrets, epoch.epoch);
  }
  epoch.controller_public_key = keys->controller;
  epoch.controller_public_keys = std::move(keys->controllers);
  epoch.detector_public_keys = std::move(keys->detectors);
  epoch.substation_public_keys = std::move(keys->substations);
  return std::move(keys->sealed_pair_keys);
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
    const std::filesystem::path public_path = directory / file_names::get_public_keys(epoch.epoch);
    const Bytes sealed_pair_keys = load_public_keys(public_path, epoch);
    const PublicKey* const expected_key = epoch.find_public_key(node);
    if (expected_key != nullptr &&
        *expected_key != derive_public_key(epoch.get_node_secret(node))) {
      throw InputError("{}: the secret of epoch {} does not match the public key of {}",
                       path.string(), epoch.epoch, to_string(node));
    }
    if (node.role == Role::controller && epoch.scheme == KeyScheme::individual) {
      auto pair_keys = open_pair_keys(epoch, sealed_pair_keys);
      if (!pair_keys) {
        throw InputError("{}: written for another node than {}", public_path.string(),
                         to_string(node));
      }
      epoch.pair_keys = std::move(*pair_keys);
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
    if (epoch.scheme == KeyScheme::individual) {
      text += fmt::format("scheme = \"{}\"\n", individual_scheme_name);
    }
  }
  return text;
}

Bytes encode_public_keys(const KeyEpoch& epoch) {
  const Bytes content =
      encode(PublicKeys{epoch.epoch, epoch.controller_public_key, epoch.detector_public_keys,
                        epoch.substation_public_keys, epoch.controller_public_keys,
                        epoch.pair_keys == PairKeys{} ? Bytes() : seal_pair_keys(epoch)});
  return add_checksum(public_keys_format, content);
}

std::uint32_t derive_deployment_id(const SecretKey& master_secret) {
  return 1 + get_digest_prefix(compute_digest(master_secret)) % INT32_MAX;
}

}  // namespace ras
