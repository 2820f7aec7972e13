ras_add_library(ras_protocol ras_ed25519 ras_common ras_table PkgConfig::sodium)
