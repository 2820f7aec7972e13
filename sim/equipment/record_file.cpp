#include "sim/equipment/record_file.hpp"

#include <fcntl.h>

#include <nlohmann/json.hpp>

namespace ras::sim {

RecordFile::RecordFile(const std::filesystem::path& directory, const char* name)
    : path_(directory / name),
      descriptor_(check_system_call(open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC),
                                    "open " + path_)) {}

void RecordFile::add_record(const nlohmann::ordered_json& record) {
  pending_ += record.dump();
  pending_ += '\n';
}

void RecordFile::flush_records() {
  while (!pending_.empty()) {
    pending_.erase(0, check_system_call(write(descriptor_.get(), pending_.data(), pending_.size()),
                                        "write " + path_));
  }
}

}  // namespace ras::sim
