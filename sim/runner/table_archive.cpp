#include "sim/runner/table_archive.hpp"

#include <fmt/format.h>

#include "arming/reporting/table_json.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/runner/output_directory.hpp"

namespace ras::sim {
namespace {

constexpr std::size_t max_queued_fetch_count = 4;
constexpr int max_download_count = 5;
constexpr Duration download_retry_interval = 100ms;

}  // namespace

TableArchive::TableArchive(const OperatorApi& api, std::filesystem::path directory,
                           TaskQueue& tasks)
    : api_(api),
      directory_(std::move(directory)),
      tasks_(tasks),
      worker_(std::in_place, max_queued_fetch_count) {}

std::filesystem::path TableArchive::get_path(Version version) const {
  return directory_ / fmt::format("{}.json", version);
}

std::optional<nlohmann::json> TableArchive::download_table(Version version) const {
  for (int attempt = 0; attempt < max_download_count; ++attempt) {
    if (const auto body =
            api_.fetch_body(fmt::format("/api/v1/tables/{}?allow_stale=true", version))) {
      write_text_file(get_path(version), *body);
      return nlohmann::json::parse(*body);
    }
    std::this_thread::sleep_for(download_retry_interval);
  }
  return std::nullopt;
}

std::optional<nlohmann::json> TableArchive::fetch_table(Version version,
                                                        TimePoint activation_time) {
  auto document = download_table(version);
  if (document) {
    tasks_.post([this, version,
                 entry = Entry{std::make_shared<FetchedTable>(convert_table_from_json(*document)),
                               activation_time}] {
      tables_[version] = entry;
      first_table_ = first_table_ ? first_table_ : entry.table;
    });
  }
  return document;
}

void TableArchive::fetch_pushed_table(const TablePush& push) {
  try {
    const auto document = fetch_table(push.version, push.activation_time);
    if (document && document->at("default_digest") != default_digest_ &&
        download_table(default_version)) {
      default_digest_ = document->at("default_digest");
      // A change of settings replaces the default, but earlier trips may have used this one.
      std::filesystem::copy_file(get_path(default_version),
                                 directory_ / fmt::format("0.{}.json", push.version));
    }
  } catch (const std::exception&) {
    tasks_.post_exception();
  }
}

void TableArchive::add_push(const TablePush& push) {
  remove_expired_tables(push.pushed_at);
  // If the queue is full, download_missing fetches the version should an episode use it.
  std::ignore = worker_ && worker_->try_submit([this, push] { fetch_pushed_table(push); });
}

void TableArchive::remove_expired_tables(TimePoint now) {
  std::erase_if(tables_, [&](const auto& item) {
    const auto& [version, entry] = item;
    if (now < entry.activation_time + timing::table_life) {
      return false;
    }
    if (last_event_time_ < entry.activation_time - timing::table_period) {
      std::filesystem::remove(get_path(version));
    }
    return true;
  });
}

const FetchedTable& TableArchive::get_active_table(TimePoint now) const {
  const FetchedTable* active = first_table_.get();
  for (const auto& [version, entry] : tables_) {
    const Duration active_time = now - entry.activation_time;
    if (active_time >= 0s && active_time + timing::snapshot_lead <= timing::table_life) {
      active = entry.table.get();
    }
  }
  return *active;
}

std::vector<Version> TableArchive::download_missing(const std::set<Version>& versions) {
  worker_.reset();
  std::vector<Version> missing_versions;
  for (const Version version : versions) {
    if (!std::filesystem::exists(get_path(version)) && !download_table(version)) {
      missing_versions.push_back(version);
    }
  }
  return missing_versions;
}

void TableArchive::keep_only(const std::set<Version>& versions) const {
  std::set<std::filesystem::path> kept_paths;
  for (const Version version : versions) {
    kept_paths.insert({get_path(version - 1), get_path(version), get_path(version + 1)});
  }
  for (const auto& file : std::filesystem::directory_iterator(directory_)) {
    if (!kept_paths.contains(file.path()) && !file.path().filename().string().starts_with("0.")) {
      std::filesystem::remove(file.path());
    }
  }
}

}  // namespace ras::sim
