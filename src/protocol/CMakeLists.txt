ras_add_library(ras_protocol ras_common PkgConfig::sodium)
