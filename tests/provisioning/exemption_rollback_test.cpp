// A rollback of the settings, and the recovery of a model after a restore from a backup.

#include "controller/state/model_history.hpp"
#include "tests/provisioning/asset_fixture.hpp"

namespace ras::rasctl {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Model revision N has settings revision N. Each revision has another gain_scale.
class ExemptionRollback : public AssetFixture {
 protected:
  ExemptionRollback() {
    initialize_scheme(mill + "Hospital,Town,5,no,H-1");
    store_revision();
  }

  void store_revision() {
    const std::uint64_t revision = history.settings.size();
    settings.gain_scale = 1 + 0.1 * static_cast<double>(revision);
    history.models.push_back(std::make_shared<const ModelRevision>(
        ModelRevision{.revision = revision,
                      .settings_revision = revision,
                      .grid = std::make_shared<const GridModel>(model)}));
    history.settings.push_back(
        std::make_shared<const SettingsRevision>(SettingsRevision{revision, {}, settings}));
  }

  void commit_revision(const std::string& rows, const Json& patch = Json::object()) {
    commit_register(mill + rows);
    change_settings(patch);
    store_revision();
  }

  void expire_first_change() {
    history.expired_models.push_back(std::make_shared<const ExpiredModel>(
        make_expired_model(*history.models.at(1), *history.models.at(2)->grid)));
    history.models.erase(history.models.begin() + 1);
  }

  /// The settings that a replica of any build has after the rollback.
  Settings roll_back_to(std::uint64_t revision) const {
    OperatorCommand command = RollBackSettings{history.settings.back()->revision, revision};
    resolve_rollback(history, command);
    const auto* const change = std::get_if<ChangeSettings>(&command);
    const SettingsRevision& target = *history.settings.at(revision);
    Settings result = change != nullptr ? change->settings : restore_settings(history, target);
    EXPECT_EQ(result.gain_scale, target.settings.gain_scale);
    return result;
  }

  const std::string mill = "Mill,Town,5,no,M-1\n";
  const Json protection = {{"protected_feeders", {{"H-1", true}}}};
  const Json inhibit = {{"inhibited_feeders", {{"H-1", true}}}};
  History history;
};

TEST_F(ExemptionRollback, RollbackToAnExpiredModelKeepsTheProtection) {
  commit_revision("Hospital,City,5,no,H-1", protection);
  commit_revision("Hospital,Town,5,no,H-1");
  expire_first_change();
  EXPECT_THAT(list_names(roll_back_to(1).protected_feeders), ElementsAre("Town/Hospital"));
}

TEST_F(ExemptionRollback, RollbackToAnExpiredModelAddsNoInhibit) {
  commit_revision("Hospital,City,5,no,H-1", inhibit);
  commit_revision("Hospital,Port,5,no,H-1", {{"inhibited_feeders", Json::array()}});
  expire_first_change();
  EXPECT_THAT(roll_back_to(1).inhibited_feeders, IsEmpty());
}

TEST_F(ExemptionRollback, RollbackKeepsTheProtectionOfARenamedFeeder) {
  commit_revision("Hospital,City,5,no,H-1", protection);
  commit_revision("Hospital,Town,5,no,H-1");
  commit_revision("General,Town,5,no,H-1");
  EXPECT_THAT(list_names(roll_back_to(1).protected_feeders), ElementsAre("Town/General"));
}

TEST_F(ExemptionRollback, RollbackKeepsTheProtectionOfAReinstatedFeeder) {
  commit_revision("");
  commit_revision("Hospital,Town,5,no,H-1", protection);
  EXPECT_THAT(list_names(roll_back_to(1).protected_feeders), ElementsAre("Town/Hospital"));
}

TEST_F(ExemptionRollback, RollbackKeepsALaterInhibitWithOrWithoutAMove) {
  commit_revision("Hospital,Town,5,no,H-1", inhibit);
  EXPECT_THAT(list_names(roll_back_to(0).inhibited_feeders), ElementsAre("Town/Hospital"));
  // The replay of a rollback that an earlier build has logged must not change.
  EXPECT_THAT(restore_settings(history, *history.settings.front()).inhibited_feeders, IsEmpty());
  commit_revision("Hospital,City,5,no,H-1");
  EXPECT_THAT(list_names(roll_back_to(0).inhibited_feeders), ElementsAre("City/Hospital"));
}

TEST_F(ExemptionRollback, ARecoveredModelHasTheExemptionsOfTheBackupAndOfTheFiles) {
  const GridModel backup_model = model;
  const Settings backup_settings = apply_settings_change(model, settings, inhibit);
  commit_revision("General,City,5,no,H-1", {{"protected_feeders", {0}}});
  const Settings recovered = recover_settings(backup_model, model, backup_settings, settings);
  EXPECT_THAT(list_names(recovered.inhibited_feeders), ElementsAre("City/General"));
  EXPECT_THAT(list_names(recovered.protected_feeders), ElementsAre("Town/Mill"));
}

}  // namespace
}  // namespace ras::rasctl
