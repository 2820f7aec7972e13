ras_add_library(ras_base fmt::fmt nlohmann_json::nlohmann_json Threads::Threads)
