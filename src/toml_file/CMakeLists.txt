ras_add_library(ras_toml_file ras_common PkgConfig::toml)
