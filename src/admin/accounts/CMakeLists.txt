ras_add_library(ras_accounts ras_toml_file PkgConfig::sodium)
