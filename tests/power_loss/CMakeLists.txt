ras_add_tool(power-loss-workload workload/main.cpp ras_daemon ras_storage ras_substation)
ras_add_test(power_loss_test ras_runner)
add_dependencies(power_loss_test power-loss-workload)
