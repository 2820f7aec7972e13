#include "field/deferred_notices.hpp"

#include <algorithm>

#include "field/field_node_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_notice_count = 128;
constexpr std::size_t max_record_count = 32;

}  // namespace

DeferralState::DeferralState() {
  records_.reserve(max_record_count + 1);
}

bool DeferralState::try_add(FieldNode& node, const EventNotice& notice, Duration monotonic) {
  if (notice_count_ == max_notice_count || notice.episode.size() >= max_record_count) {
    return false;
  }
  const std::size_t previous_size = records_.size();
  const auto add_record = [&](const EventRecord& record) {
    if (std::ranges::count(records_, record) == 0) {
      records_.push_back(record);
    }
    return records_.size() <= max_record_count;
  };
  const auto is_harmless = [&] {
    return node.get_time(monotonic) <= notice.event.detected_at + timing::trip_deadline &&
           node.is_unaffected_by(records_);
  };
  if (!add_record(notice.event) || !std::ranges::all_of(notice.episode, add_record) ||
      (records_.size() > previous_size && !is_harmless())) {
    records_.resize(previous_size);
    return false;
  }
  if (notice_count_++ == 0) {
    deadline_ = monotonic + FieldNodeParameters::min_deferral +
                1ms * node.get_id().index % FieldNodeParameters::deferral_spread;
  }
  return true;
}

void DeferralState::clear() {
  records_.clear();
  notice_count_ = 0;
  deadline_ = Duration::max();
}

}  // namespace ras
