ras_add_library(ras_api_client ras_common PkgConfig::httplib OpenSSL::SSL)
