#include "benchmarks/multihost/push_meter.hpp"

#include <fmt/core.h>

#include "base/errors.hpp"
#include "field/table_decoding.hpp"

namespace ras {

ZoneId find_largest_zone(const GridModel& model) {
  std::vector<std::size_t> counts(model.zones.size());
  for (const Substation& substation : model.substations) {
    ++counts[substation.zone];
  }
  return static_cast<ZoneId>(std::ranges::max_element(counts) - counts.begin());
}

PushMeter::PushMeter(std::optional<ZoneId> zone)
    : zone_(zone), receiver_({zone ? Role::substation : Role::detector, 0}, 1, 1, zone, {}) {}

void PushMeter::add_table(const TableImage& image, bool is_counted) {
  std::vector<TableFragment> fragments = split_into_fragments(image);
  sender_.sign_fragments(fragments);
  std::vector<Bytes> datagrams;
  for (const TableFragment& fragment : fragments) {
    if (fragment.section == 0 ||
        (zone_ ? fragment.section == 1 + *zone_ : fragment.section <= image.zones.size())) {
      sender_.seal(Destination::to_everyone(), fragment, datagrams.emplace_back());
    }
  }
  const TimePoint now = image.id.snapshot_time;
  const Duration started_at = read_monotonic_clock();
  std::optional<std::vector<TableFragment>> complete;
  ReceivedMessage received;
  for (const Bytes& datagram : datagrams) {
    RAS_CHECK(!authenticator_.open(datagram, received), "version {} is dropped", image.id.version);
    complete = receiver_.add_fragment(std::get<TableFragment>(received.message), now);
  }
  const Duration assembled_at = read_monotonic_clock();
  TableDecoding decoding{
      std::make_shared<const std::vector<TableFragment>>(std::move(complete).value()), zone_,
      receiver_.find_base(fragments.front().manifest)};
  decoding.decode_table();
  const Duration decoded_at = read_monotonic_clock();
  RAS_CHECK(decoding.contents, "version {} is malformed", image.id.version);
  receiver_.add_contents(image.id, decoding.contents, now);
  if (!is_counted) {
    return;
  }
  ++table_count_;
  assembly_time_ += assembled_at - started_at;
  decoding_time_ += decoded_at - assembled_at;
  for (const Bytes& datagram : datagrams) {
    ++datagram_count_;
    datagram_bytes_ += double(datagram.size());
  }
  for (const SectionContent& content : decoding.contents->sections) {
    content_bytes_ += content ? double(content->size()) : 0;
  }
}

void PushMeter::print_results(std::string_view name) const {
  fmt::print("{} datagrams {:.0f} kb {:.1f} assembly_us {:.0f} decoding_us {:.0f} held_kb {:.0f}\n",
             name, datagram_count_ / table_count_, datagram_bytes_ / table_count_ / 1000,
             assembly_time_ / 1.0us / table_count_, decoding_time_ / 1.0us / table_count_,
             content_bytes_ / table_count_ / 1000);
}

}  // namespace ras
