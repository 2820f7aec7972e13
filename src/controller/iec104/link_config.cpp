#include "controller/iec104/link_config.hpp"

namespace ras::iec104 {
namespace {

/// A full window must fit in the socket's send buffer.
constexpr std::uint32_t max_window = 127;
constexpr std::int64_t max_confirmation_timeout_s = 255;
constexpr std::int64_t max_idle_timeout_s = 48 * 3600;

}  // namespace

LinkParameters read_link_parameters(const TomlValue& root) {
  LinkParameters link;
  const auto read_window = [&](std::string_view key, std::uint32_t& window) {
    if (const auto value = root.find(key)) {
      window = value->as_integer<std::uint32_t>(1, max_window);
    }
  };
  const auto read_timeout = [&](std::string_view key, std::int64_t max_s, Duration& timeout) {
    if (const auto value = root.find(key)) {
      timeout = std::chrono::seconds(value->as_integer<std::int64_t>(1, max_s));
    }
  };
  read_window("k", link.send_window);
  read_window("w", link.receive_window);
  read_timeout("t1_s", max_confirmation_timeout_s, link.confirmation_timeout);
  read_timeout("t2_s", max_confirmation_timeout_s, link.acknowledgement_delay);
  read_timeout("t3_s", max_idle_timeout_s, link.idle_timeout);
  if (link.acknowledgement_delay >= link.confirmation_timeout) {
    root.throw_error(fmt::format("has t2_s = {}, which must be below t1_s = {}",
                                 link.acknowledgement_delay / 1s, link.confirmation_timeout / 1s));
  }
  return link;
}

}  // namespace ras::iec104
