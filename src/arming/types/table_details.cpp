#include "arming/types/table_details.hpp"

#include <set>

#include "base/codec.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

constexpr std::uint32_t details_format_version = 1;
constexpr std::size_t max_details_size = 64 << 20;

}  // namespace

Bytes encode_table_details(const TableDetails& details) {
  return compress_bytes(encode(std::tie(details_format_version, details)));
}

std::optional<TableDetails> decode_table_details(ByteView bytes) {
  const auto content = decompress_bytes(bytes, max_details_size);
  auto decoded = content ? decode<std::pair<std::uint32_t, TableDetails>>(*content) : std::nullopt;
  if (!decoded || decoded->first != details_format_version) {
    return std::nullopt;
  }
  return std::move(decoded->second);
}

double get_total_mw(const TableDetails& details, std::span<const FeederId> feeders) {
  std::int64_t total_kw = 0;
  for (const FeederId feeder : feeders) {
    total_kw += details.feeder_kw.at(feeder);
  }
  return static_cast<double>(total_kw) / 1000;
}

bool CascadeLimits::is_exceeded(std::span<const ContingencyId> contingencies) const {
  std::size_t loss_count = 0;
  std::uint64_t total_kw = 0;
  std::uint64_t total_permille = 0;
  for (const ContingencyId id : std::set(contingencies.begin(), contingencies.end())) {
    if (id < loss_kw.size() && (loss_kw[id] > 0 || response_permille.at(id) > 0)) {
      ++loss_count;
      total_kw += loss_kw[id];
      total_permille += response_permille.at(id);
    }
  }
  // Lines do not affect the frequency, so alarmed_cases covers every set with fewer losses.
  const std::size_t index = total_permille / step_permille;
  return loss_count > ContingencySet::max_size &&
         (index >= max_total_kw.size() || total_kw > max_total_kw[index]);
}

Assurance get_assurance(const TableDetails& details, std::span<const ContingencyId> contingencies) {
  if (is_alarmed(details, contingencies)) {
    return Assurance::alarmed;
  }
  const std::set distinct(contingencies.begin(), contingencies.end());
  const bool is_group = std::ranges::any_of(details.groups, [&](const GroupDetails& group) {
    return std::ranges::equal(group.contingencies, distinct);
  });
  return is_group || distinct.size() <= details.max_verified_size ? Assurance::verified
                                                                  : Assurance::unverified;
}

std::string_view get_vouching_model(const TableDetails& details,
                                    std::span<const ContingencyId> contingencies,
                                    Assurance assurance) {
  if (assurance != Assurance::verified) {
    return "none";
  }
  const AcFinding finding =
      contingencies.size() == 1 ? details.ac.get_finding(contingencies[0]) : AcFinding{};
  return finding.result.verdict == AcVerdict::secure && !finding.is_stale ? "ac" : "dc";
}

std::vector<std::string_view> list_vouching_models(const TableDetails& details) {
  std::vector<ContingencySet> alarmed = details.alarmed_cases.list_cases();
  std::erase_if(alarmed, [](const ContingencySet& set) { return set.size() > 1; });
  std::vector<std::string_view> models;
  for (ContingencyId id = 0; id < details.contingencies.size(); ++id) {
    const bool is_listed = std::ranges::any_of(alarmed, [&](const ContingencySet& set) {
      return set.is_subset_of({&id, 1});
    });
    models.push_back(get_vouching_model(
        details, {&id, 1},
        is_listed || details.max_verified_size == 0 ? Assurance::alarmed : Assurance::verified));
  }
  return models;
}

bool is_alarmed(const TableDetails& details, std::span<const ContingencyId> contingencies) {
  const auto is_alarmed_group = [&](const GroupDetails& group) {
    return !group.entry.is_secure() && std::ranges::all_of(group.contingencies, [&](auto id) {
      return std::ranges::count(contingencies, id) > 0;
    });
  };
  return details.cascade_limits.is_exceeded(contingencies) ||
         std::ranges::any_of(details.groups, is_alarmed_group) ||
         details.alarmed_cases.has_subset_of(contingencies);
}

}  // namespace ras
