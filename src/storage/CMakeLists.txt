ras_add_library(ras_storage ras_raft SQLite::SQLite3 PkgConfig::sodium)
