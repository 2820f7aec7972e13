ras_add_test(raft_test ras_raft)
