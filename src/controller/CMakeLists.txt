ras_add_library(ras_controller ras_history ras_raft Threads::Threads)
ras_add_sources(ras_controller alarms backup_shed commands estimation model tables tracking upgrade)
