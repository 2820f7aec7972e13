ras_add_library(ras_storage ras_raft ras_transport SQLite::SQLite3 PkgConfig::sodium)
