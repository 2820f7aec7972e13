ras_add_library(ras_controller ras_history ras_raft Threads::Threads)
ras_add_sources(ras_controller types estimation alarms tracking model upgrade backup_shed commands
                tables incidents)
