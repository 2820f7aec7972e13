#include "scheme/table/default_codec.hpp"

#include "base/codec.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

constexpr std::string_view format_name = "local_default";
constexpr std::uint32_t format_version = 1;
constexpr std::size_t max_default_section_size = 4 << 20;

template <typename Content>
struct EncodedDefaultSection {
  std::string name;
  std::uint32_t version = 0;
  Content content;

  RAS_FIELDS(name, version, content)
};

template <typename Content>
Bytes encode_section(const Content& content) {
  return compress_bytes(
      encode(EncodedDefaultSection<Content>{std::string(format_name), format_version, content}));
}

template <typename Content>
std::optional<Content> decode_section(ByteView bytes) {
  const auto content = decompress_bytes(bytes, max_default_section_size);
  auto section = content ? decode<EncodedDefaultSection<Content>>(*content) : std::nullopt;
  if (!section || section->name != format_name || section->version != format_version) {
    return std::nullopt;
  }
  return std::move(section->content);
}

bool are_within(std::span<const std::int32_t> values, std::int32_t minimum,
                std::int32_t maximum = max_default_kw) {
  return std::ranges::all_of(values,
                             [&](auto value) { return value >= minimum && value <= maximum; });
}

bool is_valid_contingency(const DefaultContingency& contingency) {
  return static_cast<std::size_t>(contingency.state) < contingency_state_names.size() &&
         are_within(std::array{contingency.loss_permille}, 0, 1000) &&
         are_within(
             std::array{contingency.max_loss_kw, contingency.light_power_kw,
                        contingency.peak_power_kw, contingency.relief_kw, contingency.allowance_kw},
             0);
}

bool is_valid_substation(const DefaultCommon& common, const DefaultSubstation& substation) {
  const auto is_valid_feeder = [&](const DefaultFeeder& feeder) {
    return feeder.feeder < common.feeder_count && are_within(std::array{feeder.nominal_kw}, 1);
  };
  const auto is_valid_quota = [&](const DefaultQuota& quota) {
    return quota.contingency < common.contingencies.size() && !quota.amounts_kw.empty() &&
           are_within(quota.amounts_kw, 0);
  };
  return are_within(std::array{substation.start_kw, substation.share_kw}, 0, common.stack_kw) &&
         are_within(std::array{substation.rounding_permille}, 0, 999) &&
         std::ranges::all_of(substation.feeders, is_valid_feeder) &&
         std::ranges::all_of(substation.quotas, is_valid_quota) &&
         std::ranges::is_sorted(substation.quotas, {}, &DefaultQuota::contingency);
}

}  // namespace

Bytes encode_default_common(const DefaultCommon& common) {
  return encode_section(common);
}

Bytes encode_default_zone(const DefaultZone& zone) {
  return encode_section(zone);
}

std::optional<DefaultCommon> decode_default_common(ByteView bytes) {
  auto common = decode_section<DefaultCommon>(bytes);
  const bool is_valid =
      common && are_within(std::array{common->stack_kw, common->relief_decay_ms}, 1) &&
      are_within(
          std::array{common->headroom_kw, common->light_load_permille, common->peak_load_permille,
                     common->nominal_millihertz, common->stiffness_kw_per_hz},
          0) &&
      (common->secure_deficit_kw == 0 ||
       (are_within(std::array{common->secure_deficit_kw, common->inertia_kw_s_per_hz}, 1) &&
        are_within(std::array{common->min_nadir_millihertz}, 0, common->nominal_millihertz - 1))) &&
      std::ranges::all_of(common->contingencies, is_valid_contingency);
  return is_valid ? std::move(common) : std::nullopt;
}

std::optional<DefaultZone> decode_default_zone(const DefaultCommon& common, ByteView bytes) {
  auto zone = decode_section<DefaultZone>(bytes);
  const bool is_valid = zone && zone->zone < common.zone_count &&
                        std::ranges::is_sorted(zone->protected_feeders) &&
                        std::ranges::all_of(zone->substations, [&](const auto& substation) {
                          return is_valid_substation(common, substation);
                        });
  return is_valid ? std::move(zone) : std::nullopt;
}

}  // namespace ras
