#include "field/detector/power_comparison.hpp"

#include "field/detector/detector_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Near 0 MW, every scale gives the same value.
constexpr double min_verified_pickups = 4;

/// One change can be a fault of the side that changed, and the scans of three relays are one
/// change.
constexpr int min_live_change_count = 2;

/// A reading that arrives this long after a change was sent after the partner had seen it.
Duration get_partner_lag() {
  return timing::round_trip + 2 * DetectorParameters::change_send_interval;
}

bool is_nearer(double power_mw, double other_mw, double reference_mw) {
  return std::abs(power_mw - reference_mw) < std::abs(other_mw - reference_mw);
}

}  // namespace

bool PowerComparison::are_agreeing(double first_mw, double second_mw) const {
  return are_powers_agreeing(first_mw, second_mw, pickup_mw_);
}

bool PowerComparison::matches_meter(double power_mw, double meter_mw) const {
  return are_powers_agreeing(power_mw, meter_mw, pickup_mw_, max_meter_deviation);
}

void PowerComparison::Changes::add_change(Duration now) {
  if (count == 0 || (count < min_live_change_count &&
                     now - counted_at >= DetectorParameters::min_change_interval)) {
    ++count;
    counted_at = now;
  }
}

bool PowerComparison::Changes::are_unanswered(Duration now) const {
  return count == min_live_change_count && now - counted_at >= DetectorParameters::max_answer_delay;
}

void PowerComparison::set_own_power(std::optional<ElementPower> power, Duration now) {
  if (power && own_ && power->pre_fault_mw != own_->pre_fault_mw) {
    own_changes_.add_change(now);
    partner_changes_ = {};
  }
  own_ = power;
  if (!power) {
    return;
  }
  if (!moved_to_mw_ || !are_agreeing(*moved_to_mw_, power->pre_fault_mw)) {
    has_moved_ = moved_to_mw_.has_value();
    moved_to_mw_ = power->pre_fault_mw;
    moved_at_ = now;
    is_meter_settled_ = false;
  }
  // Nothing contradicts a detector whose partner is silent or has no support.
  if (const Partner* const partner = find_partner(now);
      partner == nullptr || partner->standing != PowerStanding::verified ||
      are_agreeing(power->pre_fault_mw, partner->power.pre_fault_mw)) {
    supported_mw_ = power->pre_fault_mw;
  }
}

void PowerComparison::verify_own_power() {
  supported_mw_ = own_->pre_fault_mw;
  if (std::abs(supported_mw_) >= min_verified_pickups * pickup_mw_) {
    standing_ = PowerStanding::verified;
  }
}

void PowerComparison::add_partner_reading(const PowerReading& reading, Duration now) {
  if (partner_ && reading.standing != PowerStanding::unverified &&
      reading.pre_fault_mw != partner_->power.pre_fault_mw) {
    partner_changes_.add_change(now);
    own_changes_ = {};
  }
  partner_ = {{reading.power_mw, reading.pre_fault_mw}, reading.standing, now};
  if (!own_) {
    return;
  }
  // Just after a change, the two readings can be from either side of it.
  const bool is_settled = now - moved_at_ >= get_partner_lag();
  if (are_agreeing(own_->pre_fault_mw, reading.pre_fault_mw)) {
    own_changes_ = partner_changes_ = {};
    if (is_settled || standing_ == PowerStanding::verified) {
      verify_own_power();
    }
  } else if (find_frozen_side(now) == false) {
    verify_own_power();
  } else if (is_settled &&
             is_partner_preferred(own_->pre_fault_mw, *partner_, now).value_or(false)) {
    standing_ = PowerStanding::refuted;
  }
}

void PowerComparison::add_meter_reading(double power_mw, Duration now) {
  meter_mw_ = power_mw;
  meter_received_at_ = now;
  is_meter_settled_ = own_ && now - moved_at_ >= timing::scale_to_telemetry(
                                                     DetectorParameters::meter_settling_time);
  if (!is_meter_settled_) {
    return;
  }
  const Partner* const partner = find_partner(now);
  if (partner != nullptr && !are_agreeing(own_->pre_fault_mw, partner->power.pre_fault_mw) &&
      is_nearer(partner->power.pre_fault_mw, own_->pre_fault_mw, power_mw)) {
    if (matches_meter(partner->power.pre_fault_mw, power_mw)) {
      standing_ = PowerStanding::refuted;
    }
  } else if (matches_meter(own_->pre_fault_mw, power_mw)) {
    verify_own_power();
  }
}

const PowerComparison::Partner* PowerComparison::find_partner(Duration now) const {
  if (!partner_ || now - partner_->received_at > DetectorParameters::reading_life) {
    return nullptr;
  }
  // A partner that is running answers a value that differs from its own.
  const bool is_overdue =
      own_ && !are_agreeing(own_->pre_fault_mw, partner_->power.pre_fault_mw) &&
      now - std::max(partner_->received_at, moved_at_) >
          get_partner_lag() + 2 * DetectorParameters::disagreement_send_interval;
  return is_overdue ? nullptr : &*partner_;
}

std::optional<double> PowerComparison::find_meter_mw(Duration now) const {
  return now - meter_received_at_ <= DetectorParameters::reading_life ? meter_mw_ : std::nullopt;
}

std::optional<bool> PowerComparison::find_frozen_side(Duration now) const {
  const bool is_own_frozen = partner_changes_.are_unanswered(now);
  return !find_meter_mw(now) && (is_own_frozen || own_changes_.are_unanswered(now))
             ? std::optional(is_own_frozen)
             : std::nullopt;
}

std::optional<bool> PowerComparison::is_partner_preferred(double own_mw, const Partner& partner,
                                                          Duration now) const {
  if (const auto is_own_frozen = find_frozen_side(now)) {
    return is_own_frozen;
  }
  const bool is_own_verified = standing_ == PowerStanding::verified;
  if (partner.standing != PowerStanding::verified) {
    return is_own_verified ? std::optional(false) : std::nullopt;
  }
  return !is_own_verified || is_nearer(partner.power.pre_fault_mw, own_mw, supported_mw_);
}

PowerChoice PowerComparison::choose_power(std::optional<ElementPower> own, Duration now) const {
  const Partner* const partner = find_partner(now);
  if (partner == nullptr || (!own && partner->standing != PowerStanding::verified)) {
    return choose_without_partner(own, now);
  }
  if (!own) {
    return {true, partner->power};
  }
  // The partner's last reading may precede a change of the own value, if later ones were lost. The
  // partner then reports another power than that reading, so its report must take precedence.
  const bool is_recent_change =
      (has_moved_ ? partner->received_at : now) - moved_at_ < get_partner_lag() ||
      !are_agreeing(moved_to_mw_.value_or(0), own->pre_fault_mw);
  const PowerChoice partner_choice{true, partner->power, is_recent_change};
  const double partner_mw = partner->power.pre_fault_mw;
  if (are_agreeing(own->pre_fault_mw, partner_mw)) {
    return {};
  }
  if (const auto is_preferred = is_partner_preferred(own->pre_fault_mw, *partner, now)) {
    return *is_preferred ? partner_choice : PowerChoice{};
  }
  const auto meter_mw = find_meter_mw(now);
  const auto reference_mw = meter_mw ? meter_mw : table_mw_;
  if (!reference_mw) {
    return {.is_replaced = true};
  }
  return is_nearer(partner_mw, own->pre_fault_mw, *reference_mw) ? partner_choice : PowerChoice{};
}

PowerChoice PowerComparison::choose_without_partner(std::optional<ElementPower> own,
                                                    Duration now) const {
  const auto meter_mw = find_meter_mw(now);
  if (standing_ == PowerStanding::refuted) {
    return {true, meter_mw ? std::optional(ElementPower{*meter_mw, *meter_mw}) : std::nullopt,
            true};
  }
  if (!own || (standing_ == PowerStanding::verified && !meter_mw)) {
    return {};
  }
  const auto reference_mw = meter_mw ? meter_mw : table_mw_;
  return {.is_disputed =
              reference_mw ? !matches_meter(own->pre_fault_mw, *reference_mw) : !has_table_};
}

std::optional<double> PowerComparison::find_witness_mw(const PowerChoice& choice,
                                                       Duration now) const {
  const Partner* const partner = find_partner(now);
  const auto meter_mw = find_meter_mw(now);
  if (choice.is_replaced) {
    return partner != nullptr ? meter_mw : std::nullopt;
  }
  if (partner == nullptr ||
      (meter_mw && is_meter_settled_ && own_ && !matches_meter(own_->pre_fault_mw, *meter_mw))) {
    return meter_mw;
  }
  return std::max(partner->power.power_mw, meter_mw.value_or(partner->power.power_mw));
}

bool PowerComparison::is_metered_idle(Duration now) const {
  const auto meter_mw = find_meter_mw(now);
  return meter_mw && is_meter_settled_ && std::abs(*meter_mw) < pickup_mw_;
}

Duration PowerComparison::get_send_interval(Duration now) const {
  if (!own_) {
    return DetectorParameters::max_send_interval;
  }
  if (!sent_ || sent_->standing != standing_ ||
      !are_agreeing(sent_->pre_fault_mw, own_->pre_fault_mw)) {
    return DetectorParameters::change_send_interval;
  }
  const bool is_disagreeing = partner_ &&
                              now - partner_->received_at <= DetectorParameters::reading_life &&
                              !are_agreeing(own_->pre_fault_mw, partner_->power.pre_fault_mw);
  return is_disagreeing ? DetectorParameters::disagreement_send_interval
                        : DetectorParameters::max_send_interval;
}

std::optional<PowerReading> PowerComparison::take_reading(ContingencyId contingency) {
  sent_.reset();
  if (own_) {
    sent_ = {contingency, static_cast<float>(own_->power_mw),
             static_cast<float>(own_->pre_fault_mw), standing_};
  }
  return sent_;
}

}  // namespace ras
