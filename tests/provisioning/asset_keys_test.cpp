// How a model change recognizes assets, and what becomes of their exemptions.

#include <random>

#include "controller/state/model_revision.hpp"
#include "tests/provisioning/asset_fixture.hpp"

namespace ras::rasctl {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// The hospital is exempt by the settings alone: every register says that it is not protected.
class KeyedAssets : public AssetFixture {
 protected:
  KeyedAssets() {
    initialize_scheme("Hospital,Town,5,no,H-1\n" + mill);
    change_settings({{"protected_feeders", {0}}, {"inhibited_feeders", {0}}});
  }

  void check_only_exempt_feeder(const std::string& name) const {
    EXPECT_THAT(list_names(settings.protected_feeders), ElementsAre(name));
    EXPECT_THAT(list_names(settings.inhibited_feeders), ElementsAre(name));
    EXPECT_THAT(settings.unclassified_feeders, IsEmpty());
  }

  const std::string mill = "Mill,Town,5,no,M-1\n";
};

TEST_F(KeyedAssets, AFeederThatMovesInTwoCommitsKeepsItsExemptions) {
  commit_register(mill);
  commit_register(mill + "General,City,5,no,h-1\nHospital,Port,5,no,X-1");
  check_only_exempt_feeder("City/General");
  EXPECT_EQ(get_asset_key(model, 2), "H-1");
}

TEST_F(KeyedAssets, ARenameKeepsTheIdAndASwapOfBaysDoesNot) {
  commit_register("General,Town,5,no,H-1\n" + mill);
  EXPECT_EQ(model.feeders.size(), 2);
  check_only_exempt_feeder("Town/General");
  commit_register("Mill,Town,5,no,H-1\nGeneral,Town,5,no,M-1");
  EXPECT_EQ(model.feeders.size(), 4);
  check_only_exempt_feeder("Town/Mill");
}

TEST_F(KeyedAssets, AnAssetThatTakesOverABayInheritsNothing) {
  commit_register(mill + "Hospital,Town,5,no,X-1\nHospital,City,5,no,H-1");
  check_only_exempt_feeder("City/Hospital");
}

TEST_F(KeyedAssets, AModelRollbackNeitherLiftsNorRevivesAnExemption) {
  const GridModel first = model;
  commit_register(mill + "General,City,5,no,H-1");
  const GridModel moved = model;
  commit_model(restore_model(model, first));
  check_only_exempt_feeder("Town/Hospital");
  change_settings({{"inhibited_feeders", Json::array()}});
  commit_model(restore_model(model, moved));
  EXPECT_THAT(list_names(settings.protected_feeders), ElementsAre("City/General"));
  EXPECT_THAT(settings.inhibited_feeders, IsEmpty());
}

TEST_F(KeyedAssets, ARegisterWithoutTheColumnKeepsTheKeys) {
  const std::string expected = format_grid(model);
  commit_register("Mill,Town,5\nHospital,Town,5", "feeder,substation,load_mw");
  EXPECT_EQ(format_grid(model), expected);
}

TEST_F(KeyedAssets, AChangedOrRepeatedKeyIsRefused) {
  EXPECT_THAT([&] { commit_register(mill + "Hospital,Town,5,no,H-01"); },
              throws_input_error("'Town/Hospital' has the asset_key 'H-1' in service, but 'H-01'"));
  EXPECT_THAT([&] { commit_register(mill + "Hospital,Town,5,no,m-1"); },
              throws_input_error("feeders.csv:3: asset_key is 'm-1', as on line 2"));
  EXPECT_THAT([&] { commit_register(mill, keyed_header, {"asset:H-1=M-1"}); },
              throws_input_error("feeder 1 already has the asset_key"));
  commit_register(mill + "Hospital,Town,5,no,H-01", keyed_header, {"asset:H-1=H-01"});
  EXPECT_EQ(get_asset_key(model, 0), "H-01");
  check_only_exempt_feeder("Town/Hospital");
}

TEST_F(KeyedAssets, ANewAssetIsProtectedUntilItIsClassified) {
  commit_register("Hospital,Town,5,no,H-1\n" + mill + "Dock,Port,5,,D-1\nQuay,Port,5,no,Q-1");
  EXPECT_THAT(list_names(settings.unclassified_feeders), ElementsAre("Port/Dock"));
  EXPECT_THAT(list_names(settings.protected_feeders), ElementsAre("Town/Hospital", "Port/Dock"));
  const Settings unclassified = settings;
  change_settings({{"protected_feeders", {0}}});
  check_only_exempt_feeder("Town/Hospital");
  settings = unclassified;
  change_settings({{"protected_feeders", {{"D-1", true}}}});
  EXPECT_THAT(settings.protected_feeders, ElementsAre(0, 2));
  EXPECT_THAT(settings.unclassified_feeders, IsEmpty());
}

TEST_F(KeyedAssets, OnlyItsKeyLiftsTheExemptionOfARetiredAsset) {
  commit_register(mill);
  change_settings({{"protected_feeders", Json::array()}});
  EXPECT_THAT(settings.protected_feeders, ElementsAre(0));
  const NameIndex feeders = NameIndex::index_feeders(model);
  for (const char* const text : {"0", "Hospital", "Town/Hospital"}) {
    EXPECT_THAT([&] { feeders.resolve_asset(text); }, throws_input_error("feeder 0 is retired"));
  }
  Settings changed = settings;
  set_exemption(feeders.resolve_asset("asset:h-1"), &Settings::protected_feeders, false, changed);
  change_settings(make_settings_patch(model, settings, changed));
  EXPECT_THAT(settings.protected_feeders, IsEmpty());
  EXPECT_THAT(settings.inhibited_feeders, ElementsAre(0));
}

TEST_F(KeyedAssets, AChangeByARetiredIdOrAnUnknownKeyIsRefused) {
  commit_register("Hospital,Town,5,no,H-1\nMill,City,5,no,M-1");
  EXPECT_THAT(
      [&] {
        change_settings({{"protected_feeders", {0, 1}}});
      },
      throws_input_error("feeder 1 is retired; its asset 'M-1' is now feeder 2"));
  EXPECT_THAT(
      [&] {
        change_settings({{"protected_feeders", {{"M-2", true}}}});
      },
      throws_input_error("no feeder has the asset_key \"M-2\""));
}

TEST_F(KeyedAssets, AnImportFindsAnAssetByItsKey) {
  commit_register(mill + "General,City,5,no,H-1");
  const auto resolve_row = [&](const std::string& text) {
    const Register& kind = get_feeder_register();
    return kind.resolve_rows({text, "a.csv", kind.columns}, model).front();
  };
  EXPECT_EQ(resolve_row("Asset ID;Protected\nh-1;yes"), 2);
  EXPECT_EQ(resolve_row("id,feeder,substation,asset_key\n0,Hospital,Town,H-1"), 2);
  EXPECT_THAT([&] { resolve_row("feeder,asset_key\nMill,H-1"); },
              throws_input_error("the row names feeder 1, whose key is 'M-1'"));
  EXPECT_THAT([&] { resolve_row("feeder,asset_key\nMill,M-2"); },
              throws_input_error("feeder 1 has the key 'M-1'"));
  EXPECT_THAT([&] { resolve_row("asset_key,protected\nM-2,no"); },
              throws_input_error("no feeder has that key"));
}

/// A deployment from before there were keys.
class UnkeyedAssets : public AssetFixture {
 protected:
  UnkeyedAssets() {
    initialize_scheme("Hospital,Town,5,no\nMill,Town,5,no");
    change_settings({{"protected_feeders", {0}}});
  }
};

TEST_F(UnkeyedAssets, HaveKeysWithNoChangeOfTheirFile) {
  EXPECT_EQ(get_asset_key(model, 1), "feeder-1");
  EXPECT_THAT(format_grid(model), testing::Not(testing::HasSubstr("asset_key")));
  EXPECT_EQ(format_grid(merge_model(model, fill_asset_keys(model))), format_grid(model));
}

TEST_F(UnkeyedAssets, AdoptSuppliedKeysThatOutlastARollback) {
  const GridModel first = model;
  commit_register("Hospital,City,5,no,feeder-0\nMill,Town,5,no");
  commit_register("Hospital,City,5,no,H-1\nMill,Town,5,no,M-1");
  EXPECT_EQ(model.feeders.size(), 3);
  commit_model(restore_model(model, first));
  EXPECT_EQ(get_asset_key(*decode_model(encode_model(model)), 0), "H-1");
  EXPECT_THAT(list_names(settings.protected_feeders), ElementsAre("Town/Hospital"));
}

TEST_F(UnkeyedAssets, AnUnidentifiedFeederIsUnclassifiedWhileAnExemptOneIsRetired) {
  commit_register("Mill,Town,5,no");
  commit_register("Mill,Town,5,no\nGeneral,City,5,no\nClinic,City,5,no,C-1");
  EXPECT_THAT(list_names(settings.unclassified_feeders),
              ElementsAre("City/General", "City/Clinic"));
  EXPECT_THAT(settings.protected_feeders, ElementsAre(0, 2, 3));
  change_settings(
      {{"protected_feeders", {{"feeder-0", false}, {"feeder-2", false}, {"C-1", false}}}});
  commit_register("Mill,Town,5,no\nDock,Port,5,no");
  EXPECT_THAT(settings.protected_feeders, IsEmpty());
}

TEST_F(UnkeyedAssets, ARollbackOfAMoveThatHasNoKeyArmsNoExemptLoad) {
  const GridModel first = model;
  change_settings({{"protected_feeders", Json::array()}});
  commit_register("Hospital,City,5,no\nMill,Town,5,no");
  change_settings({{"inhibited_feeders", {2}}});
  commit_model(restore_model(model, first));
  EXPECT_THAT(list_names(settings.protected_feeders), ElementsAre("Town/Hospital"));
}

TEST_F(UnkeyedAssets, AGeneratedKeyIsNeverThatOfAnotherAsset) {
  initialize_scheme("Mill,Town,5,no,feeder-1\nDock,Port,5,no,\nQuay,Port,5,no,feeder-3");
  commit_register("Mill,Town,5,no\nDock,Port,5,no\nPier,Port,5,no");
  EXPECT_EQ(AssetIndex(model).get_assets().size(), 4);
}

TEST_F(AssetFixture, RandomChangesKeepEachAssetsExemption) {
  const std::vector<std::string> keys = {"A", "B", "C", "D"};
  std::vector<std::string> bays = {"1,Town", "2,Town", "3,Town", "1,City", "2,City", "1,Port"};
  for (std::uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    initialize_scheme("1,Town,5,no,A\n2,Town,5,no,B\n1,City,5,no,C\n1,Port,5,no,D");
    std::vector<GridModel> revisions = {model};
    std::map<std::string, bool> is_protected;
    for (int step = 0; step < 30; ++step) {
      const std::string& key = keys[random() % keys.size()];
      is_protected[key] = random() % 2 == 0;
      change_settings({{"protected_feeders", {{key, is_protected[key]}}}});
      std::ranges::shuffle(bays, random);
      std::string rows;
      for (std::size_t index = 0; index < keys.size(); ++index) {
        rows += index == 0 || random() % 4 > 0 ? bays[index] + ",5,no," + keys[index] + "\n" : "";
      }
      try {
        random() % 4 == 0
            ? commit_model(restore_model(model, revisions[random() % revisions.size()]))
            : commit_register(rows);
      } catch (const InputError& error) {
        ASSERT_THAT(error.what(), testing::HasSubstr("first retire the feeder")) << seed;
      }
      revisions.push_back(model);
      for (FeederId id = 0; id < model.feeders.size(); ++id) {
        ASSERT_EQ(std::ranges::binary_search(settings.protected_feeders, id),
                  is_protected[get_asset_key(model, id)])
            << "seed " << seed << ", step " << step;
      }
    }
    EXPECT_GT(model.feeders.size(), 2 * keys.size());
  }
}

}  // namespace
}  // namespace ras::rasctl
