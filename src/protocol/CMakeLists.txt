ras_add_library(ras_protocol ras_ed25519 ras_common PkgConfig::sodium)
