#include "controller/tables/interim_default.hpp"

#include "controller/state/feeder_set.hpp"
#include "scheme/table/default_codec.hpp"

namespace ras {

std::optional<StoredTable> make_interim_default(const StoredTable& local_default,
                                                const Settings& settings, TimePoint snapshot_time) {
  const auto common = decode_default_common(local_default.image.common);
  if (!common) {
    return std::nullopt;
  }
  const std::vector<FeederId> excluded_feeders =
      unite_feeders(settings.protected_feeders, settings.inhibited_feeders);
  StoredTable interim = local_default;
  std::vector<FeederId>& header_feeders = interim.image.header.protected_feeders;
  std::vector<FeederId> protected_feeders = header_feeders;
  for (Bytes& section : interim.image.zones) {
    auto zone = decode_default_zone(*common, section);
    if (!zone) {
      return std::nullopt;
    }
    protected_feeders = unite_feeders(protected_feeders, zone->protected_feeders);
    // A substation with no feeder left stays listed, so that a version can reassign its share.
    std::size_t erased_count = 0;
    for (DefaultSubstation& substation : zone->substations) {
      erased_count += std::erase_if(substation.feeders, [&](const DefaultFeeder& listed) {
        return std::ranges::binary_search(excluded_feeders, listed.feeder);
      });
    }
    if (erased_count > 0) {
      section = encode_default_zone(*zone);
    }
  }
  if (interim.image.zones == local_default.image.zones &&
      std::ranges::includes(protected_feeders, settings.protected_feeders)) {
    return std::nullopt;
  }
  // The under-frequency stages spare these too.
  header_feeders = unite_feeders(header_feeders, settings.protected_feeders);
  if (!can_split_into_fragments(interim.image)) {
    return std::nullopt;
  }
  return assign_table_id(std::move(interim), {snapshot_time});
}

}  // namespace ras
