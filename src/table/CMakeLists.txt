ras_add_library(ras_table ras_common PkgConfig::zstd)
