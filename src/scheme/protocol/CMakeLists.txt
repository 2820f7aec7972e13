ras_add_library(ras_protocol ras_base ras_table PkgConfig::sodium)
