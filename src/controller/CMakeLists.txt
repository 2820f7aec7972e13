ras_add_library(ras_controller ras_history ras_raft Threads::Threads)
