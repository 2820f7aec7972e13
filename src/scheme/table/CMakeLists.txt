ras_add_library(ras_table ras_base PkgConfig::zstd)
