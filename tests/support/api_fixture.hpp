#pragma once

// A real API server in front of a view and a feed that the caller fills in.

#include "admin/accounts/secrets.hpp"
#include "admin/accounts/users_file.hpp"
#include "admin/client/api_client.hpp"
#include "admin/provisioning/certificates.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "arming/calculation/compute_table.hpp"
#include "controller/api/api_server.hpp"
#include "sim/emulator/address_plan.hpp"
#include "sim/physics/grid_generator.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras {

class ApiFixture : public OperatorService {
 public:
  static constexpr TimePoint start_time{std::chrono::hours(24 * 365 * 57)};

  ApiFixture(const sim::GridSize& size, std::size_t feed_capacity)
      : grid(sim::generate_grid(size, 1)),
        computed(compute_table(grid, make_nominal_snapshot(grid), make_default_settings(grid))),
        feed(7, feed_capacity) {
    history.default_table = std::make_shared<StoredTable>(make_stored_table(computed, {}, {}, 0));
    history.models.push_back(
        std::make_shared<ModelRevision>(ModelRevision{.grid = {std::shared_ptr<void>(), &grid}}));
    history.settings.push_back(
        std::make_shared<SettingsRevision>(SettingsRevision{0, {}, make_default_settings(grid)}));
    for (std::uint32_t index = 0; index < grid.substations.size(); ++index) {
      field_->substations.push_back({{Role::substation, index}, {start_time, start_time}, false});
    }
    for (std::uint32_t index = 0; index < 2 * grid.detector_sites.size(); ++index) {
      field_->detectors.push_back({{Role::detector, index}, {start_time, start_time}, false});
    }
    activate_next_version();
    server_.emplace(write_config(), *this);
  }

  std::shared_ptr<const ControllerView> get_view() const override {
    const std::scoped_lock lock(mutex_);
    return view_;
  }
  bool confirm_view(Duration /*timeout*/) override { return get_view()->status.is_current(); }
  const Feed& get_feed() const override { return feed; }
  CommandResult execute_request(OperatorRequest /*request*/) override {
    return {CommandStatus::unavailable, "there is no leader"};
  }

  /// Also publishes history.
  void activate_next_version() {
    const TableId id{start_time, ++version_};
    const auto table = std::make_shared<StoredTable>(make_stored_table(computed, id, {}, 0));
    history.tables[table->image.id] = table;
    auto view = std::make_shared<ControllerView>(
        ControllerView{{.time = start_time, .consensus = {.is_caught_up = true}},
                       std::make_shared<History>(history),
                       field_,
                       std::make_shared<std::vector<Alarm>>(),
                       std::make_shared<std::vector<FeederId>>()});
    view->status.is_stale = is_stale;
    view->status.has_account_lease = has_account_lease;
    const std::scoped_lock lock(mutex_);
    view_ = std::move(view);
  }

  /// Adds an episode of one event to history, which trips the first trip_count feeders.
  EventId add_event(std::uint32_t trip_count) {
    const auto number = static_cast<std::uint32_t>(history.events.size() + 1);
    const EventId id{0, number};
    StoredEvent event{{id, start_time + number * 1s}, id};
    for (FeederId feeder = 0; feeder < trip_count; ++feeder) {
      event.entry.feeders.push_back(feeder);
      event.trips.push_back({{.actuator = feeder,
                              .event = id,
                              .commanded_at = event.record.detected_at + 40ms,
                              .load_mw = 1.234F}});
    }
    history.insert_event(std::make_shared<StoredEvent>(std::move(event)));
    return id;
  }

  ApiClient make_client() const { return ApiClient(client_options_); }
  ApiClient make_client(Duration timeout) const {
    ApiClientOptions options = client_options_;
    options.connect_timeout = options.read_timeout = timeout;
    return ApiClient(options);
  }
  ApiClient make_admin_client() const {
    ApiClientOptions options = client_options_;
    options.token = admin_token_;
    return ApiClient(options);
  }

  GridModel grid;
  ComputedTable computed;
  History history;
  Feed feed;
  bool is_stale = false;
  bool has_account_lease = true;

 private:
  ApiConfig write_config() {
    const std::filesystem::path& path = directory_.get_path();
    const auto port =
        static_cast<std::uint16_t>(ports_.get_base_port() + sim::AddressPlan::wan_port_count);
    ApiConfig config{
        0, {{"127.0.0.1", port}}, path / "certificate.pem", path / "key.pem", path / "users.toml"};
    client_options_ = {config.endpoints[0].get_url(), path / "ca.pem", generate_token()};
    const CertifiedKey authority = create_certificate_authority();
    const CertifiedKey server = issue_server_certificate(authority, "127.0.0.1");
    const User user{"kim", UserRole::engineer, "", hash_token(client_options_.token)};
    const User admin{"admin", UserRole::engineer, "", hash_token(admin_token_)};
    FileWriter::write(client_options_.ca_file, authority.certificate);
    FileWriter::write(config.certificate_path, server.certificate);
    FileWriter::write(config.private_key_path, server.private_key);
    FileWriter::write(config.users_path, format_users_file({generate_secret(32), {user, admin}}));
    return config;
  }

  TemporaryDirectory directory_;
  sim::PortReservation ports_;
  ApiClientOptions client_options_;
  const std::string admin_token_ = generate_token();
  std::shared_ptr<FieldHealth> field_ = std::make_shared<FieldHealth>();
  Version version_ = 0;
  mutable std::mutex mutex_;
  std::shared_ptr<const ControllerView> view_;
  std::optional<ApiServer> server_;
};

}  // namespace ras
