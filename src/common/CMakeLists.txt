ras_add_library(ras_common fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
