#pragma once

#include "controller/state/retention.hpp"

namespace ras::api {

/// One line of JSON for each record: {"kind": ..., "record": its form in the API}. history gives
/// the names of the elements.
std::string format_archive(const ExpiredRecords& records, const History& history);

}  // namespace ras::api
