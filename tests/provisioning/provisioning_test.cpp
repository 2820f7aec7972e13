#include <gmock/gmock.h>

#include <fstream>

#include "admin/provisioning/certificates.hpp"
#include "admin/provisioning/deployment_update.hpp"
#include "admin/provisioning/deployment_users.hpp"
#include "admin/provisioning/inventory.hpp"
#include "admin/provisioning/key_rotation.hpp"
#include "admin/provisioning/mapping_update.hpp"
#include "base/files.hpp"
#include "base/hex.hpp"
#include "config/data_directory.hpp"
#include "grid/change/node_equipment.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan_file.hpp"
#include "scheme/protocol/envelope.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/input_errors.hpp"
#include "tests/support/known_bugs.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

constexpr NodeId controller{Role::controller, 1};
constexpr NodeId detector{Role::detector, 1};
constexpr NodeId substation{Role::substation, 3};

std::string replace_first(std::string text, std::string_view from, std::string_view to) {
  return text.replace(text.find(from), from.size(), to);
}

class Provisioning : public testing::Test {
 protected:
  DeploymentPlan load_plan(const std::string& inventory) {
    std::ofstream(directory.get_path() / "inventory.toml") << inventory;
    return load_inventory(directory.get_path() / "inventory.toml", grid);
  }
  void provision() { provision_deployment(grid, make_default_settings(grid), plan, deployment); }
  fs::path get_file(NodeId node, const char* name = "node.toml") const {
    return get_node_directory(deployment, node) / name;
  }
  KeyRing load_keys(NodeId node) const { return load_node_config(get_file(node)).keys; }

  TemporaryDirectory directory;
  fs::path deployment = directory.get_path() / "deployment";
  GridModel grid = sim::generate_grid({24, 3, 96, 8}, 1);
  DeploymentPlan plan = load_plan(format_inventory_template(grid));
};

bool is_accepted(NodeId sender, const KeyRing& sender_keys, NodeId receiver,
                 const KeyRing& receiver_keys, const Message& message) {
  Bytes datagram;
  Authenticator(sender, sender_keys).seal(Destination::to_node(receiver), message, datagram);
  return std::holds_alternative<ReceivedMessage>(
      Authenticator(receiver, receiver_keys).open(datagram));
}

TEST_F(Provisioning, TimingSettingsAreValidatedAndReachEveryNode) {
  const std::string inventory = format_inventory_template(grid);
  EXPECT_THAT([&] { load_plan(replace_first(inventory, "delay_ms = 80", "delay_ms = 95")); },
              testing::ThrowsMessage<InputError>(
                  testing::HasSubstr("trip_deadline_ms is 100, but must be from 105")));
  plan = load_plan(replace_first(inventory, "delay_ms = 80", "delay_ms = 15"));
  provision();
  timing::configure({});
  for (const NodeId node : {controller, detector, substation}) {
    EXPECT_EQ(load_node_config(get_file(node)).layout.timing, timing::Settings{.max_delay = 15ms});
  }
}

TEST_F(Provisioning, NodeAdoptsAnUnmarkedDataDirectoryAndRefusesAnotherDeployments) {
  provision();
  NodeConfig config = load_node_config(get_file(substation));
  config.data_directory = directory.get_path();
  claim_data_directory(config);
  deployment += "2";
  provision();
  NodeConfig other = load_node_config(get_file(substation));
  other.data_directory = config.data_directory;
  EXPECT_THROW(claim_data_directory(other), InputError);
  EXPECT_NO_THROW(claim_data_directory(config));
}

TEST_F(Provisioning, FieldNodeRefusesAnotherNodesDataDirectory) {
  provision();
  NodeConfig config = load_node_config(get_file(substation));
  config.data_directory = directory.get_path() / "data";
  claim_data_directory(config);
  for (const NodeId node :
       {NodeId{Role::substation, substation.index + 1}, NodeId{Role::detector, substation.index}}) {
    NodeConfig other = config;
    other.node = node;
    EXPECT_THROW(claim_data_directory(other), InputError) << to_string(node);
  }
  EXPECT_TRUE(claim_data_directory(config));
}

class SecondProvisioning : public Provisioning {
 protected:
  void SetUp() override {
    Provisioning::SetUp();
    provision();
    config = load_node_config(get_file(substation));
    config.data_directory = directory.get_path() / "data";
    claim_data_directory(config);
  }

  void claim_after_provisioning() {
    deployment += "2";
    plan = load_plan(format_inventory_template(grid));
    provision();
    NodeConfig second = load_node_config(get_file(substation));
    second.data_directory = config.data_directory;
    second.layout.deployment_id = config.layout.deployment_id;
    claim_data_directory(second);
  }

  NodeConfig config;
};

TEST_F(SecondProvisioning, UpgradedSubstationAcceptsItsFirstOrderAfterAWrongOne) {
  ASSERT_TRUE(fs::remove(config.data_directory / "first_feeders.bin"));
  const auto is_reversed_order_accepted = [&] {
    std::ranges::reverse(grid.feeders);
    try {
      claim_after_provisioning();
    } catch (const InputError&) {
      return false;
    }
    return true;
  };
  is_reversed_order_accepted();
  EXPECT_TRUE(is_reversed_order_accepted());
}

TEST_F(SecondProvisioning, SubstationWithACopiedIdRefusesTheDataOfRenumberedFeeders) {
  std::ranges::reverse(grid.feeders);
  EXPECT_THROW(claim_after_provisioning(), InputError);
  std::ranges::reverse(grid.feeders);
  std::string& first_name = grid.feeders[config.feeders.at(0).feeder].name;
  first_name = "Mill";
  EXPECT_NO_THROW(claim_after_provisioning());
  std::swap(first_name, grid.feeders[config.feeders.at(1).feeder].name);
  EXPECT_THROW(claim_after_provisioning(), InputError);
  fs::resize_file(config.data_directory / "first_feeders.bin", 3);
  EXPECT_NO_THROW(claim_after_provisioning());
}

class Reinstatement : public Provisioning {
 protected:
  void SetUp() override { provision(); }

  StationLanConfig load_mapping(NodeId node) const {
    return load_station_lan_config(get_file(node, "station_lan.toml"));
  }

  void save_mapping(NodeId node, const StationLanConfig& mapping) const {
    std::ofstream(get_file(node, "station_lan.toml")) << format_station_lan_config(mapping);
  }

  /// Returns the notes.
  std::vector<std::string> provision_retirement(bool& is_retired, bool value) {
    is_retired = value;
    return update_deployment(deployment, {++revision, {}, grid, make_default_settings(grid)},
                             load_plan(format_inventory_template(grid)),
                             [] { return std::vector<GridModel>{}; });
  }

  /// Moves the second feeder's point into the data set of the first. Returns that subscription.
  Subscription commission_shared_data_set() const {
    StationLanConfig mapping = load_mapping(substation);
    Subscription& block = mapping.subscriptions.at(0);
    block.member_count = 6;
    block.points.push_back({mapping.subscriptions.at(1).points.at(0).point, 3, 0.001, 4, {2}});
    mapping.subscriptions.erase(mapping.subscriptions.begin() + 1);
    save_mapping(substation, mapping);
    return mapping.subscriptions.at(0);
  }

  /// Revision 10 precedes revision 9 as text.
  std::uint64_t revision = 8;
};

TEST_F(Reinstatement, ReinstatedContingencyKeepsItsCommissionedMapping) {
  const auto site = std::ranges::find_if(
      plan.nodes, [](const NodePlan& node) { return node.station_lan.elements.size() > 1; });
  ASSERT_NE(site, plan.nodes.end());
  const ContingencyId id = site->station_lan.elements.front().contingency;
  for (const double scale : {-1.0, -2.0}) {
    StationLanConfig expected = load_mapping(site->node);
    for (Subscription& block : expected.subscriptions) {
      if (RelayMapping& relay = block.relays.at(0);
          relay.contingency == id && relay.members[RelayInput::value]) {
        relay.scale = scale;
      }
    }
    std::ranges::find(expected.elements, id, &ElementSettings::contingency)->pickup_mw += 1;
    save_mapping(site->node, expected);
    expected = load_mapping(site->node);
    provision_retirement(grid.contingencies[id].is_retired, true);
    ASSERT_FALSE(
        list_mapped_points(load_mapping(site->node)).contains({PointKind::contingency, id}));
    provision_retirement(grid.contingencies[id].is_retired, false);
    const StationLanConfig mapping = load_node_config(get_file(site->node)).station_lan;
    EXPECT_THAT(mapping.subscriptions, testing::UnorderedElementsAreArray(expected.subscriptions));
    EXPECT_THAT(mapping.elements, testing::UnorderedElementsAreArray(expected.elements));
  }
}

TEST_F(Reinstatement, LineReinstatedWithOneWatchedEndGetsThePowerLossDelay) {
  const auto has_delay = [](const ElementSettings& settings) {
    return settings.power_loss_delay.has_value();
  };
  const auto site = std::ranges::find_if(plan.nodes, [&](const NodePlan& node) {
    return node.station_lan.elements.size() > 1 &&
           std::ranges::any_of(node.station_lan.elements, has_delay);
  });
  ASSERT_NE(site, plan.nodes.end());
  StationLanConfig mapping = load_mapping(site->node);
  ElementSettings& settings = *std::ranges::find_if(mapping.elements, has_delay);
  settings.pickup_mw += 1;
  const ElementSettings expected = settings;
  // As for a line with detectors at both ends.
  settings.power_loss_delay.reset();
  save_mapping(site->node, mapping);
  provision_retirement(grid.contingencies[expected.contingency].is_retired, true);
  provision_retirement(grid.contingencies[expected.contingency].is_retired, false);
  EXPECT_THAT(load_mapping(site->node).elements, testing::Contains(expected));
}

TEST_F(Reinstatement, ElementReinstatedWithOneRelayGetsNoPowerLossDelay) {
  const auto has_delay = [](const ElementSettings& settings) {
    return settings.power_loss_delay.has_value();
  };
  const auto site = std::ranges::find_if(plan.nodes, [&](const NodePlan& node) {
    return node.station_lan.elements.size() > 1 &&
           std::ranges::any_of(node.station_lan.elements, has_delay);
  });
  ASSERT_NE(site, plan.nodes.end());
  StationLanConfig mapping = load_mapping(site->node);
  ElementSettings& settings = *std::ranges::find_if(mapping.elements, has_delay);
  settings.pickup_mw += 1;
  settings.power_loss_delay.reset();
  const ElementSettings expected = settings;
  std::erase_if(mapping.subscriptions, [&](const Subscription& block) {
    return block.relays.at(0).contingency == expected.contingency && block.relays.at(0).relay > 0;
  });
  save_mapping(site->node, mapping);
  provision_retirement(grid.contingencies[expected.contingency].is_retired, true);
  provision_retirement(grid.contingencies[expected.contingency].is_retired, false);
  EXPECT_THAT(load_mapping(site->node).elements, testing::Contains(expected));
}

TEST_F(Reinstatement, ReinstatedFeederReturnsToASharedDataSet) {
  const Subscription shared = commission_shared_data_set();
  const StationLanConfig expected = load_mapping(substation);
  bool& is_retired = grid.feeders[shared.points.at(1).point.index].is_retired;
  provision_retirement(is_retired, true);
  std::ofstream(get_file(substation, "station_lan.toml.before-99")) << "format";
  EXPECT_THAT(provision_retirement(is_retired, false),
              testing::Contains(testing::HasSubstr("its earlier mapping again")));
  EXPECT_EQ(load_node_config(get_file(substation)).station_lan, expected);
}

TEST_F(Reinstatement, ReinstatedFeederTakesNoSignalOfAnotherOrOfAChangedDataSet) {
  const StationLanConfig standard = load_mapping(substation);
  for (const bool is_reassigned : {true, false}) {
    save_mapping(substation, standard);
    const PointId point = commission_shared_data_set().points.at(1).point;
    provision_retirement(grid.feeders[point.index].is_retired, true);
    StationLanConfig edited = load_mapping(substation);
    Subscription& block = edited.subscriptions.at(0);
    if (is_reassigned) {
      block.points.at(0).value = 3;
    } else {
      ++block.block.revision;
    }
    save_mapping(substation, edited);
    EXPECT_THAT(provision_retirement(grid.feeders[point.index].is_retired, false),
                testing::Contains(testing::HasSubstr("has the standard mapping")));
    const StationLanConfig mapping = load_node_config(get_file(substation)).station_lan;
    EXPECT_EQ(mapping.subscriptions.at(0), block);
    EXPECT_TRUE(list_mapped_points(mapping).contains(point));
  }
}

TEST_F(Provisioning, EveryNodeLoadsWhatWasPlanned) {
  provision();
  std::size_t feeder_count = 0;
  for (const NodePlan& node : plan.nodes) {
    const NodeConfig config = load_node_config(get_file(node.node));
    EXPECT_EQ(config.node, node.node);
    EXPECT_EQ(config.wan, node.wan);
    EXPECT_EQ(config.station_lan, node.station_lan);
    EXPECT_TRUE(decode_table_image(as_byte_view(read_file(config.default_table_path))));
    feeder_count += config.feeders.size();
  }
  EXPECT_EQ(feeder_count, grid.feeders.size());
  EXPECT_EQ(load_controller_config(get_file(controller)).api.endpoints.at(4).get_url(),
            "https://10.30.0.5:8443");
}

TEST_F(Provisioning, SubstationHoldsOnlyItsOwnSecret) {
  provision();
  const SecretKey master = load_master_keys(deployment).epochs.at(0).secret;
  EXPECT_EQ(load_keys(substation).epochs.at(0).secret, derive_node_secret(master, substation));
  for (const auto& entry : fs::directory_iterator(get_node_directory(deployment, substation))) {
    EXPECT_THAT(read_file(entry), testing::Not(testing::HasSubstr(to_hex(master))));
  }
  for (const auto& path : {get_file(substation, "secrets.toml"), get_file(controller, "users.toml"),
                           get_file(controller, "private_key.pem"), deployment / "rasctl.toml"}) {
    EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
  EXPECT_EQ(fs::hard_link_count(get_file(substation, "default_table.bin")), plan.nodes.size());
}

TEST_F(Provisioning, OneControllersKeyCannotSignForAnother) {
  provision();
  // A withdrawal needs no certificate, so only the sender's signature decides.
  const BreakerOrder order{BreakerAction::close};
  EXPECT_TRUE(
      is_accepted(controller, load_keys(controller), substation, load_keys(substation), order));
  EXPECT_FALSE(is_accepted({Role::controller, 2}, load_keys(controller), substation,
                           load_keys(substation), order));
}

TEST_F(Provisioning, InterruptedRemovalOfAUserCanBeRepeated) {
  provision();
  UsersFile users = load_deployment_users(deployment);
  users.users.clear();
  fs::remove(get_file(controller, "users.toml"));
  fs::create_directory(get_file(controller, "users.toml"));
  EXPECT_THROW(save_deployment_users(deployment, users), std::system_error);
  EXPECT_NE(load_deployment_users(deployment).find_user("admin"), nullptr);
}

TEST_F(Provisioning, RefusesToOverwriteADeployment) {
  provision();
  EXPECT_THAT([&] { provision(); }, throws_input_error("must be absent or empty"));
  EXPECT_NO_THROW(load_keys(substation));
}

TEST_F(Provisioning, NamesTheFaultInANodeDirectory) {
  provision();
  const auto expect_error = [&](const fs::path& path, const std::string& content,
                                const std::string& message) {
    const std::string original = read_file(path);
    write_file_durably(path, as_byte_view(content));
    EXPECT_THAT([&] { load_keys(substation); }, throws_input_error(message));
    write_file_durably(path, as_byte_view(original));
  };
  const fs::path node_file = get_file(substation);
  const std::string text = read_file(node_file);
  expect_error(node_file, replace_first(text, "zone", "zona"), "node.toml:5: unknown key 'zona'");
  expect_error(node_file, replace_first(text, "= 1", "= 2"), "node.toml:1: format is 2");
  expect_error(node_file, replace_first(text, ":7400", ""), "node.toml:3: listen has");
  expect_error(get_file(substation, "secrets.toml"),
               read_file(get_file({Role::substation, 4}, "secrets.toml")),
               "secrets.toml:2: owner is substation:4, but this is substation:3");
  std::string keys = read_file(get_file(substation, "public_keys_1.bin"));
  keys[50] ^= 1;
  expect_error(get_file(substation, "public_keys_1.bin"), keys, "not an intact public key file");
}

TEST_F(Provisioning, RefusesAMappingOfAnElementThatDoesNotExist) {
  provision();
  const fs::path path = get_file(substation, "station_lan.toml");
  const StationLanConfig standard = load_station_lan_config(path);
  const auto expect_error = [&](const StationLanConfig& mapping) {
    write_file_durably(path, as_byte_view(format_station_lan_config(mapping)));
    EXPECT_THAT([&] { load_keys(substation); }, throws_input_error("999 does not exist"));
  };
  for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                               PointKind::branch_to, PointKind::frequency}) {
    StationLanConfig mapping = standard;
    mapping.subscriptions.back().points.push_back({.point = {kind, 999}, .position = 1});
    expect_error(mapping);
  }
  StationLanConfig mapping = standard;
  mapping.publications.back().feeders.push_back(999);
  expect_error(mapping);
}

TEST_F(Provisioning, RegisteringAUnitAddsItsCommandsAndRequiresItsPosition) {
  provision();
  const NodeId plant{Role::substation, grid.buses[grid.generators[0].bus].substation};
  const NodeConfig earlier = load_node_config(get_file(plant));
  grid.trippable_units = {{UnitId{0}, 0.05, 80}};
  grid.max_generation_trip_mw = 100;
  update_deployment(deployment, {1, {}, grid, make_default_settings(grid)},
                    load_plan(format_inventory_template(grid)),
                    [] { return std::vector<GridModel>{}; });
  const NodeConfig config = load_node_config(get_file(plant));
  EXPECT_EQ(config.units.at(0).response_time, 80ms);
  EXPECT_NE(config.equipment_digest,
            compute_equipment_digests(sim::generate_grid({24, 3, 96, 8}, 1))[plant]);
  StationLanConfig mapping = config.station_lan;
  EXPECT_EQ(
      std::erase_if(mapping.publications, [](const auto& block) { return !block.units.empty(); }),
      2);
  EXPECT_EQ(mapping, earlier.station_lan);

  const auto expect_error = [&](const char* message) {
    write_file_durably(get_file(plant, "station_lan.toml"),
                       as_byte_view(format_station_lan_config(mapping)));
    EXPECT_THAT([&] { load_keys(plant); }, throws_input_error(message));
  };
  expect_error("no publication has the command of unit 0");
  for (Subscription& block : mapping.subscriptions) {
    for (PointMapping& point : block.points) {
      point.position = point.point.kind == PointKind::generator ? std::nullopt : point.position;
    }
  }
  expect_error("generator 0 with a position");
}

TEST_F(Provisioning, SubstationRefusesADamagedSecret) {
  provision();
  const std::string secret = to_hex(load_keys(substation).epochs.at(0).secret);
  const fs::path path = get_file(substation, "secrets.toml");
  const std::string damaged = (secret[0] == '0' ? "1" : "0") + secret.substr(1);
  write_file_durably(path, as_byte_view(replace_first(read_file(path), secret, damaged)));
  EXPECT_THAT([&] { load_keys(substation); }, throws_input_error("does not match the public key"));
}

TEST_F(Provisioning, RefusesAKeyOfUnboundedDepth) {
  provision();
  std::string key;
  for (int part = 0; part < 100'000; ++part) {
    key += "a.";
  }
  // The quotes of a multi-line string must not hide the key.
  for (const std::string& text :
       {key + "a = 1", "[" + key + "a]", "b = {c = '''it's''', " + key + "a = 1}",
        "b = {c = \"\"\"\n\"\"\", " + key + "a = 1}", "b = {c = '''\n#''', " + key + "a = 1}"}) {
    write_file_durably(get_file(substation, "secrets.toml"), as_byte_view(text));
    EXPECT_THAT([&] { load_keys(substation); }, throws_input_error("a key has more than"));
  }
}

TEST_F(Provisioning, NamesTheFaultInAnInventory) {
  const std::string text = format_inventory_template(grid);
  const std::vector<std::pair<std::string, std::string>> cases = {
      {replace_first(text, "10.10.0.2:7400", "10.10.0.1:7402"), ":20: listen needs 10.10.0.1:7402"},
      {replace_first(text, "239.10", "10.10"), ":3: multicast_groups includes 10.10.0.1"},
      {replace_first(text, "side = \"B\"", "side = \"a\""), "a second entry for detector:0"},
      {replace_first(text, "\nname = \"", "\nname = \"Old "), "0 substations of the grid have"},
      {text.substr(0, text.rfind("[[substation]]")), "has no [[substation]] with name"},
  };
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { load_plan(test_case.first); }, throws_input_error(test_case.second));
  }
}

TEST_F(Provisioning, NodesOneRotationStepApartAcceptEachOther) {
  provision();
  const KeyRing original_detector_keys = load_keys(detector);
  const std::vector<std::tuple<NodeId, NodeId, Message>> flows = {
      {detector, substation, EventNotice{}},
      {substation, controller, Telemetry{}},
      {controller, substation, BreakerOrder{BreakerAction::close}}};
  for (const auto step : {RotationStep::accept, RotationStep::send, RotationStep::retire}) {
    std::map<NodeId, KeyRing> before;
    for (const NodeId node : {controller, detector, substation}) {
      before[node] = load_keys(node);
    }
    const KeyRing master = apply_rotation_step(deployment, step);
    for (const auto& [sender, receiver, message] : flows) {
      EXPECT_TRUE(is_accepted(sender, before[sender], receiver, load_keys(receiver), message));
      EXPECT_TRUE(is_accepted(sender, load_keys(sender), receiver, before[receiver], message));
    }
    EXPECT_EQ(apply_rotation_step(deployment, step).epochs.back().secret,
              master.epochs.back().secret);
  }
  EXPECT_FALSE(is_accepted(detector, original_detector_keys, substation, load_keys(substation),
                           EventNotice{}));
  EXPECT_FALSE(fs::exists(get_file(substation, "public_keys_1.bin")));
}

TEST_F(Provisioning, ControllerHasNoMasterSecretAndReadsOnlyItsOwnPairKeys) {
  provision();
  const SecretKey master = load_master_keys(deployment).epochs.at(0).secret;
  for (const auto& file : fs::directory_iterator(get_node_directory(deployment, controller))) {
    EXPECT_EQ(read_file(file.path()).find(to_hex(master)), std::string::npos) << file;
  }
  fs::copy_file(get_file({Role::controller, 2}, "public_keys_1.bin"),
                get_file(controller, "public_keys_1.bin"), fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { load_keys(controller); },
              throws_input_error("public_keys_1.bin: written for another node than controller:1"));
}

TEST_F(Provisioning, RotationReplacesTheTlsKeysOfItsOwnAuthorityOnly) {
  provision();
  const CertifiedKey company = create_certificate_authority();
  const NodeId company_controller{Role::controller, 2};
  const std::string company_certificate = issue_server_certificate(company, "ras2").certificate;
  std::ofstream(get_file(company_controller, "certificate.pem")) << company_certificate;
  std::ofstream(deployment / "ca.pem", std::ios::app) << company.certificate;
  for (int rotation = 0; rotation < 2; ++rotation) {
    const std::string old_authority_key = read_file(deployment / "authority/private_key.pem");
    const std::string old_key = read_file(get_file(controller, "private_key.pem"));
    for (const auto step : {RotationStep::accept, RotationStep::send, RotationStep::retire}) {
      apply_rotation_step(deployment, step);
      EXPECT_EQ(find_certificate(read_file(deployment / "ca.pem"), old_authority_key).has_value(),
                step != RotationStep::retire);
      EXPECT_EQ(read_file(get_file(controller, "private_key.pem")) == old_key,
                step == RotationStep::accept);
    }
    const std::string bundle = read_file(deployment / "ca.pem");
    const auto authority =
        find_certificate(bundle, read_file(deployment / "authority/private_key.pem"));
    EXPECT_EQ(bundle, authority.value() + company.certificate);
    EXPECT_EQ(find_issued_host(*authority, read_file(get_file(controller, "certificate.pem"))),
              plan.api_endpoints[controller.index].host);
    EXPECT_EQ(read_file(get_file(company_controller, "certificate.pem")), company_certificate);
  }
}

TEST_F(Provisioning, RefusesRotationStepsOutOfOrder) {
  provision();
  const auto make_step = [&](RotationStep step) {
    return [this, step] { apply_rotation_step(deployment, step); };
  };
  EXPECT_THAT(make_step(RotationStep::send), throws_input_error("the next step is accept"));
  make_step(RotationStep::accept)();
  EXPECT_THAT(make_step(RotationStep::retire), throws_input_error("the next step is send"));
  make_step(RotationStep::send)();
  EXPECT_THAT(make_step(RotationStep::accept), throws_input_error("the next step is retire"));
}

TEST_F(Reinstatement, ReloadGivesADetectorAnAddedSubstation) {
  NodeConfig config = load_node_config(get_file(detector));
  grid.substations.push_back({"Added", 0});
  grid.buses.push_back({static_cast<SubstationId>(grid.substations.size() - 1)});
  grid.branches.push_back({0, static_cast<BusIndex>(grid.buses.size() - 1), 0.01});
  grid.feeders.push_back({"Added feeder", grid.branches.back().to_bus, 1});
  provision_retirement(grid.feeders.back().is_retired, false);
  ASSERT_EQ(load_node_config(get_file(detector)).layout.substation_count, grid.substations.size());
  reload_keys_and_routes(get_file(detector), config);
  EXPECT_KNOWN_BUG(config.layout.substation_count == grid.substations.size());
}

TEST_F(Provisioning, SubstationNeedsARouteToAnAddedDetectorSite) {
  GridModel earlier = grid;
  const auto site = static_cast<std::uint32_t>(grid.detector_sites.size() - 1);
  earlier.detector_sites.pop_back();
  std::erase_if(earlier.contingencies, [&](const Contingency& item) {
    return item.detector_site == site || item.remote_detector_site == site;
  });
  ASSERT_TRUE(needs_new_routes(earlier, grid, Role::detector, false));
  EXPECT_KNOWN_BUG(needs_new_routes(earlier, grid, Role::substation, false));
}

TEST_F(Reinstatement, ReinstatedFeederRegainsTheCommandMemberThatItsSuccessorHad) {
  const Publication commissioned = load_mapping(substation).publications.at(0);
  const FeederId feeder = commissioned.feeders.at(0);
  const auto successor = static_cast<FeederId>(grid.feeders.size());
  grid.feeders.push_back({"Successor", grid.feeders[feeder].bus, 1});
  provision_retirement(grid.feeders[feeder].is_retired, true);
  StationLanConfig fitted = load_mapping(substation);
  for (Publication& publication : fitted.publications) {
    std::erase(publication.feeders, successor);
    std::ranges::replace(publication.feeders, feeder, successor);
  }
  std::erase_if(fitted.publications, [](const Publication& item) { return item.feeders.empty(); });
  save_mapping(substation, fitted);
  grid.feeders[successor].is_retired = true;
  provision_retirement(grid.feeders[feeder].is_retired, false);
  EXPECT_KNOWN_BUG(load_mapping(substation).publications.at(0) == commissioned);
}

}  // namespace
}  // namespace ras
