ras_add_library(ras_provisioning ras_accounts ras_arming ras_config ras_grid ras_registers OpenSSL::Crypto)
