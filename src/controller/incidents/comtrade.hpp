#pragma once

// IEEE C37.111-1999 (COMTRADE), with ASCII data and one sampling rate.

#include <string>
#include <vector>

#include "base/time.hpp"

namespace ras::comtrade {

struct AnalogChannel {
  std::string name;
  std::string unit;
  /// One for each sample; NaN if it is missing.
  std::vector<float> values;
};

struct StatusChannel {
  std::string name;
  /// It is 0 before this time, and 1 from then on.
  TimePoint set_at{};
};

struct Record {
  std::string station_name;
  std::string device_name;
  double nominal_hz = 0;
  TimePoint started_at{};
  TimePoint triggered_at{};
  Duration step{};
  std::size_t sample_count = 0;
  std::vector<AnalogChannel> analog_channels;
  std::vector<StatusChannel> status_channels;
};

/// The content of the .cfg file and of the .dat file. Times are UTC.
struct Files {
  std::string configuration;
  std::string data;
};

Files format_record(const Record& record);

}  // namespace ras::comtrade
