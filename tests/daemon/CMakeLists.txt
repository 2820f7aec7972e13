ras_add_test(daemon_test ras_daemon)
