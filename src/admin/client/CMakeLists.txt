ras_add_library(ras_api_client ras_base PkgConfig::httplib OpenSSL::SSL)
