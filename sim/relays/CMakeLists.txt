ras_add_library(ras_relays ras_goose)
