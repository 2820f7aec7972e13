ras_add_library(ras_protocol ras_common ras_table PkgConfig::sodium)
