ras_add_library(ras_raft ras_base)
