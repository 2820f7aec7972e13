ras_add_test(runner_test ras_runner)
